package gavel.gateway.session;

import gavel.gateway.auth.Caller;
import gavel.gateway.json.Problem;
import org.jspecify.annotations.Nullable;

/**
 * The token under which a stream is signed in. It is verified again while it is in use, since its
 * key may be withdrawn, or it may be revoked, long before it expires.
 */
final class CheckedToken {
  private static final long TRUSTED_MILLIS = 1_000;

  final Caller caller;
  final String text;

  private final Sessions lane;
  private long verifiedAt;

  /** Throws the problem if the token is not good. */
  CheckedToken(Sessions lane, String text) {
    this.lane = lane;
    this.text = text;
    caller = lane.tokens.verify(text);
    verifiedAt = now();
  }

  boolean isRevoked() {
    return lane.tokens.revocations().cover(caller);
  }

  /** Whether it seems to have lapsed, but by a clock that has just jumped. */
  boolean isInDoubt() {
    return lane.tokens.isClockInDoubt() && !isRevoked() && lapse() != null;
  }

  /** Why the token cannot be used now, if it cannot. */
  @Nullable Problem lapse() {
    long now = now();
    if (now >= caller.expiresAt()) {
      return Caller.expired();
    }
    if (Math.abs(now - verifiedAt) >= TRUSTED_MILLIS || isRevoked()) {
      try {
        lane.tokens.verify(text);
      } catch (Problem refused) {
        return refused;
      }
      verifiedAt = now;
    }
    return null;
  }

  private long now() {
    return lane.loop.wallMillis() + lane.tokens.clockCorrection();
  }
}
