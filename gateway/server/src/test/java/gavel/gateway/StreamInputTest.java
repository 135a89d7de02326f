package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Result;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Bad, large and endless input gets a clear answer, and costs others nothing. */
class StreamInputTest extends GatewayFixture {
  private static final int FUZZ_RUNS = Integer.getInteger("gavel.fuzz.runs", 2_000);

  @Test
  void aBidOnTheStreamNamesItsEditionEvenIfThatIsZero() throws IOException {
    BlockingStream a = bidder("a");
    a.send(bid("1", 20).replace("}", json(",'edition':0}")));
    expect(a, "receipt 1 v2");
    assertThat(Command.parseFrom(owner.lastCommand).hasEdition()).isTrue();
  }

  @Test
  void aPongEchoesAnyIdWithTheLedgersTime() throws IOException {
    BlockingStream stream = watching(stream(), "1");
    Instant ledgersTime = Instant.parse("2077-07-01T19:00:00.123Z");
    owner.heartbeatAt(ledgersTime);
    // The update follows the heartbeat on the link.
    owner.change(ScriptedOwner.lot("1", 2));
    expect(stream, "lot 1 v2");
    time.passForRequests(Duration.ofMillis(250));
    stream.send(json("{'type':'ping','id':'a\\'b'}"));
    JsonNode pong = read(stream);
    assertThat(pong.get("id").asString()).isEqualTo("a\"b");
    assertThat(Instant.parse(pong.get("server_time").asString()))
        .isEqualTo(ledgersTime.plusMillis(250));
  }

  @Test
  void aPongGivesTheTimeOfEachWatchedSaleThatDiffers() throws IOException {
    BlockingStream stream = watching(stream(), "1");
    owner.set(lot("1", 1).setSale("t"));
    stream.send(json("{'type':'watch','sale':'t','lot':'1'}"));
    expect(stream, "lot 1 v1");
    Instant clusters = Instant.parse("2040-01-01T00:00:00Z");
    owner.heartbeatAt(clusters, Duration.ofMinutes(10));
    owner.change(lot("1", 2));
    expect(stream, "lot 1 v2");

    stream.send(json("{'type':'ping','id':1}"));
    JsonNode pong = read(stream);
    assertThat(pong.get("server_time").asString()).isEqualTo("2040-01-01T00:00:00.000Z");
    assertThat(pong.at("/sale_times/s").asString("")).isEqualTo("2040-01-01T00:10:00.000Z");
  }

  @Test
  void aBiddersWatchGetsRoomThatAStrangersDoesNot() throws IOException {
    owner.fullForStrangers = true;
    BlockingStream stranger = stream();
    stranger.send(watch("1"));
    expect(stranger, "stale 1");
    for (int lot = 100; lot < 400; lot++) {
      stranger.send(watch("" + lot));
    }
    expectNothing(stranger);

    BlockingStream bidder = bidder("a");
    bidder.send(watch("2"));
    expectNothing(bidder);
    time.passForRequests(Duration.ofMillis(300));
    expect(bidder, "lot 2 v1");
  }

  @Test
  void aKeyThatAHeaderWouldChangeGetsItsStoredAnswer() throws IOException {
    BlockingStream stream = bidder("a");
    var receipt = Receipt.newBuilder().setSale("s").setLot("1").setKey("k ").setVersion(7);
    owner.result = Result.newBuilder().setReceipt(receipt).build();
    stream.send(bid("1", 20).replace("k20", "k "));
    expect(stream, "receipt 1 v7");
  }

  @Test
  void aKeyThatAHeaderWouldChangeIsRefused() throws IOException {
    BlockingStream stream = bidder("a");
    for (String key : List.of(" k", "k ", "k\\t", "\\\"k\\\"")) {
      stream.send(bid("1", 20).replace("k20", key));
      expect(stream, "invalid 1");
    }
    stream.send(bid("1", 20).replace("k20", "\\\"a\\\" b"));
    expect(stream, "receipt 1 v2");
  }

  @Test
  void mistakesAreNamedAndTheStreamStaysOpen() throws IOException {
    BlockingStream stream = stream();
    stream.send("{", json("{'type':'shout'}"), bid("1", 20), watch("9"));
    expect(stream, "invalid", "invalid", "unauthorized 1", "no_such_lot 9");
    stream.send(auth(TOKENS.issue("h", "clerk", Role.CLERK, Duration.ofHours(1))), bid("1", 20));
    expect(stream, "forbidden 1");
    stream.send(json("{'type':'bid','sale':'s','lot':'1','key':'mine','amuont':5}"));
    JsonNode error = read(stream);
    assertThat(error.get("key").asString()).isEqualTo("mine");
    assertThat(error.get("detail").asString()).contains("amuont");
    expectNothing(stream);
  }

  @Test
  void anOversizedMessageIsRefusedAndEndsTheStream() throws IOException {
    BlockingStream stream = stream();
    stream.send(" ".repeat(Limits.DEFAULT.messageBytes() + 1));
    expect(stream, "too_large", "close 1009");
  }

  @Test
  void fragmentsAreJoinedUpToTheSameLimit() throws IOException {
    Socket socket = socket();
    var stream = new BlockingStream(socket);
    OutputStream out = socket.getOutputStream();
    frame(out, 0x01, "{\"type\":");
    frame(out, 0x89, "");
    frame(out, 0x80, "\"ping\"}");
    expect(stream, "pong");
    frame(out, 0x01, "");
    for (int i = 0; i < 200; i++) {
      frame(out, 0x00, " ".repeat(100));
    }
    expect(stream, "too_large", "close 1009");
  }

