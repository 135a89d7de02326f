package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.auth.Role;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullGatewayTest extends GatewayFixture {
  @ParameterizedTest
  @CsvSource({"100, 200", "101, 400"})
  void aConnectionHoldsOnlySoManyHeaders(int lines, String status) throws IOException {
    Socket socket = socket();
    String request = "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(lines) + "\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith(status);
  }

  @Test
  void staffTakeAStrangersPlaceAndNotABidders() throws IOException {
    restart(1, Limits.DEFAULT.withCapacity(2, 99, 99));
    BlockingStream stranger = watching(stream(), "1");
    BlockingStream bidder = watching(bidder("ann"), "1");
    String token = TOKENS.issue("h", "cleo", Role.CLERK, Duration.ofHours(1));
    Socket staff = socket();
    String request = "GET /v1/me HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    staff.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(new String(staff.getInputStream().readNBytes(12), UTF_8)).endsWith(" 200");
    assertThatThrownBy(() -> read(stranger)).isInstanceOf(IOException.class);
    expectNothing(bidder);
  }
}
