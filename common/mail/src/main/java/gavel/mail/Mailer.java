package gavel.mail;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.mail.Message;
import jakarta.mail.MessagingException;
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
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Hands mail to an SMTP server, or writes it to a folder. Any thread that may wait can call it. */
public final class Mailer {
  public static final String SYNTAX = "smtp://[USER@]HOST[:PORT], smtps://... or file:///FOLDER";

  private static final Duration CONNECTING = Duration.ofMillis(2500);

  /** A visitor waits for a single message. */
  private static final Duration BRIEF = Duration.ofMillis(2500);

  /** A server that is slow to confirm a message has it all the same, so a retry would double it. */
  private static final Duration PATIENT = Duration.ofMinutes(2);

  /** A whole message may take so many times the wait for one answer. */
  private static final int WAITS_A_MESSAGE = 3;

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
  public Handover send(Mail mail) throws IOException {
    try (Line line = new Line(mail.from(), BRIEF)) {
      return line.send(mail);
    }
  }

  /** For many messages from this address. It connects when it has to. */
  public Line line(String from) {
    return new Line(from, PATIENT);
  }

  /** Knows whether all of it has been written to a server. */
  private static final class Outgoing extends MimeMessage {
    private volatile boolean written;

    Outgoing(Session session) {
      super(session);
    }

    @Override
    public void writeTo(OutputStream out, String @Nullable [] ignoredHeaders)
        throws IOException, MessagingException {
      super.writeTo(out, ignoredHeaders);
      written = true;
    }
  }

  /** Keeps its connection between messages. For one thread at a time. */
  public final class Line implements AutoCloseable {
    private final Session session;
    private final Duration deadline;
    private @Nullable Transport transport;

    private Line(String from, Duration patience) {
      session = Session.getInstance(settings(from, patience));
      deadline = patience.multipliedBy(WAITS_A_MESSAGE);
    }

    /**
     * Offers a message, within a deadline that no server can stretch.
     *
     * @throws IOException if the server is at fault, and certainly does not have the message
     */
    public Handover send(Mail mail) throws IOException {
      var message = new Outgoing(session);
      // Interrupting a virtual thread closes the socket on which it waits.
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        return threads.invokeAny(
            List.of(() -> offer(message, mail)), deadline.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        close();
        return judge(e instanceof ExecutionException ? e.getCause() : e, message.written);
      } catch (InterruptedException e) {
        close();
        Thread.currentThread().interrupt();
        throw new IOException("interrupted while sending mail", e);
      }
    }

    private Handover offer(Outgoing message, Mail mail) throws IOException, MessagingException {
      compose(message, mail);
      if (url.getScheme().equals("file")) {
        write(message, Path.of(url));
        return new Handover.Sent();
      }
      if (transport == null) {
        transport = session.getTransport("smtp");
        transport.connect(url.getUserInfo(), password);
      }
      transport.sendMessage(message, message.getAllRecipients());
      return new Handover.Sent();
    }

    private Handover judge(@Nullable Throwable failure, boolean written) throws IOException {
      SmtpAnswer answer = SmtpAnswer.behind(failure);
      if (answer != null && answer.refusesTheMailbox()) {
        return new Handover.Refused(answer.text());
      }
      String cause = answer == null ? String.valueOf(failure) : answer.text();
      if (answer == null && written && !url.getScheme().equals("file")) {
        return new Handover.Unconfirmed(cause);
      }
      throw new IOException("cannot send mail through " + url + ": " + cause, failure);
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

  private static void compose(MimeMessage message, Mail mail)
      throws MessagingException, IOException {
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
  }

  /** Beyond loopback, mail goes only over TLS. */
  private Properties settings(String from, Duration patience) {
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
    settings.put("mail.smtp.connectiontimeout", "" + CONNECTING.toMillis());
    settings.put("mail.smtp.timeout", "" + patience.toMillis());
    // Closing then reads nothing, so it needs no deadline.
    settings.put("mail.smtp.quitwait", "false");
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
