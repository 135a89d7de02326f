package gavel.gateway.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.gateway.admission.BidRates;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Pressure;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Fields;
import gavel.gateway.stream.Sweeper.Turn;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Outcome;
import gavel.routing.Router;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
    public void execute(Runnable task) {}

    @Override
    public void schedule(long delayNanos, Runnable task) {
      if (delayNanos == 0) {
        soon.add(task);
      } else if (delayNanos <= Streams.TICK_MILLIS * MILLISECOND) {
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
  private final Loop loop = new StoppedLoop();
  private final Streams lane =
      new Streams(
          loop,
          new Router(loop, (_, _) -> NEVER_OPEN, List.of("nowhere:1")),
          this,
          new Tokens(List.of("a secret of more than thirty-two bytes")),
          new BidRates(1, loop::nanos),
          Limits.DEFAULT,
          new ClientMemory(1 << 30),
          new Abreast(1).of(0),
          new StreamMetrics(new PrometheusRegistry()));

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
    return new Screen(lane, new SendQueue(new EmbeddedChannel(), () -> {}));
  }

  /** An open bug. Watches are let in before their lots' states are charged. */
  @Test
  @Tag("known-limit")
  void strangersWhoAllJoinAtOnceStillTakeABiddersRoom() {
    lane.memory.charge(480 << 20);
    List<Feed> feeds = new ArrayList<>();
    while (lane.memory.hasRoom(false, false)) {
      feeds.add(lane.feeds.acquire(Messages.topic("s", "" + feeds.size())));
    }
    ByteString state = LotView.newBuilder().setTitle("t".repeat(800)).build().toByteString();
    feeds.forEach(feed -> feed.updated(state));

    assertThatThrownBy(() -> assertThat(lane.memory.hasRoom(true, true)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aLaneHasRoomForAsManyPagesAsAGatewayHasConnections() {
    List<Topic> page = IntStream.range(0, 50).mapToObj(n -> Messages.topic("s", "" + n)).toList();
    for (int n = 0; n < 65_536; n++) {
      page.forEach(lane.feeds::acquire);
    }
    assertThat(lane.memory.hasRoom(false, false)).isTrue();
  }

  @Test
  void aJoinsRefusalsWaitUnrenderedAndReplaceThoseOfTheJoinBefore() {
    lane.memory.charge(1 << 30);
    var queue = new SendQueue(new EmbeddedChannel(), () -> {});
    var screen = new Screen(lane, queue);
    String lots = IntStream.range(0, 1_000).mapToObj(n -> "\"" + n + "\"").toList().toString();
    String text = "{\"sale\":\"" + "€".repeat(128) + "\",\"lots\":" + lots + "}";
    Join join = Join.of(Fields.parse(text.getBytes(UTF_8)), 1_000);
    join.applyTo(screen);
    int once = screen.backlogBytes();
    join.applyTo(screen);
    assertThat(queue.queuedBytes()).isZero();
    assertThat(screen.backlogBytes()).isEqualTo(once).isPositive();
    while (screen.write()) {
      lane.batch.flush();
    }
    assertThat(queue.writes()).isGreaterThan(10);
    assertThat(screen.backlogBytes()).isZero();
  }

  @Test
  void aSmallAudienceTakesTurnsWithACrowdThatWasQueuedFirst() {
    List<Turn> written = new ArrayList<>();
    for (Turn turn : List.of(Turn.IN_ORDER, Turn.BESIDE_CROWDS)) {
      for (int n = 0; n < 2; n++) {
        var recorder =
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                written.add(turn);
              }
            };
        new Screen(lane, new SendQueue(new EmbeddedChannel(recorder), () -> {}))
            .send(Frames.ping(), turn);
      }
    }
    List.copyOf(soon).forEach(Runnable::run);
    assertThat(written)
        .containsExactly(Turn.IN_ORDER, Turn.BESIDE_CROWDS, Turn.IN_ORDER, Turn.BESIDE_CROWDS);
  }

  @Test
  void aBeatGoesOutBeforeItsClientWouldPingThoughTicksAreLateAndTheSweepIsHeldUp() {
    Screen screen = screen();
    screen.join("s");
    screen.watchOnce(Messages.topic("s", "1"), 0);
    screen.queuedFirst = false;
    while (!screen.queuedFirst && loop.millis() < 10_000) {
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
    screen.queuedFirst = false;

    lane.feeds.acquire(Messages.topic("s", "2")).answered(new Outcome.Done<>(ByteString.EMPTY));

    assertThat(screen.queuedFirst).isTrue();
  }

  @Test
  void anArrivingCrowdGetsAQuarterOfTheUpdatesUntilItIsAllIn() {
    var behind = new Behind();
    List<Screen> earlier = Stream.generate(this::screen).limit(12).toList();
    List<Screen> crowd = Stream.generate(this::screen).limit(20).toList();
    earlier.forEach(behind::welcome);
    behind.setCrowdArriving(true);
    crowd.forEach(behind::welcome);
    crowd.forEach(screen -> behind.add(screen, Turn.UPDATE));
    earlier.forEach(screen -> behind.add(screen, Turn.UPDATE));

    assertThat(sweep(behind, 80)).filteredOn(crowd::contains).isEqualTo(crowd);
    behind.add(crowd.getLast(), Turn.IN_ORDER);
    assertThat(sweep(behind, 18)).as("a first state or a close").contains(crowd.getLast());
    behind.setCrowdArriving(false);
    assertThat(sweep(behind, 32)).containsAll(crowd).containsAll(earlier);
  }

  @Test
  void aCloseWaitsForFewWritesIfFewScreensCameBeforeTheCrowd() {
    var behind = new Behind();
    List<Screen> earlier = Stream.generate(this::screen).limit(4).toList();
    List<Screen> crowd = Stream.generate(this::screen).limit(20).toList();
    earlier.forEach(behind::welcome);
    behind.setCrowdArriving(true);
    crowd.forEach(behind::welcome);
    Stream.concat(crowd.stream(), earlier.stream())
        .forEach(screen -> behind.add(screen, Turn.UPDATE));

    assertThat(sweep(behind, 60)).filteredOn(crowd::contains).containsAll(crowd);
    behind.add(crowd.getLast(), Turn.IN_ORDER);
    assertThat(sweep(behind, 8)).contains(crowd.getLast());
    behind.setCrowdArriving(false);
    assertThat(sweep(behind, 24)).containsAll(crowd).containsAll(earlier);
  }

  /** Of a lot that changes all the time. */
  private static List<Screen> sweep(Behind behind, int writes) {
    List<Screen> written = new ArrayList<>();
    while (written.size() < writes) {
      written.add(behind.next());
      behind.add(written.getLast(), Turn.UPDATE);
    }
    return written;
  }

  @Test
  void theSweepGetsAnEighthOfTheTimeThatBidsTookAndAllThatArrivalsTook() {
    var millisecondEach =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public boolean isSharable() {
            return true;
          }

          @Override
          public void flush(ChannelHandlerContext context) {
            nanos += MILLISECOND;
          }
        };
    for (int n = 0; n < 40; n++) {
      new Screen(lane, new SendQueue(new EmbeddedChannel(millisecondEach), () -> {}))
          .send(Frames.ping(), Turn.IN_ORDER);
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
    return nanos - start;
  }

  @Test
  void aClientThatIsNeverWrittenDoesNotKeepTheWatchesThatItEnded() {
    Screen screen = screen();
    screen.watch(Messages.topic("s", "kept"), 0);
    for (int n = 0; n < 1_000; n++) {
      Topic topic = Messages.topic("s", "" + n);
      screen.watch(topic, 0);
      screen.unwatch(topic);
    }
    assertThat(screen.dueCount()).isBetween(1, 4);
  }
}
