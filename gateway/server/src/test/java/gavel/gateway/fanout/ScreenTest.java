package gavel.gateway.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Pressure;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.gateway.metrics.FanoutMetrics;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Share;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Screens on a lane whose time stands still, and whose sweep runs only when a test says. */
class ScreenTest implements Pressure {
  private final class StoppedLoop implements Loop {
    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      executed.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      if (delayNanos == 0) {
        soon.add(task);
      } else if (delayNanos <= Fanout.TICK_MILLIS * MILLISECOND) {
        ticks.add(task);
      }
    }
  }

  private static final long MILLISECOND = 1_000_000;

  private static final Link NEVER_OPEN =
      (Link)
          Proxy.newProxyInstance(
              Link.class.getClassLoader(),
              new Class<?>[] {Link.class},
              (_, method, _) -> {
                throw new UnsupportedOperationException(method.getName());
              });

  private final List<Runnable> ticks = new ArrayList<>();
  private final List<Runnable> soon = new ArrayList<>();
  private final List<Runnable> executed = new ArrayList<>();
  private final Loop loop = new StoppedLoop();
  private final FakeSockets sockets = new FakeSockets();
  private final Fanout lane =
      new Fanout(
          loop,
          Upstream.of(new Router(loop, (_, _) -> NEVER_OPEN, List.of("nowhere:1"))),
          sockets,
          this,
          new LaneBalance(1).of(0),
          new ClientMemory(1 << 30),
          Limits.DEFAULT.watches(),
          new FanoutMetrics(new PrometheusRegistry()));

  private long nanos;
  private long lowerRanksNanos;
  private boolean crowdArriving;

  @Override
  public long lowerRanksNanos() {
    return lowerRanksNanos;
  }

  @Override
  public boolean isCrowdArriving() {
    return crowdArriving;
  }

  private Screen screen() {
    return screen(() -> {});
  }

  private Screen screen(Runnable onWrite) {
    return new Screen(lane, sockets.new Socket(_ -> onWrite.run()), Watch::new);
  }

  @Test
  void strangersWhoAllJoinAtOnceLeaveABiddersRoom() {
    List<Feed> feeds = new ArrayList<>();
    lane.memory.charge(480 << 20);
    while (lane.memory.hasRoom(null, null, false)) {
      feeds.add(lane.feeds.acquire(Topics.of("s", "" + feeds.size()), null));
    }
    ByteString state = LotView.newBuilder().setTitle("t".repeat(800)).build().toByteString();
    feeds.forEach(feed -> feed.updated(state));

    assertThat(lane.memory.used()).isGreaterThan(1 << 30);
    assertThat(watching(new Share("h", false), "").watches.size()).isEqualTo(16);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneHousesAccountsLeaveRoomForItsBiddersWithReceiptsAndForOtherHouses(boolean ownLots) {
    lane.memory.charge(768 << 20);
    List<Screen> flood = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      int first = flood.size();
      assertThatThrownBy(
              () -> {
                while (true) {
                  flood.add(watching(new Share("h", false), ownLots ? "of " + flood.size() : ""));
                }
              })
          .hasMessageContaining("no room");
      assertThat(lane.memory.used() >> 20).isBetween(930L, 945L);

      flood.add(watching(new Share("h", true), "a"));
      flood.add(watching(new Share("other", false), "b"));
      flood.subList(first, flood.size()).forEach(Screen::end);
      lane.feeds.dropAllUnused();
    }
  }

  @Test
  void norDoTheyTakeOthersRoomByAllJoiningLargeLotsAtOnce() {
    lane.memory.charge(768 << 20);
    var flood = new Share("h", false);
    List<Feed> feeds =
        IntStream.range(0, 20_000)
            .mapToObj(n -> lane.feeds.acquire(Topics.of("s", "" + n), flood))
            .toList();
    ByteString state = LotView.newBuilder().setTitle("t".repeat(3000)).build().toByteString();
    feeds.forEach(feed -> feed.updated(state));

    assertThat(lane.memory.used()).isGreaterThan(1 << 30);
    assertThat(watching(new Share("other", false), "a").watches.size()).isEqualTo(16);
    assertThat(watching(new Share("h", true), "b").watches.size()).isEqualTo(16);
    assertThatThrownBy(() -> watching(flood, "c")).hasMessageContaining("no room");
  }

  private Screen watching(Share share, String lots) {
    Screen screen = screen();
    screen.watches.setSignedIn(share, "b");
    try {
      IntStream.range(0, 16).forEach(n -> screen.watches.watch(Topics.of("s", n + lots), 0));
    } catch (Problem noRoom) {
      screen.end();
      throw noRoom;
    }
    return screen;
  }

  @Test
  void aLaneHasRoomForAsManyPagesAsAGatewayHasConnections() {
    List<Topic> page = IntStream.range(0, 50).mapToObj(n -> Topics.of("s", "" + n)).toList();
    for (int n = 0; n < 65_536; n++) {
      page.forEach(topic -> lane.feeds.acquire(topic, null));
    }
    assertThat(lane.memory.hasRoom(null, null, false)).isTrue();
  }

  @Test
  void aJoinsRefusalsWaitUnrenderedAndReplaceThoseOfTheJoinBefore() {
    lane.memory.charge(1 << 30);
    var queue = sockets.new Socket(_ -> {});
    var screen = new Screen(lane, queue, Watch::new);
    String lots = IntStream.range(0, 1_000).mapToObj(n -> "\"" + n + "\"").toList().toString();
    String text = "{\"sale\":\"" + "€".repeat(128) + "\",\"lots\":" + lots + "}";
    Join join = Join.of(Fields.parse(text.getBytes(UTF_8)), 1_000);
    join.applyTo(screen);
    int once = screen.backlogBytes();
    join.applyTo(screen);
    assertThat(queue.queuedBytes()).isZero();
    assertThat(screen.backlogBytes()).isEqualTo(once).isPositive();
    while (screen.write()) {
      lane.buffer.flush();
    }
    assertThat(queue.writes()).isGreaterThan(10);
    assertThat(screen.backlogBytes()).isZero();
  }

  @Test
  void aSmallAudienceTakesTurnsWithACrowdThatWasQueuedFirst() {
    List<Priority> written = new ArrayList<>();
    for (Priority priority : List.of(Priority.IN_ORDER, Priority.BESIDE_CROWDS)) {
      for (int n = 0; n < 2; n++) {
        screen(() -> written.add(priority)).send(Frames.ping(), priority);
      }
    }
    sliceAfter(0);
    assertThat(written)
        .containsExactly(
            Priority.IN_ORDER, Priority.BESIDE_CROWDS, Priority.IN_ORDER, Priority.BESIDE_CROWDS);
  }

  @Test
  void aBeatGoesOutBeforeItsClientWouldPingThoughTicksAreLateAndTheSweepIsHeldUp() {
    Screen screen = screen();
    screen.join("s");
    screen.watches.watchOnce("s", "1", 0);
    while (!screen.queuedBriefly && loop.millis() < 10_000) {
      nanos += 120 * MILLISECOND;
      List<Runnable> due = List.copyOf(ticks);
      ticks.clear();
      due.forEach(Runnable::run);
    }
    assertThat(loop.millis()).isBetween(1500L, 2400L);
  }

  @Test
  void noLotOfAJoinWaitsALapForItsFirstNews() {
    Screen screen = screen();
    String join = "{\"sale\":\"s\",\"lots\":[\"1\",\"2\"]}";
    Join.of(Fields.parse(join.getBytes(UTF_8)), 2).applyTo(screen);
    screen.write();
    screen.queuedSoon = false;

    lane.feeds.acquire(Topics.of("s", "2"), null).answered(new Outcome.Done<>(ByteString.EMPTY));

    assertThat(screen.queuedSoon).isTrue();
  }

  @Test
  void anArrivingCrowdGetsAQuarterOfTheUpdatesUntilItIsAllIn() {
    var queue = new SweepQueue();
    List<Screen> earlier = Stream.generate(this::screen).limit(12).toList();
    List<Screen> crowd = Stream.generate(this::screen).limit(20).toList();
    earlier.forEach(queue::welcome);
    queue.setCrowdArriving(true);
    crowd.forEach(queue::welcome);
    crowd.forEach(screen -> queue.add(screen, Priority.UPDATE));
    earlier.forEach(screen -> queue.add(screen, Priority.UPDATE));

    assertThat(sweep(queue, 80)).filteredOn(crowd::contains).isEqualTo(crowd);
    queue.add(crowd.getLast(), Priority.IN_ORDER);
    assertThat(sweep(queue, 18)).as("a first state or a close").contains(crowd.getLast());
    queue.setCrowdArriving(false);
    assertThat(sweep(queue, 32)).containsAll(crowd).containsAll(earlier);
  }

  @Test
  void aCloseWaitsForFewWritesIfFewScreensCameBeforeTheCrowd() {
    var queue = new SweepQueue();
    List<Screen> earlier = Stream.generate(this::screen).limit(4).toList();
    List<Screen> crowd = Stream.generate(this::screen).limit(20).toList();
    earlier.forEach(queue::welcome);
    queue.setCrowdArriving(true);
    crowd.forEach(queue::welcome);
    Stream.concat(crowd.stream(), earlier.stream())
        .forEach(screen -> queue.add(screen, Priority.UPDATE));

    assertThat(sweep(queue, 60)).filteredOn(crowd::contains).containsAll(crowd);
    queue.add(crowd.getLast(), Priority.IN_ORDER);
    assertThat(sweep(queue, 8)).contains(crowd.getLast());
    queue.setCrowdArriving(false);
    assertThat(sweep(queue, 24)).containsAll(crowd).containsAll(earlier);
  }

  /** Of a lot that changes all the time. */
  private static List<Recipient> sweep(SweepQueue queue, int writes) {
    List<Recipient> written = new ArrayList<>();
    while (written.size() < writes) {
      written.add(queue.next());
      queue.add(written.getLast(), Priority.UPDATE);
    }
    return written;
  }

  @Test
  void theSweepGetsAnEighthOfTheTimeThatBidsTookAndAllThatArrivalsTook() {
    for (int n = 0; n < 40; n++) {
      screen(() -> nanos += MILLISECOND).send(Frames.ping(), Priority.IN_ORDER);
    }
    assertThat(sliceAfter(16 * MILLISECOND)).isEqualTo(2 * MILLISECOND);
    lowerRanksNanos += 16 * MILLISECOND;
    assertThat(sliceAfter(16 * MILLISECOND)).isEqualTo(16 * MILLISECOND);
    crowdArriving = true;
    lowerRanksNanos += 16 * MILLISECOND;
    assertThat(sliceAfter(16 * MILLISECOND)).as("or half, for a crowd").isEqualTo(8 * MILLISECOND);
  }

  private long sliceAfter(long wait) {
    nanos += wait;
    long start = nanos;
    soon.removeLast().run();
    executed.removeLast().run();
    return nanos - start;
  }

  @Test
  void aClientThatIsNeverWrittenDoesNotKeepTheWatchesThatItEnded() {
    Screen screen = screen();
    screen.watches.watch(Topics.of("s", "kept"), 0);
    for (int n = 0; n < 1_000; n++) {
      Topic topic = Topics.of("s", "" + n);
      screen.watches.watch(topic, 0);
      screen.watches.unwatch(topic);
    }
    assertThat(screen.dueCount()).isBetween(1, 4);
  }

  @Test
  void norThoseThatBeganAsPlainOnes() {
    List<String> lots = List.of("1", "2");
    for (String lot : lots) {
      lane.feeds.acquire(Topics.of("s", lot), null).answered(new Outcome.Done<>(ByteString.EMPTY));
    }
    Screen screen = screen();
    screen.join("s");
    for (int n = 0; n < 1_000; n++) {
      String lot = lots.get(n % 2);
      new Join("s", Map.of(lot, 0L), Set.of(), null).applyTo(screen);
      assertThat(screen.plain.size()).isOne();
      screen.watches.watch(Topics.of("s", lot), 0);
    }
    assertThat(screen.dueCount()).isBetween(1, 4);
  }
}
