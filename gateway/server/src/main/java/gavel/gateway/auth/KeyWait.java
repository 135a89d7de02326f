package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.ports.SharedBytes;
import gavel.protocol.auction.Actor;
import gavel.routing.Intake;
import gavel.routing.Router;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Keeps a lane's bids in time while the keys that can check their tokens are fetched. Anyone can
 * forge such a bid, so by itself it delays its sale's closes, and moves no end.
 */
public final class KeyWait {
  private static final String CODE = "keys_unavailable";
  private static final long PAUSE_NANOS = 100_000_000;

  /** Anyone can invent sales, at any rate. The first lookup of a true one brings its lease. */
  private static final int MAX_UNLEASED_HOLDS = 64;

  private record Refusal(String sale, ProviderVerifier provider) {}

  private final Loop loop;
  private final Router router;
  private final Tokens tokens;
  private final SharedBytes room;

  /** Those of the last pause. Each has one hold, however many bids it stands for. */
  private final Set<Refusal> refusals = new HashSet<>();

  private int unleasedHolds;

  public KeyWait(Loop loop, Router router, Tokens tokens, SharedBytes room) {
    this.loop = loop;
    this.router = router;
    this.tokens = tokens;
    this.room = room;
  }

  public static Problem problem(String detail) {
    return new Problem(503, CODE, detail);
  }

  public static boolean helps(Problem problem) {
    return problem.code().equals(CODE);
  }

  /**
   * Runs {@code place} once, when the token can be judged or the wait is over. The sale's closes
   * wait too.
   *
   * @param verify checks the token, and may throw a {@link Problem}
   * @return false if there is no room for the bid, which must then be {@link #turnedAway}
   */
  public boolean outlast(String sale, Object sender, int bytes, Runnable verify, Runnable place) {
    if (!room.take(sender, bytes)) {
      return false;
    }
    Intake.Hold hold = router.holdUnverified(sale);
    await(
        hold,
        () -> canJudge(verify),
        () -> {
          room.giveBack(sender, bytes);
          hold.resume(place);
        });
    return true;
  }

  /**
   * Protects the retry of a bid that was refused unchecked, as forgers can have any bid be. Closes
   * wait as if it had been kept. Ends move only if its provider then turns out to have a new key,
   * which no forger can bring about.
   */
  public void turnedAway(String sale, String token) {
    ProviderVerifier provider = tokens.providerNamedBy(token);
    if (provider == null) {
      return;
    }
    var refusal = new Refusal(sale, provider);
    int unleased = router.holdsLease(sale) ? 0 : 1;
    if (unleasedHolds + unleased > MAX_UNLEASED_HOLDS || !refusals.add(refusal)) {
      return;
    }
    unleasedHolds += unleased;
    loop.schedule(PAUSE_NANOS, () -> refusals.remove(refusal));
    Intake.Hold hold = router.holdUnverified(sale);
    BooleanSupplier hasNewKey = provider.seekNewKey();
    await(
        hold,
        hasNewKey,
        () -> {
          unleasedHolds -= unleased;
          if (hasNewKey.getAsBoolean()) {
            hold.turnAway();
            var house = Actor.newBuilder().setHouse(provider.house()).setRole(Actor.Role.VIEWER);
            OwnSale.keepOpen(loop, router, sale, house.build(), hold);
          } else {
            hold.release();
          }
        });
  }

  private void await(Intake.Hold hold, BooleanSupplier isDone, Runnable then) {
    loop.schedule(
        PAUSE_NANOS,
        () -> {
          if (hold.isOver() || isDone.getAsBoolean()) {
            then.run();
          } else {
            await(hold, isDone, then);
          }
        });
  }

  private static boolean canJudge(Runnable verify) {
    try {
      verify.run();
      return true;
    } catch (Problem problem) {
      return !helps(problem);
    }
  }
}
