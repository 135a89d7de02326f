package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.Result;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LargeAnswerTest extends GatewayFixture {
  @Test
  void aCommandThatWasCarriedOutIsAnsweredThoughThereIsNoRoom() throws IOException {
    startWithNoRoom(20_000);
    assertThat(ask("GET /v1/sales/s")).startsWith("HTTP/1.1 503");
    assertThat(ask("POST /v1/sales/s/pause")).startsWith("HTTP/1.1 200");
  }

  private String ask(String line) throws IOException {
    String token = TOKENS.issue("h", "a", Role.CLERK, Duration.ofHours(1));
    String request =
        line + " HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    Socket socket = socket();
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void oneWhoseAnswerIsVeryLongIsToldToAskAgain() throws IOException {
    startWithNoRoom(300_000);
    assertThat(ask("POST /v1/sales/s/pause"))
        .startsWith("HTTP/1.1 503")
        .contains("outcome_unknown");
  }

  private void startWithNoRoom(int answerBytes) throws IOException {
    restart(
        1,
        new Limits(
            9, 1 << 30, 0, 1024, 9, 9, 99, 25_000, Duration.ofMinutes(1), Duration.ofMinutes(5)));
    var sale = Result.newBuilder();
    sale.getSaleBuilder().getTermsBuilder().setDescription("x".repeat(answerBytes));
    owner.result = sale.build();
  }
}
