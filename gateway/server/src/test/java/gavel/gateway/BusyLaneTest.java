package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import gavel.ports.Deadlines;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of bids that have to wait at the turnstile, and what their owner is told. */
class BusyLaneTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateBidsHoldTheEndUntilTheyArePlacedWithTheirDatesOrTurnedAway(boolean secure)
      throws Exception {
    X509Bundle identity = identity();
    if (secure) {
      SslContext tls = SslContextBuilder.forServer(identity.toKeyManagerFactory()).build();
      restart(config(1, Limits.DEFAULT, () -> tls));
    }
    BlockingStream ann = secure ? secureStream(identity) : stream();
    BlockingStream newcomer = secure ? secureStream(identity) : stream();
    ann.send(auth(token()));
    watching(ann, "1");
    owner.withholdUpdates();
    time.shutTurnstile();
    ping(ann);
    ann.send(IntStream.range(1, 8).mapToObj(amount -> bid("2", amount)).toArray(String[]::new));
    ping(newcomer);
    assertThat(owner.watermark().hasLocating()).isTrue();
    assertThat(owner.readTimes).isEmpty();

    time.passForRequests(Duration.ofMillis(400));
    time.openTurnstileAfter(Duration.ofMillis(Deadlines.TURN));
    assertThat(answers(ann, 7))
        .isEqualTo(
            "k1 too_low, k2 too_low, k3 too_low, k4 overloaded, "
                + "k5 overloaded, k6 overloaded, k7 overloaded");
    assertThat(owner.watermark().getSales(0).getSale()).isEqualTo("s");

    ann.send(bid("2", 5));
    expect(ann, "too_low 2 v1");
    assertThat(owner.readTimes.getLast() - owner.readTimes.getFirst()).isGreaterThan(390);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPingThatWaitsHoldsNoEndButTheShortestBidDoes(boolean secure) throws Exception {
    X509Bundle identity = identity();
    if (secure) {
      SslContext tls = SslContextBuilder.forServer(identity.toKeyManagerFactory()).build();
      restart(config(1, Limits.DEFAULT, () -> tls));
    }
    BlockingStream ann = secure ? secureStream(identity) : stream();
    BlockingStream newcomer = secure ? secureStream(identity) : stream();
    ann.send(auth(token()));
    watching(ann, "1");
    time.shutTurnstile();
    ping(ann);
    String shortPing = json("{'type':'ping','id':123456.7}");
    ann.send(shortPing);
    expect(ann, "pong");
    ann.send(shortPing);
    ping(newcomer);
    assertThat(owner.watermark().hasLocating()).isFalse();

    ann.send(json("{'type':'bid','sale':'s','lot':'1','key':'k','amount':1}"));
    expect(ann, "pong");
    assertThat(owner.watermark().hasLocating()).isTrue();
    time.openTurnstileAfter(Duration.ZERO);
    expect(ann, "too_low 1 v1");
  }

  @Test
  void afterAnOutageAsManyMoreLateBidsArePlacedAsItRefused() throws Exception {
    BlockingStream ann = watching(bidder("ann"), "1");
    BlockingStream newcomer = stream();
    owner.goQuiet();
    time.passForRequests(Duration.ofMillis(1_001));
    expect(ann, "stale 1");
    ann.send(bid("2", 1), bid("2", 2));
    expectNothing(ann);
    time.passForRequests(Duration.ofMillis(Deadlines.FAILOVER));
    assertThat(answers(ann, 2)).isEqualTo("k1 no_quorum, k2 no_quorum");
    owner.resume();
    expect(ann, "lot 1 v1");
    owner.withholdUpdates();
    expectNothing(ann);

    time.shutTurnstile();
    ping(ann);
    ann.send(IntStream.range(1, 8).mapToObj(amount -> bid("2", amount)).toArray(String[]::new));
    ping(newcomer);
    assertThat(owner.watermark().hasLocating()).isTrue();
    time.openTurnstileAfter(Duration.ofMillis(Deadlines.TURN));
    assertThat(answers(ann, 7))
        .isEqualTo(
            "k1 too_low, k2 too_low, k3 too_low, k4 too_low, k5 too_low, "
                + "k6 overloaded, k7 overloaded");
  }

  @Test
  void anHttpBidThatWaitsHoldsTheEndAndIsAnsweredThoughItsClientHalfCloses() throws Exception {
    BlockingStream other = watching(bidder("bob"), "2");
    BlockingStream newcomer = stream();
    Socket socket = socket();
    expectNothing(other);
    time.shutTurnstile();
    ping(other);
    socket.getOutputStream().write(httpBid());
    ping(newcomer);
    assertThat(owner.watermark().hasLocating()).isTrue();
    assertThat(owner.readTimes).isEmpty();

    socket.shutdownOutput();
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .startsWith("HTTP/1.1 201");
    assertThat(owner.watermark().hasLocating()).isFalse();
    time.openTurnstileAfter(Duration.ZERO);
  }

  @Test
  void aBidOnANewConnectionDoesNotWaitBehindArrivals() throws Exception {
    BlockingStream newcomer = stream();
    Socket socket = socket();
    expectNothing(newcomer);
    time.shutTurnstile();
    ping(newcomer);
    socket.getOutputStream().write(httpBid());
    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 201");
    time.openTurnstileAfter(Duration.ZERO);
  }

  @Test
  void aFirstBidDoesNotWaitBehindOnlookersJoinsThoughTheyHoldTheEnd() throws Exception {
    BlockingStream onlooker = watching(bidder("bob"), "2");
    BlockingStream ann = watching(bidder("ann"), "2");
    BlockingStream newcomer = stream();
    String join = json("{'type':'join','sale':'s','lots':['2'],'id':1" + " ".repeat(300) + "}");
    onlooker.send(join);
    assertThat(onlooker.receive()).contains("signed_in");
    assertThat(onlooker.receive()).contains("pong");
    expectNothing(ann);
    time.shutTurnstile();
    onlooker.send(join);
    assertThat(onlooker.receive()).contains("pong");
    onlooker.send(join);
    ann.send(bid("2", 1));
    expect(ann, "too_low 2 v1");
    ping(newcomer);
    assertThat(owner.watermark().hasLocating()).isTrue();
    time.openTurnstileAfter(Duration.ZERO);
  }

  @Test
  void aWatcherWhoSignsInAndBidsAtOnceHoldsTheEndWhileThatWaits() throws Exception {
    BlockingStream other = watching(bidder("bob"), "2");
    BlockingStream watcher = stream();
    for (int i = 0; i < 50; i++) {
      ping(watcher);
    }
    expectNothing(other);
    time.shutTurnstile();
    ping(watcher);
    watcher.send(auth(token()), bid("2", 1));
    ping(other);
    assertThat(owner.watermark().hasLocating()).isTrue();
    time.openTurnstileAfter(Duration.ZERO);
    expect(watcher, "too_low 2 v1");
  }

  @Test
  void aWatcherWhoHasSentMuchBeforeSigningInHoldsTheEndToo() throws Exception {
    assertThat(holdsTheEndBehind(0)).isTrue();
  }

  @Test
  void butNotBehindAFloodOfItsOwn() throws Exception {
    assertThat(holdsTheEndBehind(12 << 10)).isFalse();
  }

  private boolean holdsTheEndBehind(int bytes) throws Exception {
    BlockingStream other = watching(bidder("bob"), "2");
    BlockingStream watcher = stream();
    for (int i = 0; i < 190; i++) {
      ping(watcher, bytes);
    }
    expectNothing(other);
    time.shutTurnstile();
    ping(watcher, bytes);
    watcher.send(" ".repeat(bytes) + auth(token()), bid("2", 1));
    ping(other);
    boolean holds = owner.watermark().hasLocating();
    time.openTurnstileAfter(Duration.ZERO);
    expect(watcher, "too_low 2 v1");
    return holds;
  }

  private static byte[] httpBid() {
    return ("POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\nAuthorization: Bearer "
            + token()
            + "\r\nContent-Length: 13\r\n\r\n{\"amount\":20}")
        .getBytes(UTF_8);
  }

  private static String token() {
    return TOKENS.issue("h", "ann", Role.BIDDER, Duration.ofHours(1));
  }

  private static String answers(BlockingStream stream, int count) throws IOException {
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var answer = read(stream);
      answers.add(answer.get("key").asString() + " " + answer.get("code").asString());
    }
    return String.join(", ", answers.stream().sorted().toList());
  }

  /**
   * By the pong, the lane has read whatever anyone sent before the ping. It is as long as a bid, so
   * that it takes its stream's rank.
   */
  private static void ping(BlockingStream stream) throws IOException {
    ping(stream, 0);
  }

  private static void ping(BlockingStream stream, int padding) throws IOException {
    stream.send(" ".repeat(padding) + json("{'type':'ping','id':'" + "1".repeat(50) + "'}"));
    expect(stream, "pong");
  }
}
