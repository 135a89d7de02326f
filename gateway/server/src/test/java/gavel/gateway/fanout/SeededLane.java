package gavel.gateway.fanout;

import com.google.protobuf.ByteString;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Pressure;
import gavel.gateway.metrics.FanoutMetrics;
import gavel.ports.Loop;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.routing.Watcher;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A lane's loop, and the owner of the lots that it watches, on a simulated clock. */
final class SeededLane implements Loop, Upstream, Pressure {
  static final String SALE = "s";
  static final int LOTS = 12;
  static final long ENDS_AT = 3_600_000;
  static final long MILLISECOND = 1_000_000;

  private record Task(long at, long serial, Runnable run) {}

  final Random random;
  final Map<Topic, Watcher> watchers = new LinkedHashMap<>();

  /** Each lot's newest version. Its price is a hundred times that. */
  final long[] versions = new long[LOTS];

  BooleanSupplier crowdArrives = () -> millis() % 3_000 < 1_000;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::serial));
  private long nanos;
  private long serials;
  private boolean reachable = true;

  SeededLane(long seed) {
    random = new Random(seed);
    Arrays.fill(versions, 1);
  }

  Fanout fanout(FakeSockets sockets, ClientMemory memory) {
    var metrics = new FanoutMetrics(new PrometheusRegistry());
    return new Fanout(this, this, sockets, this, new LaneBalance(1).of(0), memory, LOTS, metrics);
  }

  static Topic topic(int lot) {
    return Topics.of(SALE, "" + lot);
  }

  /** Runs for so long, and calls back after each millisecond. */
  void run(int millis, Runnable each) {
    for (int i = 0; i < millis; i++) {
      long end = nanos + MILLISECOND;
      while (tasks.element().at() <= end) {
        Task next = tasks.remove();
        nanos = Math.max(nanos, next.at());
        next.run().run();
      }
      nanos = Math.max(nanos, end);
      each.run();
    }
  }

  void spend(long workNanos) {
    nanos += workNanos;
  }

  int waitingTasks() {
    return tasks.size();
  }

  /** Changes a lot. Its states reach the lane late, out of order and sometimes twice. */
  void bid(int lot) {
    versions[lot]++;
    ByteString state = state(lot);
    for (int copies = 1 + random.nextInt(2); copies > 0; copies--) {
      later(() -> deliver(lot, state));
    }
  }

  void bidAtOnce(int lot) {
    versions[lot]++;
    deliver(lot, state(lot));
  }

  void setReachable(boolean now) {
    reachable = now;
    for (int lot = 0; lot < LOTS; lot++) {
      deliver(lot, state(lot));
    }
    watchers.values().forEach(now ? Watcher::fresh : Watcher::stale);
  }

  private void deliver(int lot, ByteString state) {
    Watcher watcher = watchers.get(topic(lot));
    if (watcher != null && reachable) {
      watcher.updated(state);
    }
  }

  /** Every so often more changes than an update can carry. */
  private ByteString state(int lot) {
    return LotView.newBuilder()
        .setSale(SALE)
        .setLot("" + lot)
        .setStatus(LotStatus.OPEN)
        .setTitle("title " + versions[lot] / 40)
        .setEndsAt(ENDS_AT)
        .setVersion(versions[lot])
        .setPrice(100 * versions[lot])
        .build()
        .toByteString();
  }

  private void later(Runnable task) {
    schedule(random.nextLong(30 * MILLISECOND), task);
  }

  @Override
  public void watch(Topic topic, Watcher watcher) {
    watchers.put(topic, watcher);
    if (!reachable) {
      watcher.stale();
    }
  }

  @Override
  public void unwatch(Topic topic) {
    watchers.remove(topic);
  }

  @Override
  public void confirmWatch(Topic topic, Consumer<Outcome<ByteString>> done) {
    ByteString state = state(Integer.parseInt(topic.getLot()));
    later(
        () ->
            done.accept(
                reachable ? new Outcome.Done<>(state) : new Outcome.Failed<>(Failure.NO_QUORUM)));
  }

  @Override
  public long serverTime() {
    return wallMillis();
  }

  @Override
  public long serverTime(String sale) {
    return wallMillis();
  }

  @Override
  public long serverTimeHeardAt() {
    return millis();
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return millis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nanos + delayNanos, serials++, task));
  }

  @Override
  public long lowerRanksNanos() {
    return 0;
  }

  @Override
  public boolean isCrowdArriving() {
    return crowdArrives.getAsBoolean();
  }
}
