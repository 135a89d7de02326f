package gavel.mail;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.SendFailedException;
import jakarta.mail.Session;
import jakarta.mail.Transport;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Hands mail to an SMTP server, or writes it to a folder. Any thread that may wait can call it. */
public final class Mailer {
  public static final String SYNTAX = "smtp://[USER@]HOST[:PORT], smtps://... or file:///FOLDER";

  /** A visitor waits for a single message. */
  private static final String BRIEF_MILLIS = "2500";

  /** A server that is slow to confirm a message has it all the same, so a retry would double it. */
  private static final String PATIENT_MILLIS = "120000";

  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "[::1]");

  private final URI url;
  private final @Nullable String password;

  /** It checks the options, and connects to nothing. */
  public Mailer(URI url, @Nullable String password) {
    boolean server = List.of("smtp", "smtps").contains("" + url.getScheme());
    boolean folder = "file".equals(url.getScheme()) && !url.isOpaque();
    if (server ? url.getHost() == null : !folder || url.getAuthority() != null) {
      throw new IllegalArgumentException("expected " + SYNTAX);
    }
    String user = url.getRawUserInfo();
    if (user != null && (user.contains(":") || password == null)) {
      throw new IllegalArgumentException("a user's password must be given apart from the URL");
    }
    this.url = url;
    this.password = password;
  }

  /** As {@link Line#send}, on a connection of its own. */
  public boolean send(Mail mail) throws IOException {
    try (Line line = new Line(Session.getInstance(settings(mail.from(), BRIEF_MILLIS)))) {
      return line.send(mail);
    }
  }

  /** For many messages from this address. It connects when it has to. */
  public Line line(String from) {
    return new Line(Session.getInstance(settings(from, PATIENT_MILLIS)));
  }

  /** Keeps its connection between messages. For one thread at a time. */
  public final class Line implements AutoCloseable {
    private final Session session;
    private @Nullable Transport transport;

    private Line(Session session) {
      this.session = session;
    }

    /**
     * Returns once the server or the folder has the message.
     *
     * @return false if the server refuses this recipient for good
     */
    public boolean send(Mail mail) throws IOException {
      try {
        MimeMessage message = compose(session, mail);
        if (url.getScheme().equals("file")) {
          write(message, Path.of(url));
          return true;
        }
        if (transport == null) {
          transport = session.getTransport("smtp");
          transport.connect(url.getUserInfo(), password);
        }
        transport.sendMessage(message, message.getAllRecipients());
        return true;
      } catch (MessagingException e) {
        close();
        if (e instanceof SendFailedException failed
            && failed.getInvalidAddresses() != null
            && failed.getInvalidAddresses().length > 0) {
          return false;
        }
        throw new IOException("cannot send mail through " + url + ": " + e.getMessage(), e);
      }
    }

    /** The next message connects again. */
    @Override
    public void close() {
      try {
        if (transport != null) {
          transport.close();
        }
      } catch (MessagingException _) {
        // The socket is closed all the same, and each message has had its answer.
      }
      transport = null;
    }
  }

  private static MimeMessage compose(Session session, Mail mail)
      throws MessagingException, IOException {
    var message = new MimeMessage(session);
    message.setFrom(new InternetAddress(mail.from(), mail.fromName(), UTF_8.name()));
    message.setRecipient(Message.RecipientType.TO, new InternetAddress(mail.to()));
    message.setSubject(mail.subject(), UTF_8.name());
    message.setHeader("Auto-Submitted", "auto-generated");
    message.setText(mail.text(), UTF_8.name());
    // This makes up a Message-ID, so it comes before any that is given.
    message.saveChanges();
    for (var header : mail.headers().entrySet()) {
      message.setHeader(header.getKey(), header.getValue());
    }
    return message;
  }

  /** Beyond loopback, mail goes only over TLS. */
  private Properties settings(String from, String answerMillis) {
    boolean implicitTls = url.getScheme().equals("smtps");
    String host = "" + url.getHost();
    boolean startTls = !implicitTls && !LOOPBACK.contains(host);
    int usualPort = implicitTls ? 465 : 587;
    var settings = new Properties();
    // Without these two, it looks up this machine's name and puts that in the message.
    settings.put("mail.from", from);
    settings.put("mail.smtp.localhost", from.substring(from.indexOf('@') + 1));
    settings.put("mail.smtp.host", host);
    settings.put("mail.smtp.port", "" + (url.getPort() < 0 ? usualPort : url.getPort()));
    settings.put("mail.smtp.ssl.enable", "" + implicitTls);
    settings.put("mail.smtp.starttls.enable", "" + startTls);
    settings.put("mail.smtp.starttls.required", "" + startTls);
    settings.put("mail.smtp.ssl.checkserveridentity", "true");
    settings.put("mail.smtp.connectiontimeout", BRIEF_MILLIS);
    settings.put("mail.smtp.timeout", answerMillis);
    return settings;
  }

  /** Only its owner can read the file. It gets its name, which sorts by time, once it is whole. */
  private static void write(MimeMessage message, Path folder)
      throws IOException, MessagingException {
    Files.createDirectories(folder);
    Path part = Files.createTempFile(folder, System.currentTimeMillis() + "-", "");
    try (OutputStream out = Files.newOutputStream(part)) {
      message.writeTo(out);
    }
    Files.move(part, Path.of(part + ".eml"), StandardCopyOption.ATOMIC_MOVE);
  }
}