  @Test
  void aBurstOfBidsIsDecidedInTheOrderSent() throws IOException {
    BlockingStream stream = bidder("a");
    sendInBackground(stream, LongStream.range(10, 10_010).mapToObj(n -> bid("1", n)).toList());
    long version = 2;
    while (version < 10_002) {
      String message = next(stream);
      if (!message.startsWith("leading")) {
        assertThat(message).isEqualTo("receipt 1 v" + version++);
      }
    }
  }

  @Test
  void aStreamThatIsOverItsBiddersRateIsNotRead() throws Exception {
    restart(1, Limits.DEFAULT.withBidRate(1));
    BlockingStream flood = bidder("a");
    owner.hold();
    sendInBackground(flood, Collections.nCopies(2_000, bid("1", 1)));
    owner.heldRequests.acquire(6);
    expectNothing(stream());
    assertThat(owner.heldRequests.tryAcquire(300, 500, TimeUnit.MILLISECONDS)).isFalse();
    owner.resume();
  }

  @Test
  void aStreamWithTooManyBidsInFlightIsNotReadWhileOthersAre() throws Exception {
    restart(
        1,
        new Limits(
            100,
            1 << 30,
            0,
            1024,
            10,
            50,
            99,
            25_000,
            Duration.ofMinutes(1),
            Duration.ofMinutes(5)));
    BlockingStream flood = watching(bidder("a"), "2");
    owner.hold();
    sendInBackground(flood, Collections.nCopies(5_000, bid("1", 1)));
    owner.heldRequests.acquire(50);
    expectNothing(stream());
    // At most one read's worth beyond the limit.
    assertThat(owner.heldRequests.tryAcquire(300, 500, TimeUnit.MILLISECONDS)).isFalse();
    owner.resume();
    for (int i = 0; i < 5_000; i++) {
      expect(flood, "too_low 1 v1");
    }
  }

  @Test
  void aFloodThatNeverReadsIsHeldBackAndThenDropped() throws Exception {
    restart(
        1,
        new Limits(
            100,
            1 << 30,
            0,
            1024,
            10,
            50,
            99,
            25_000,
            Duration.ofMinutes(1),
            Duration.ofSeconds(2)));
    BlockingStream honest = watching(bidder("a"), "2");
    // It watches, so that it cannot be dropped for its silence instead.
    BlockingStream flood = watching(stream(), "2");
    String[] pings = Collections.nCopies(1_000, json("{'type':'ping'}")).toArray(String[]::new);
    var flooding =
        new FutureTask<>(
            () -> {
              // 21 MB, which is more than the kernel's buffers hold.
              for (int i = 0; i < 1_000; i++) {
                flood.send(pings);
              }
              return true;
            });
    Thread sender = Thread.ofVirtual().start(flooding);
    while (!sender.join(Duration.ofMillis(50))) {
      time.passForStreams(Duration.ofMillis(200));
    }
    assertThatThrownBy(flooding::get).hasCauseInstanceOf(IOException.class);
    honest.send(bid("1", 20));
    expect(honest, "receipt 1 v2");
  }

  @Test
  void aSilentStreamIsClosedUnlessItWatches() throws IOException {
    restart(
        1,
        new Limits(
            100,
            1 << 30,
            0,
            1024,
            10,
            50,
            99,
            25_000,
            Duration.ofMinutes(1),
            Duration.ofSeconds(2)));
    BlockingStream watcher = watching(stream(), "1");
    BlockingStream silent = stream();
    time.passForStreams(Duration.ofMillis(2_500));
    expect(silent, "close 1001");
    expectNothing(watcher);
  }

  @Test
  void everyMangledMessageIsAnsweredOrObeyed() throws IOException {
    BlockingStream stream = bidder("a");
    var random = new Random(7);
    List<String> samples = List.of(bid("1", 1), watch("1"), watch(""), json("{'type':'ping'}"));
    String pieces = "{}[]\",:\\0-9e.u \0\u00e9nul";
    for (int run = 0; run < FUZZ_RUNS; run++) {
      var text = new StringBuilder(samples.get(random.nextInt(samples.size())));
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(text.length());
        text.replace(
            at, at + random.nextInt(2), "" + pieces.charAt(random.nextInt(pieces.length())));
      }
      stream.send(text.toString(), json("{'type':'ping','id':'end'}"));
      JsonNode answer = read(stream);
      for (; !answer.path("id").asString("").equals("end"); answer = read(stream)) {
        if (answer.required("type").asString().equals("error")) {
          assertThat(answer.required("status").intValue()).as("%s", text).isBetween(400, 499);
        }
      }
    }
  }

  @Test
  void randomFramesEndOnlyTheirOwnStream() throws IOException {
    BlockingStream honest = watching(stream(), "1");
    var random = new Random(11);
    for (int run = 0; run < FUZZ_RUNS / 10; run++) {
      try (Socket socket = socket();
          var _ = new BlockingStream(socket)) {
        byte[] noise = new byte[2 + random.nextInt(200)];
        random.nextBytes(noise);
        noise[0] &= (byte) 0x8B;
        noise[1] |= (byte) 0x80;
        socket.getOutputStream().write(noise);
      }
    }
    owner.change(ScriptedOwner.lot("1", 2));
    expect(honest, "lot 1 v2");
  }

  private static void frame(OutputStream out, int first, String text) throws IOException {
    out.write(new byte[] {(byte) first, (byte) (0x80 | text.length()), 0, 0, 0, 0});
    out.write(text.getBytes(StandardCharsets.US_ASCII));
  }
}
