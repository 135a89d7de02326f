package gavel.gateway.admission;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.InputScheduler.Rank;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.transport.SocketTimes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections that send the hellos of real clients, to a lane on a clock of its own. */
class NewcomerTest implements Loop, Inlet.Reader {
  private static final String PROXY_HEADER =
      "0d0a0d0a000d0a515549540a2111000c7f0000017f000001c00001bb";

  private final List<Runnable> tasks = new ArrayList<>();
  private final Intake intake = new Intake(this);
  private final InputScheduler scheduler =
      new InputScheduler(this, intake, _ -> new SocketTimes(this.unreadMillis, 0));
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Inlet inlet = new Inlet(scheduler, this);
  private boolean isShut = true;
  private long millis;
  private long unreadMillis;

  NewcomerTest() {
    scheduler.shutWhile(() -> isShut);
    channel.freezeTime();
    channel.pipeline().addLast(new Newcomer(scheduler, channel, this::admit));
  }

  @ParameterizedTest
  @CsvSource({
    "chromium-stream, '', true",
    "chromium-stream, " + PROXY_HEADER + ", true",
    "chromium-request, '', false",
    "chromium-request, " + PROXY_HEADER + ", false",
    "node-request, '', false"
  })
  void onlyAPagesStreamIsKeptWaitingForLongerThanABidCould(
      String client, String header, boolean isKept) throws IOException {
    byte[] input = HexFormat.of().parseHex(header + HexFormat.of().formatHex(hello(client)));
    for (byte each : input) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {each}));
    }
    pass(Deadlines.TURNED_AWAY - 1);
    assertThat(channel.isOpen()).isTrue();
    pass(1);
    assertThat(channel.isOpen()).isEqualTo(isKept);
  }

  @Test
  void itsHandlersGetTheWholeHelloAndItsFirstRequestIsDatedByTheWait() throws IOException {
    channel.writeInbound(Unpooled.wrappedBuffer(hello("chromium-request")));
    isShut = false;
    pass(900);
    assertThat(ByteBufUtil.getBytes(channel.<ByteBuf>readInbound()))
        .isEqualTo(hello("chromium-request"));
    assertThat(inlet.waitedAtDoor()).isEqualTo(900);
    pass(Deadlines.ANSWER);
    assertThat(inlet.waitedAtDoor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBidThatFollowsAnUpgradeOrAnAnswerWasAlsoDelayedByTheWait(boolean isStream)
      throws IOException {
    channel.writeInbound(Unpooled.wrappedBuffer(hello("chromium-request")));
    isShut = false;
    pass(400);
    if (isStream) {
      inlet.handTo(this);
    } else {
      inlet.forgetDoor();
    }

    assertThat(inlet.waitedAtDoor()).isZero();
    assertThat(inlet.delayedByDoor()).isEqualTo(400);
    pass(Deadlines.ANSWER);
    assertThat(inlet.delayedByDoor()).isZero();
  }

  @Test
  void oneThatHasHungUpGetsNoHandshake() throws IOException {
    channel.writeInbound(Unpooled.wrappedBuffer(hello("chromium-stream")));
    channel.close();
    assertThat(scheduler.door.waiting()).isZero();
  }

  /**
   * Netty removes a closed channel's handlers in a later task, and the door's turn may be first.
   */
  @Test
  void oneThatHasJustBeenClosedIsLeftAlone() {
    Newcomer newcomer = channel.pipeline().get(Newcomer.class);
    channel.unsafe().closeForcibly();
    newcomer.enter();
    assertThat(channel.pipeline().get(Inlet.class)).isNull();
  }

  @Test
  void oneThatSaysNothingTakesNoTurnAtFirstButIsNotLeftAtTheDoor() {
    isShut = false;
    pass(Deadlines.DOOR - 1);
    assertThat(channel.pipeline().first()).isInstanceOf(Newcomer.class);
    pass(1);
    assertThat(channel.pipeline().first()).isSameAs(inlet);
    assertThat(intake.isDoorJammed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 5000})
  void aClientsOwnSlownessIsNoJam(int bytesSentLate) throws IOException {
    isShut = false;
    byte[] hello = hello("chromium-request");
    pass(Deadlines.DOOR - 1);
    channel.writeInbound(Unpooled.wrappedBuffer(hello, 0, Math.min(bytesSentLate, hello.length)));
    pass(1);
    assertThat(channel.pipeline().first()).isSameAs(inlet);
    assertThat(intake.isDoorJammed()).isFalse();
    assertThat(inlet.waitedAtDoor()).isLessThanOrEqualTo(1);
  }

  @Test
  void theTimeThatAHelloLayUnreadIsAWaitAtTheDoor() throws IOException {
    isShut = false;
    unreadMillis = Deadlines.DOOR;
    channel.writeInbound(Unpooled.wrappedBuffer(hello("chromium-request")));
    pass(0);
    assertThat(intake.isDoorJammed()).isTrue();
  }

  /** OpenSSL 3.2 takes compressed certificates, as a browser does. */
  @Test
  void aProgramIsKnownByEncryptThenMac() throws IOException {
    String stream = HexFormat.of().formatHex(hello("chromium-stream"));
    String extendedMasterSecret = "00170000";
    byte[] program = HexFormat.of().parseHex(stream.replace(extendedMasterSecret, "00160000"));
    assertThat(Hellos.opensAPagesStream(program)).isFalse();
  }

  @Test
  void aDamagedHelloIsOnlyPutInALine() throws IOException {
    var random = new Random(1);
    byte[] whole = hello("chromium-stream");
    for (int length = 1; length < whole.length; length++) {
      byte[] damaged = Arrays.copyOf(whole, length);
      assertThat(Hellos.isWhole(damaged)).isFalse();
      damaged[random.nextInt(length)] = (byte) random.nextInt();
      Hellos.isWhole(damaged);
      Hellos.opensAPagesStream(damaged);
    }
    assertThat(Hellos.isWhole("GET / HTTP/1.1".getBytes(US_ASCII))).isTrue();
  }

  private Inlet admit() {
    channel.pipeline().addLast(inlet);
    return inlet;
  }

  private static byte[] hello(String client) throws IOException {
    try (var in = NewcomerTest.class.getResourceAsStream("/hellos/" + client + ".base64")) {
      return Base64.getMimeDecoder().decode(Objects.requireNonNull(in).readAllBytes());
    }
  }

  private void pass(long time) {
    millis += time;
    channel.advanceTimeBy(time, MILLISECONDS);
    channel.runPendingTasks();
    List<Runnable> due = List.copyOf(tasks);
    tasks.clear();
    due.forEach(Runnable::run);
  }

  @Override
  public Rank rank() {
    return Rank.HELLOS;
  }

  @Override
  public int bytesAVisit() {
    return 1;
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(task);
  }
}
