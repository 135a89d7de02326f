package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.routing.Router;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bid, with its date, while the keys that can check its token are fetched. Refusing it
 * could give no time back, since then a forged token would extend lots.
 */
public record KeyWait(Loop loop, Router router, Tokens tokens, KeyWaitRoom room) {
  private static final String CODE = "keys_unavailable";
  private static final long PAUSE_NANOS = 100_000_000;

  public static Problem problem(String detail) {
    return new Problem(503, CODE, detail);
  }

  public static boolean helps(Problem problem) {
    return problem.code().equals(CODE);
  }

  /**
   * Runs {@code place} once, when the token can be judged or the wait is over. The sale's ends wait
   * too, unless this sender has lately made some wait in vain.
   *
   * @param verify checks the token, and may throw a {@link Problem}
   */
  public void outlast(String sale, Object sender, Runnable verify, Runnable place) {
    // No sender can bring that about.
    boolean awaitsClock = tokens.isClockInDoubt();
    Intake.Hold hold = router.holdUnverified(sale);
    if (!awaitsClock && room.hasLatelyFailed(sender, loop.millis())) {
      hold.release();
    }
    await(
        hold,
        verify,
        () -> {
          if (!awaitsClock && problemOf(verify) != null) {
            room.failed(sender, loop.millis());
          }
          place.run();
        });
  }

  private void await(Intake.Hold hold, Runnable verify, Runnable place) {
    loop.schedule(
        PAUSE_NANOS,
        () -> {
          Problem problem = problemOf(verify);
          if (!hold.isOver() && problem != null && helps(problem)) {
            await(hold, verify, place);
          } else {
            hold.resume(place);
          }
        });
  }

  private static @Nullable Problem problemOf(Runnable verify) {
    try {
      verify.run();
      return null;
    } catch (Problem problem) {
      return problem;
    }
  }
}
