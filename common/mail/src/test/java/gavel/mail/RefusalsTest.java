package gavel.mail;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each answer of a server means, at each step. */
@Timeout(120)
class RefusalsTest {
  private static final String HANG_UP = "hang up";
  private static final String TRICKLE = "trickle";
  private static final Mail HELLO =
      new Mail("North", "bids@north.example", "ada@home.example", "Hello", "Lot 27");

  @ParameterizedTest
  @CsvSource({
    "RCPT,550 5.1.1 User unknown",
    "RCPT,550 5.2.1 Mailbox disabled",
    "RCPT,550 No such user",
    ".,550 5.1.1 User unknown"
  })
  void aBadMailboxIsRefusedForGood(String step, String answer) throws IOException {
    assertThat(send(step, answer)).isEqualTo(new Handover.Refused(answer));
  }

  @ParameterizedTest
  @CsvSource({
    "MAIL,550 5.1.0 Address rejected",
    "RCPT,530 5.7.0 Authentication required",
    "RCPT,554 5.7.1 Relay access denied",
    "RCPT,550 relay not permitted",
    "RCPT,553 5.1.8 Domain does not exist",
    "RCPT,450 4.1.1 Try later",
    ".,451 4.3.0 Queue is full"
  })
  void anyOtherRefusalIsTheServersFault(String step, String answer) {
    assertThatIOException().isThrownBy(() -> send(step, answer)).withMessageContaining(answer);
  }

  @Test
  void silenceIsInDoubtOnlyOnceTheMessageHasGone() throws IOException {
    assertThatIOException().isThrownBy(() -> send("RCPT", HANG_UP));
    assertThat(send(".", HANG_UP)).isInstanceOf(Handover.Unconfirmed.class);
  }

  @Test
  void anAnswerThatNeverEndsMeetsTheDeadline() {
    assertThatIOException().isThrownBy(() -> send("RCPT", TRICKLE));
  }

  private static Handover send(String step, String answer) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> serve(server, step, answer));
      return new Mailer(URI.create("smtp://127.0.0.1:" + server.getLocalPort()), null).send(HELLO);
    }
  }

  private static void serve(ServerSocket server, String step, String answer) {
    try (Socket socket = server.accept()) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      var out = new PrintStream(socket.getOutputStream(), true, US_ASCII);
      out.print("220 ready\r\n");
      boolean inData = false;
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        if (inData && !line.equals(".")) {
          continue;
        }
        inData = line.equals("DATA");
        String reply = line.startsWith(step) ? answer : inData ? "354 go on" : "250 ok";
        while (reply.equals(TRICKLE) && !out.checkError()) {
          out.print("250-more\r\n");
          Thread.sleep(100);
        }
        if (reply.equals(HANG_UP)) {
          return;
        }
        out.print(reply + "\r\n");
      }
    } catch (IOException | InterruptedException _) {
      // The client has gone.
    }
  }
}
