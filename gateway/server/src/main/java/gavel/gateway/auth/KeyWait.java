package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.auction.Actor;
import gavel.routing.Intake;
import gavel.routing.Router;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lane's bids in time while their tokens cannot be judged. Anyone can forge such a bid, so
 * by itself it delays its sale's closes. It moves an end only for what no forger can bring about: a
 * provider's new key, or a true signature while the clock is in doubt.
 */
public final class KeyWait {
  private static final String CODE = "keys_unavailable";
  private static final long PAUSE_NANOS = 100_000_000;

  /** Anyone can invent sales, at any rate. The first lookup of a true one brings its lease. */
  private static final int MAX_UNLEASED_HOLDS = 64;

  private record Refusal(String sale, Object cause) {}

  private record Fetch(String sale, ProviderVerifier provider, long number) {
    boolean isUnderWay() {
      return number != 0 && provider.fetchUnderWay() == number;
    }
  }

  private final Loop loop;
  private final Router router;
  private final Tokens tokens;
  private final KeyWaitRoom room;

  /** Those of the last pause. Each has one hold, however many bids it stands for. */
  private final Set<Refusal> refusals = new HashSet<>();

  /** Those for which closes wait, though the bids that needed them have been answered. */
  private final Set<Fetch> awaitedFetches = new HashSet<>();

  private int unleasedHolds;

  public KeyWait(Loop loop, Router router, Tokens tokens, KeyWaitRoom room) {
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
  public boolean outlast(
      String sale, String token, Object sender, int bytes, Runnable verify, Runnable place) {
    String house = houseNamedBy(token);
    if (!room.take(house, sender, bytes)) {
      return false;
    }
    var wait = new Wait(sale, token);
    await(
        () -> wait.hold.isOver() || canJudge(verify),
        () -> {
          room.giveBack(house, sender, bytes);
          if (wait.hold.isOver()) {
            wait.hold.resumeAndKeep(place);
            wait.protectRetry();
          } else {
            wait.hold.resume(place);
          }
        });
    return true;
  }

  /** Or "", for Gavel's own tokens. */
  private String houseNamedBy(String token) {
    ProviderVerifier provider = tokens.providerNamedBy(token);
    return provider == null ? "" : provider.house();
  }

  /**
   * Protects the retry of a bid that was refused unchecked, as forgers can have any bid be. Closes
   * wait as if it had been kept.
   */
  public void turnedAway(String sale, String token) {
    String house = tokens.houseAwaitingClock(token);
    Object cause = house != null ? house : tokens.providerNamedBy(token);
    if (cause == null) {
      return;
    }
    var refusal = new Refusal(sale, cause);
    int unleased = router.holdsLease(sale) ? 0 : 1;
    if (unleasedHolds + unleased > MAX_UNLEASED_HOLDS || !refusals.add(refusal)) {
      return;
    }
    unleasedHolds += unleased;
    loop.schedule(PAUSE_NANOS, () -> refusals.remove(refusal));
    var wait = new Wait(sale, token);
    await(
        () -> wait.hold.isOver() || wait.houseOwedTime() != null,
        () -> {
          unleasedHolds -= unleased;
          wait.protectRetry();
        });
  }

  /** One bid's hold on its sale's closes, which may outlast its answer. */
  private final class Wait {
    final Intake.Hold hold;

    private final String sale;
    private final @Nullable String houseAwaitingClock;
    private final @Nullable ProviderVerifier provider;
    private final BooleanSupplier hasNewKey;

    Wait(String sale, String token) {
      this.sale = sale;
      houseAwaitingClock = tokens.houseAwaitingClock(token);
      provider = tokens.providerNamedBy(token);
      hasNewKey = provider == null ? () -> false : provider.seekNewKey();
      hold = router.holdUnverified(sale);
      // After a fetch there must still be time to ask whose the sale is.
      hold.prolong(2 * Deadlines.CALL + (provider == null ? 0 : provider.timeoutMillis()));
    }

    @Nullable String houseOwedTime() {
      return provider != null && hasNewKey.getAsBoolean() ? provider.house() : houseAwaitingClock;
    }

    /** Call once the bid has been answered. Closes wait on for a fetch that is under way. */
    void protectRetry() {
      if (provider != null && houseAwaitingClock == null && hold.isInForce()) {
        var fetch = new Fetch(sale, provider, provider.fetchUnderWay());
        // An older bid's hold stands for this one.
        if (fetch.isUnderWay() && houseOwedTime() == null && awaitedFetches.add(fetch)) {
          await(
              () -> !fetch.isUnderWay() || !hold.isInForce(),
              () -> {
                awaitedFetches.remove(fetch);
                end();
              });
          return;
        }
      }
      end();
    }

    private void end() {
      String house = hold.isInForce() ? houseOwedTime() : null;
      if (house == null) {
        hold.release();
        return;
      }
      hold.turnAway();
      var viewer = Actor.newBuilder().setHouse(house).setRole(Actor.Role.VIEWER);
      OwnSale.keepOpen(loop, router, sale, viewer.build(), hold);
    }
  }

  private void await(BooleanSupplier isDone, Runnable then) {
    loop.schedule(
        PAUSE_NANOS,
        () -> {
          if (isDone.getAsBoolean()) {
            then.run();
          } else {
            await(isDone, then);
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
