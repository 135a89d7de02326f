package gavel.notify;

import gavel.mail.Handover;
import gavel.mail.Mail;
import gavel.mail.Mailer;
import java.io.IOException;
import java.util.Map;

/** Notices by email. */
final class MailCourier implements Courier {
  private final String house;
  private final String from;
  private final Mailer.Line line;

  MailCourier(Mailer mailer, String house, String from) {
    this.house = house;
    this.from = from;
    line = mailer.line(from);
  }

  @Override
  public Handover deliver(Message message) throws IOException {
    var headers =
        Map.of(
            "Message-ID", "<" + message.id() + from.substring(from.indexOf('@')) + ">",
            "List-Unsubscribe", "<" + message.stopUrl() + ">",
            "List-Unsubscribe-Post", "List-Unsubscribe=One-Click");
    String text =
        "%s\n\n%s\n\nTo stop these notices:\n%s\n"
            .formatted(message.text(), message.url(), message.stopUrl());
    return line.send(new Mail(house, from, message.to(), message.subject(), text, headers));
  }

  /** A server would close an idle connection unannounced. */
  @Override
  public void rest() {
    line.close();
  }
}
