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
  @CsvSource({"?one_house, h", "?a=%&one_house, h", "'', any", "?one_houses, any"})
  void aStreamsBacklogIsItsHousesOnlyIfItHasDeclaredThat(String query, String held)
      throws Exception {
    BlockingStream ann = signedIn(query, "h");
    assertThat(heldBy(() -> ann.send(bid("2", 1)))).isEqualTo(held);
    expect(ann, "too_low 2 v1");
  }

  @Test
  void aProgramsFirstBidInASecondHouseHoldsThatHousesCloses() throws Exception {
    BlockingStream ann = signedIn("", "rival");
    assertThat(heldBy(() -> ann.send(auth(token("h", "ann")), bid("2", 1)))).isEqualTo(EVERY_HOUSE);
    expect(ann, "too_low 2 v1");

    Socket socket = socket();
    ask(socket, httpBid("ann").replaceFirst("Bearer \\S+", "Bearer " + token("rival", "ann")));
    assertThat(heldBy(() -> send(socket, httpBid("ann")))).isEqualTo(EVERY_HOUSE);
    answer(socket);
  }

  @Test
  void aDeclaredStreamRefusesASecondHouseEvenOnceItIsSignedOut() throws Exception {
    BlockingStream ann = signedIn("?one_house", "rival");
    for (int i = 0; i < 2; i++) {
      ann.send(auth(token("h", "ann")), bid("2", 1));
      expect(ann, "forbidden");
      expect(ann, "unauthorized 2");
    }
    ann.send(auth(token("rival", "bob")));
    expectNothing(ann);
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

  private BlockingStream signedIn(String query, String house) throws Exception {
    var stream = new BlockingStream(socket(), query);
    stream.send(auth(token(house, "ann")));
    expectNothing(stream);
    return stream;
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
