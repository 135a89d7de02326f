package gavel.gateway.fanout;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Pressure;
import gavel.gateway.metrics.FanoutMetrics;
import gavel.ports.Loop;
import gavel.protocol.auction.LotView;
import gavel.protocol.wire.Topic;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * Who on one lane watches what, and when each is written. It knows no sockets, tokens or bids:
 * states come from an {@link Upstream}, and frames go to {@link Outlet}s. Used only on its loop.
 */
public final class Fanout {
  /** A client that can be sent away when memory runs out. */
  public interface Evictable {
    int watches();

    boolean isSignedIn();

    /** Must end its screen. */
    void refuseMemory();
  }

  static final long TICK_MILLIS = 50;

  /** Until it is measured, a lane is taken to write 50,000 times a second. */
  private static final int USUAL_SPEED = 10_000;

  public final Calm calm = new Calm(this);
  public final Drill drill = new Drill(this);

  final Loop loop;
  final Upstream upstream;
  final Pressure input;
  final WriteBuffer buffer;
  final ClientMemory memory;
  final int mostWatches;
  final FanoutMetrics metrics;
  final Sweeper sweeper;
  final Suspends suspends;
  final Pongs pongs;
  final FarClocks farClocks;
  final Feeds feeds = new Feeds(this);
  final Seats seats = new Seats();
  final Beats beats = new Beats();
  final Outages outages = new Outages();

  /** The lots that the write in hand has found to be as its client holds them. */
  final UnchangedLots unchanged = new UnchangedLots();

  /** Those of which it has only a moved clock to tell. */
  final MovedClocks movedClocks = new MovedClocks();

  BiConsumer<Topic, LotView> onNewLeader = (_, _) -> {};

  /**
   * @param mostWatches that one client may be shown at once
   */
  public Fanout(
      Loop loop,
      Upstream upstream,
      WriteBuffer buffer,
      Pressure input,
      LaneBalance.Lane balance,
      ClientMemory memory,
      int mostWatches,
      FanoutMetrics metrics) {
    this.loop = loop;
    this.upstream = upstream;
    this.input = input;
    this.buffer = buffer;
    this.memory = memory;
    this.mostWatches = mostWatches;
    this.metrics = metrics;
    sweeper = new Sweeper(loop, input, balance, buffer, metrics);
    suspends = new Suspends(loop, upstream::serverTimeHeardAt);
    pongs = new Pongs(upstream, suspends);
    farClocks = new FarClocks(this);
    loop.every(TICK_MILLIS, this::tick);
    loop.steadily(TICK_MILLIS, beats::tick);
  }

  /** Takes a new client. With {@code Watch::new} it is shown the public states and nothing else. */
  public Screen open(Outlet outlet, BiFunction<Screen, Feed, Watch> newWatch) {
    var screen = new Screen(this, outlet, newWatch);
    sweeper.welcome(screen);
    return screen;
  }

  /** Sets what hears of each state that names another leader than its topic's last. */
  public void onNewLeader(BiConsumer<Topic, LotView> listener) {
    onNewLeader = listener;
  }

  /** How many watchers of one lot this lane kept up to date in its last storm. For any thread. */
  public int capacity() {
    return sweeper.laps.watchersInGoodTime();
  }

  /** Whether a crowd is waiting for its prices. */
  public boolean isBehind() {
    return sweeper.isBehind();
  }

  /** How many it could if it had nothing else to do. For any thread. */
  public int offer() {
    int measured = sweeper.rate.median();
    return measured == 0 ? USUAL_SPEED : measured;
  }

  /**
   * Sends the largest watchers away while memory is overdrawn. Call it often: a watch is let in
   * before its lot's state comes, and that can be many times its size. Strangers who watch much
   * less wait for the next call, since other lanes may have larger ones.
   */
  public void evictIfOverdrawn(Collection<? extends Evictable> clients) {
    if (!memory.isOverdrawn(false)) {
      return;
    }
    feeds.dropAllUnused();
    List<? extends Evictable> overdrawn =
        clients.stream()
            .filter(client -> client.watches() > 0 && memory.isOverdrawn(client.isSignedIn()))
            .sorted(
                Comparator.comparing(Evictable::isSignedIn).thenComparingInt(it -> -it.watches()))
            .toList();
    int most = 0;
    for (Evictable client : overdrawn) {
      boolean isSpared = most > 0 && (client.isSignedIn() || client.watches() <= most / 2);
      if (isSpared || !memory.isOverdrawn(false)) {
        return;
      }
      most = Math.max(most, client.watches());
      client.refuseMemory();
      feeds.dropAllUnused();
    }
  }

  private void tick() {
    suspends.look();
    feeds.dropUnused();
    farClocks.tick();
  }
}
