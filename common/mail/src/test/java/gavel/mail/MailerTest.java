package gavel.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.icegreen.greenmail.util.GreenMail;
import com.icegreen.greenmail.util.ServerSetupTest;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MailerTest {
  private static final Mail HELLO =
      new Mail("North", "bids@north.example", "ada@home.example", "Hello", "Lot 27");

  private final GreenMail server = new GreenMail(ServerSetupTest.SMTP.dynamicPort());

  @BeforeEach
  void start() {
    server.getSmtp().getServerSetup().setServerStartupTimeout(60_000);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop();
  }

  private URI url(String scheme, String user) {
    return URI.create(scheme + "://" + user + "127.0.0.1:" + server.getSmtp().getPort());
  }

  @Test
  void textStaysTextInEveryHeader() throws Exception {
    String hostile = "Vente d'été\r\nBcc: eve@evil.example";
    var mail = new Mail(hostile, HELLO.from(), HELLO.to(), hostile, "£5\r\n.\r\nQUIT");
    assertThat(new Mailer(url("smtp", ""), null).send(mail)).isEqualTo(new Handover.Sent());

    assertThat(server.getReceivedMessages()).hasSize(1);
    MimeMessage got = server.getReceivedMessages()[0];
    assertThat(got.getAllRecipients()).containsExactly(new InternetAddress(HELLO.to()));
    assertThat(got.getSubject()).isEqualTo("Vente d'été Bcc: eve@evil.example");
    assertThat(((InternetAddress) got.getFrom()[0]).getPersonal()).isEqualTo(got.getSubject());
    assertThat(got.getMessageID()).endsWith("@north.example>");
    assertThat(got.getContent().toString().strip()).isEqualTo(mail.text());
  }

  @Test
  void aLineKeepsEachIdAndWaitsForASlowServer() throws Exception {
    var usual = server.getUserManager().getMessageDeliveryHandler();
    server
        .getUserManager()
        .setMessageDeliveryHandler(
            (message, address) -> {
              LockSupport.parkNanos(server.getReceivedMessages().length * 3_000_000_000L);
              return usual.handle(message, address);
            });
    try (Mailer.Line line = new Mailer(url("smtp", ""), null).line(HELLO.from())) {
      for (String id : List.of("<1@b>", "<2@b>")) {
        var mail =
            new Mail("", HELLO.from(), HELLO.to(), "x".repeat(1_000), "", Map.of("Message-ID", id));
        assertThat(line.send(mail)).isEqualTo(new Handover.Sent());
      }
    }
    assertThat(server.getReceivedMessages())
        .extracting(MimeMessage::getMessageID)
        .containsExactly("<1@b>", "<2@b>");
    assertThat(server.getReceivedMessages()[0].getSubject()).hasSize(203);
  }

  @Test
  void onlyOneBareAddressIsAnAddress() {
    assertThat(List.of("a@b", "o'neil+art@mail.north.example")).allMatch(Mail::isAddress);
    assertThat(
            List.of(
                "",
                "ada",
                "a@b,c@d",
                "Ada <a@b>",
                "a@b\r\nBcc: c@d",
                "a@b\n",
                "\"c@d\"@b",
                "c%d@b",
                "d!c@b",
                "a@[10.0.0.1]",
                "a@bü.example",
                "a@b_c.example",
                "a".repeat(253) + "@b"))
        .noneMatch(Mail::isAddress);
  }

  @Test
  void aDomainWithAnAccentIsSpeltForServers() {
    assertThat(Mail.inAscii("ada@müller.example")).isEqualTo("ada@xn--mller-kva.example");
    assertThat(Mail.inAscii("ada@..")).isEqualTo("ada@..");
  }

  @Test
  void aUserSignsInWithAPasswordThatIsNotInTheUrl() throws Exception {
    server.setUser("bids@north.example", "bids@north.example", "right");
    URI url = url("smtp", "bids%40north.example@");
    assertThatThrownBy(() -> new Mailer(url, "wrong").send(HELLO)).isInstanceOf(IOException.class);
    assertThat(new Mailer(url, "right").send(HELLO)).isEqualTo(new Handover.Sent());
    assertThat(server.getReceivedMessages()).hasSize(1);
    assertThatThrownBy(() -> new Mailer(url("smtp", "bids:right@"), "right"))
        .hasMessageContaining("apart from the URL");
  }

  @Test
  void aServerWithoutTheTlsThatWasAskedForGetsNothing() {
    assertThatThrownBy(() -> new Mailer(url("smtps", ""), null).send(HELLO))
        .isInstanceOf(IOException.class);
    assertThat(server.getReceivedMessages()).isEmpty();
  }

  @Test
  void aFolderGetsOnePrivateFileForEachMessage(@TempDir Path dir) throws Exception {
    Path folder = dir.resolve("mail");
    assertThat(new Mailer(folder.toUri(), null).send(HELLO)).isEqualTo(new Handover.Sent());
    try (var listed = Files.list(folder)) {
      List<Path> files = listed.toList();
      assertThat(files).singleElement().asString().endsWith(".eml");
      assertThat(files.getFirst()).content().contains("To: ada@home.example", "Lot 27");
      assertThat(Files.getPosixFilePermissions(files.getFirst()))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }
}
