package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.routing.Intake;

/**
 * Keeps a bid, with its date, while the keys that can check its token are fetched. Refusing it
 * could give no time back, since then a forged token would extend lots.
 */
public final class KeyWait {
  private static final String CODE = "keys_unavailable";
  private static final long PAUSE_NANOS = 100_000_000;

  private KeyWait() {}

  public static Problem problem(String detail) {
    return new Problem(503, CODE, detail);
  }

  public static boolean helps(Problem problem) {
    return problem.code().equals(CODE);
  }

  /**
   * Runs {@code place} once, when the token can be judged or the wait is over.
   *
   * @param verify checks the token, and may throw a {@link Problem}
   */
  public static void outlast(Loop loop, Intake.Hold hold, Runnable verify, Runnable place) {
    loop.schedule(
        PAUSE_NANOS,
        () -> {
          if (!hold.isOver() && lacksKeys(verify)) {
            outlast(loop, hold, verify, place);
          } else {
            hold.resume(place);
          }
        });
  }

  private static boolean lacksKeys(Runnable verify) {
    try {
      verify.run();
      return false;
    } catch (Problem problem) {
      return helps(problem);
    }
  }
}
