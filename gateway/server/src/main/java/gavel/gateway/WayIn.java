package gavel.gateway;

import gavel.gateway.admission.Client;
import gavel.gateway.api.Api;
import gavel.gateway.config.Balancer;
import gavel.gateway.wire.StreamSigns;
import gavel.ports.Loop;
import gavel.routing.Router;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a gateway tells owners that bidders can reach it. Lots close only while some gateway
 * does, and a bound port is no proof of that: a balancer may not send clients yet, or any longer.
 * Any thread may call it.
 */
final class WayIn {
  private static final Logger log = LoggerFactory.getLogger(WayIn.class);
  private static final long REVIEW_MILLIS = 100;
  private static final long EXAMINE_MILLIS = 250;

  /** A balancer may have dropped a gateway that was not ready for so many reviews in a row. */
  private static final int NOTICED_REVIEWS = 10;

  /**
   * A gateway serves in all of them. It joins again after it has been unready, or its balancer
   * down.
   */
  private enum Stage {
    UNREADY,
    JOINING,
    OPEN,
    DRAINING
  }

  private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.JOINING);
  private final List<Api.Lane> lanes = new CopyOnWriteArrayList<>();
  private final Balancer balancer;
  private final LostBidders lostBidders;

  /** Whether a request has come by the balancer since the last review. */
  private final AtomicBoolean asked = new AtomicBoolean();

  // The requests since the last review, which are noted only while the balancer is down.
  private final AtomicBoolean visited = new AtomicBoolean();
  private volatile boolean balancerIsDown;

  // Only the first lane uses these.
  private final BalancerChecks checks = new BalancerChecks();
  private long opensAt = Long.MAX_VALUE;
  private int failedReviews;
  private boolean biddersAreShutOut;
  private boolean wasOpen;
  private boolean wasChecked;
  private boolean warnedUnchecked;

  WayIn(Balancer balancer) {
    this.balancer = balancer;
    lostBidders = new LostBidders(balancer.draining().toMillis());
  }

  /** Call on the lane's loop, before its router has spoken. */
  void add(Api.Lane lane, StreamSigns signs) {
    lanes.add(lane);
    report(lane);
    if (balancer.joining().isZero()) {
      return;
    }
    Loop loop = lane.loop();
    signs.tell(
        new StreamSigns.Listener() {
          @Override
          public boolean follows(InetSocketAddress peer, boolean isStaff) {
            return cameByTheBalancer(peer, () -> !isStaff);
          }

          @Override
          public void heard(long ago) {
            lostBidders.heard(loop.millis() - ago);
          }

          @Override
          public void lost(Client network, long ago) {
            lostBidders.lost(network, loop.millis() - ago);
          }
        });
    loop.every(EXAMINE_MILLIS, signs::examine);
  }

  /** Call on a client's request, or on a sign-in on a stream. */
  void visitedFrom(InetSocketAddress peer, BooleanSupplier isBidder) {
    if (!asked.get() && cameByTheBalancer(peer, isBidder)) {
      asked.set(true);
    }
    if (balancerIsDown) {
      if (showsAWayIn(peer, isBidder)) {
        visited.set(true);
      }
    } else if (stage.get() == Stage.JOINING && showsAWayIn(peer, isBidder)) {
      move(Stage.JOINING, Stage.OPEN);
    }
  }

  /** With neither the balancer's address nor its checks, any client must do for a new gateway. */
  private boolean showsAWayIn(InetSocketAddress peer, BooleanSupplier isBidder) {
    return (balancer.networks().isEmpty() && balancer.checks() == null)
        || cameByTheBalancer(peer, isBidder);
  }

  /**
   * Staff go round a balancer that passes nobody, and their pages send requests with no token. So
   * if its address is not known, only the public counts, and of its requests only a bidder's.
   */
  private boolean cameByTheBalancer(InetSocketAddress peer, BooleanSupplier isPublic) {
    return balancer.networks().isEmpty() ? isPublic.getAsBoolean() : balancer.isAt(peer);
  }

  /** Call on a connection to the {@link CheckPort}. */
  void checkedFrom(InetSocketAddress peer) {
    if (mayBeBalancer(peer)) {
      Loop loop = lanes.getFirst().loop();
      loop.execute(
          () -> {
            wasChecked = true;
            checks.checked(loop.millis());
          });
    }
  }

  private boolean mayBeBalancer(InetSocketAddress peer) {
    return balancer.networks().isEmpty() || balancer.isAt(peer);
  }

  /** Call once the gateway listens. */
  void watch() {
    if (balancer.joining().isZero()) {
      move(Stage.JOINING, Stage.OPEN);
    } else {
      Api.Lane any = lanes.getFirst();
      any.loop().execute(() -> any.loop().every(REVIEW_MILLIS, () -> review(any)));
    }
  }

  void drain() {
    stage.set(Stage.DRAINING);
    reportOnEveryLane();
  }

  boolean isDraining() {
    return stage.get() == Stage.DRAINING;
  }

  /** With no client it opens once a live balancer has had time, so that unvisited lots close. */
  private void review(Api.Lane lane) {
    long now = lane.loop().millis();
    Router router = lane.router();
    reviewBalancer(now);
    reviewBidders(now);
    if (balancerIsDown || biddersAreShutOut) {
      shut();
    } else if (router.reachesItsCell() && !router.leases().areMostLost()) {
      failedReviews = 0;
      move(Stage.UNREADY, Stage.JOINING);
      Duration wait = wasOpen ? balancer.draining() : balancer.joining();
      opensAt = Math.min(opensAt, now + wait.toMillis());
    } else if (++failedReviews >= NOTICED_REVIEWS) {
      shut();
    }
    if (now >= opensAt && (wasChecked || balancer.checks() == null)) {
      move(Stage.JOINING, Stage.OPEN);
    } else if (now >= opensAt && !warnedUnchecked) {
      warnedUnchecked = true;
      log.warn("No balancer has checked the --checks port, so only a client shows a way in here");
    }
    wasOpen |= stage.get() == Stage.OPEN;
  }

  private void reviewBalancer(long now) {
    if (visited.getAndSet(false) && checks.haveStopped(now)) {
      checks.visited(now);
    }
    if (checks.haveStopped(now) && !balancerIsDown) {
      log.warn("The balancer's checks have stopped. No lot closes unless another gateway has them");
    }
    balancerIsDown = checks.haveStopped(now);
  }

  private void reviewBidders(long now) {
    if (asked.getAndSet(false)) {
      lostBidders.heard(now);
    }
    boolean wereShutOut = biddersAreShutOut;
    biddersAreShutOut = lostBidders.areShutOut(now);
    if (biddersAreShutOut && !wereShutOut) {
      log.warn("Every client was lost at once. No lot closes unless another gateway has clients");
    }
  }

  private void shut() {
    opensAt = Long.MAX_VALUE;
    move(Stage.JOINING, Stage.UNREADY);
    move(Stage.OPEN, Stage.UNREADY);
  }

  private void move(Stage from, Stage to) {
    if (stage.compareAndSet(from, to)) {
      reportOnEveryLane();
    }
  }

  private void reportOnEveryLane() {
    lanes.forEach(lane -> lane.loop().execute(() -> report(lane)));
  }

  private void report(Api.Lane lane) {
    lane.router().setWayIn(stage.get() == Stage.OPEN);
  }
}
