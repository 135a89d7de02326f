package gavel.gateway.api;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.OwnSale;
import gavel.routing.Intake;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Protects a bid, or staff's dated command, that waits in a gateway for as long as some work of a
 * clerk's takes. The sale's own clerks could pause it, so their work may keep it open. Another
 * house's holds nothing.
 */
final class StaffHold {
  private static final long RETRY_NANOS = 250_000_000;
  private static final Set<String> PASSING = Set.of("overloaded", "no_quorum", "outcome_unknown");

  private StaffHold() {}

  static Intake.Hold begin(Api.Lane lane, String sale, Caller clerk) {
    Intake.Hold hold = lane.router().intake().hold(sale);
    checkHouse(lane, sale, clerk, hold);
    return hold;
  }

  /**
   * For a pipelined bid. While the clock is in doubt any is held, since no sender can bring that
   * about.
   *
   * @param clerk gives the clerk that it waits for, or null if no token shows one
   */
  static Intake.@Nullable Hold behind(
      Api.Lane lane, String sale, Supplier<@Nullable Caller> clerk) {
    if (!lane.tokens().isClockInDoubt() && clerk.get() == null) {
      return null;
    }
    Intake.Hold hold = lane.router().intake().hold(sale);
    findClerk(lane, sale, clerk, hold);
    return hold;
  }

  private static void findClerk(
      Api.Lane lane, String sale, Supplier<@Nullable Caller> clerk, Intake.Hold hold) {
    boolean inDoubt = lane.tokens().isClockInDoubt();
    Caller found = clerk.get();
    if (found != null) {
      lane.router().visit(sale);
      checkHouse(lane, sale, found, hold);
    } else if (inDoubt && hold.isWaiting()) {
      lane.loop().schedule(RETRY_NANOS, () -> findClerk(lane, sale, clerk, hold));
    }
  }

  /** Whether this answer leaves the bid to a retry, which may soon succeed. */
  static boolean earnsTime(FullHttpResponse answer) {
    return answer instanceof ProblemResponse refusal && PASSING.contains(refusal.problem().code());
  }

  private static void checkHouse(Api.Lane lane, String sale, Caller clerk, Intake.Hold hold) {
    OwnSale.keepOpen(lane.loop(), lane.router(), sale, clerk.actor().build(), hold);
  }
}
