package gavel.gateway;

import gavel.gateway.api.Api;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Whether a gateway tells owners that bidders can reach it. Lots close only while some gateway
 * does, and a bound port is no proof of that: a balancer may not send clients yet, or any longer.
 * Any thread may call it.
 */
final class WayIn {
  private static final long REVIEW_NANOS = 100_000_000;

  /** In order. A gateway serves in all of them, and never goes back. */
  private enum Stage {
    JOINING,
    OPEN,
    DRAINING
  }

  private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.JOINING);
  private final List<Api.Lane> lanes = new CopyOnWriteArrayList<>();

  /** Call on the lane's loop, before its router has spoken. */
  void add(Api.Lane lane) {
    lanes.add(lane);
    report(lane);
  }

  /** Counts the gateway from now on, unless it is stopping. */
  void open() {
    if (stage.get() == Stage.JOINING && stage.compareAndSet(Stage.JOINING, Stage.OPEN)) {
      reportOnEveryLane();
    }
  }

  /** Opens this long after the gateway is first ready, so that lots which nobody visits close. */
  void openAfter(Duration joining) {
    if (joining.isZero()) {
      open();
    } else {
      Api.Lane any = lanes.getFirst();
      any.loop().execute(() -> review(any, joining.toMillis(), Long.MAX_VALUE));
    }
  }

  void drain() {
    stage.set(Stage.DRAINING);
    reportOnEveryLane();
  }

  boolean isDraining() {
    return stage.get() == Stage.DRAINING;
  }

  private void review(Api.Lane lane, long joiningMillis, long dueAt) {
    long now = lane.loop().millis();
    long due = lane.router().reachesItsCell() ? Math.min(dueAt, now + joiningMillis) : dueAt;
    if (now >= due) {
      open();
    } else if (stage.get() == Stage.JOINING) {
      lane.loop().schedule(REVIEW_NANOS, () -> review(lane, joiningMillis, due));
    }
  }

  private void reportOnEveryLane() {
    lanes.forEach(lane -> lane.loop().execute(() -> report(lane)));
  }

  private void report(Api.Lane lane) {
    lane.router().setWayIn(stage.get() == Stage.OPEN);
  }
}
