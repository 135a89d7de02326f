package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.auth.Role;
import gavel.protocol.wire.Watermark;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whose closes wait for input that a lane has put off, and what one bidder may hold. */
class HouseBindingTest extends GatewayFixture {
  private static final String EVERY_HOUSE = "any";

  @ParameterizedTest
  @CsvSource({"h, h", "rival, any"})
  void aStreamsBacklogIsItsHousesUnlessItHasSignedInToAnother(String first, String held)
      throws Exception {
    BlockingStream ann = bidder(first, "ann");
    ann.send(auth(token("h", "ann")));
    expectNothing(ann);
    assertThat(heldBy(() -> ann.send(bid("2", 1)))).isEqualTo(held);
    expect(ann, "too_low 2 v1");
  }

  @ParameterizedTest
  @CsvSource({
    "User-Agent: curl/8, h, h",
    "User-Agent: curl/8, rival, any",
    "User-Agent: Mozilla/5.0, h, any",
    "X-Forwarded-For: 192.0.2.1, h, any",
    "Forwarded: for=192.0.2.1, h, any",
    "Via: 1.1 proxy, h, any"
  })
  void soIsAnHttpConnectionsUnlessAProxyOrABrowserSharesIt(String header, String first, String held)
      throws Exception {
    String bid =
        httpBid("ann")
            .replaceFirst("Bearer \\S+", "Bearer " + token(first, "ann") + "\r\n" + header);
    // The second is too unusual for the shortcut.
    for (String request : new String[] {bid, bid.replace("Key: k", "Key: \"k\"")}) {
      Socket socket = socket();
      ask(socket, request);
      ask(socket, httpBid("ann"));
      assertThat(heldBy(() -> send(socket, httpBid("ann")))).isEqualTo(held);
      answer(socket);
    }
  }

  @Test
  void aBiddersStreamsAreCappedAndTheirSurplusConnectionsServeOneRequest() throws Exception {
    for (int i = 0; i < Places.MOST_A_BIDDER; i++) {
      expectNothing(bidder("ann"));
    }
    expect(bidder("ann"), "rate_limited");
    expectNothing(bidder("bob"));
    assertThat(ask(socket(), httpBid("ann"))).contains(" 201 ", "connection: close");
    assertThat(ask(socket(), httpBid("bob"))).doesNotContain("connection: close");
  }

  @Test
  void aFloodsRefusalsArePutOffAndItsNeighboursAnswersAreNot() throws Exception {
    restart(1, Limits.DEFAULT.withBidRate(1));
    Socket flood = socket();
    String bid = httpBid("ann");
    // The gateway's clock stands still, so each refusal past the burst waits 2 ms more.
    for (int i = 0; i < 1010; i++) {
      ask(flood, bid);
    }
    long start = System.nanoTime();
    for (int i = 0; i < 10; i++) {
      assertThat(ask(flood, bid)).contains(" 429 ");
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(100));
    assertThat(ask(flood, httpBid("bob"))).contains(" 409 ");
  }

  private interface Input {
    void send() throws IOException;
  }

  /** Has some input wait, and returns the house whose closes do too. */
  private String heldBy(Input input) throws Exception {
    BlockingStream other = watching(bidder("bob"), "2");
    BlockingStream newcomer = stream();
    String longPing = json("{'type':'ping','id':'" + "1".repeat(50) + "'}");
    expectNothing(other);
    time.shutTurnstile();
    other.send(longPing);
    expect(other, "pong");
    input.send();
    newcomer.send(longPing);
    expect(newcomer, "pong");
    Watermark mark = owner.watermark();
    time.openTurnstileAfter(Duration.ZERO);
    assertThat(mark.hasLocating()).isTrue();
    return !mark.hasByHouse() || mark.getByHouse().hasAnyHouse()
        ? EVERY_HOUSE
        : String.join(" ", mark.getByHouse().getUnreadMap().keySet());
  }

  private static String token(String house, String name) {
    return TOKENS.issue(house, name, Role.BIDDER, Duration.ofHours(1));
  }

  private static void send(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  private static String ask(Socket socket, String request) throws IOException {
    send(socket, request);
    return answer(socket);
  }

  /** One that is short enough to come whole. */
  private static String answer(Socket socket) throws IOException {
    var bytes = new byte[4096];
    return new String(bytes, 0, socket.getInputStream().read(bytes), UTF_8);
  }
}
