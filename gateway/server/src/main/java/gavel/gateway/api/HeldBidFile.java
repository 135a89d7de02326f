package gavel.gateway.api;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.routing.Router;
import io.netty.handler.codec.http.FullHttpResponse;

/**
 * A file of bids, from when its last byte has come until it is routed. Closes wait for it at first.
 * If it takes longer its sale's ends move, so that the shard's other sales need not wait.
 */
final class HeldBidFile {
  private static final long HOLD_NANOS = Deadlines.GAP / 2 * 1_000_000;

  private final Router router;
  private final Loop loop;
  private final String sale;
  private Intake.Hold hold;
  private boolean waiting = true;

  HeldBidFile(Router router, Loop loop, String sale) {
    this.router = router;
    this.loop = loop;
    this.sale = sale;
    hold = router.intake().hold(sale);
    if (hold.isOver()) {
      router.turnedAway(sale);
    }
    loop.schedule(HOLD_NANOS, this::renew);
  }

  /** Runs the step that routes the file, which is dated from when it came. */
  void route(Runnable step) {
    if (hold.isOver()) {
      router.turnedAway(sale);
    }
    waiting = false;
    hold.resume(step);
  }

  void answered(FullHttpResponse response) {
    if (waiting && response.status().code() == 503) {
      router.turnedAway(sale);
    }
    waiting = false;
    hold.release();
  }

  private void renew() {
    if (waiting) {
      router.turnedAway(sale);
      hold.release();
      hold = router.intake().hold(sale);
      loop.schedule(HOLD_NANOS, this::renew);
    }
  }
}
