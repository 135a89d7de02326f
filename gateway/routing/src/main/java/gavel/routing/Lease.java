package gavel.routing;

import gavel.ports.Deadlines;
import gavel.protocol.wire.GatewayHeartbeat;

/**
 * Whether a shard's ends wait for this lane. That is its owners' newest word, unless the lease may
 * have expired where no word could tell the lane so.
 */
final class Lease {
  private enum State {
    PENDING,
    HELD,
    /**
     * It was held, long enough ago to have expired, and the owner does not say that it still is.
     */
    DOUBTED,
    LOST
  }

  private State state = State.PENDING;
  private long fencingToken;
  private long clock = Long.MIN_VALUE;
  private long heldAt;
  private long echoed;

  /**
   * Takes what a heartbeat says, unless a later one has come. An owner says "pending" on a new link
   * until it has heard whose that is, whatever has become of the lease.
   *
   * @param echoed when the lane sent the last watermark that the owner is known to have read
   * @param unheard whether the owner is slow to hear this lane
   */
  void heard(
      GatewayHeartbeat.Owned owned, long heartbeatClock, long echoed, boolean unheard, long now) {
    if (owned.getFencingToken() < fencingToken
        || (owned.getFencingToken() == fencingToken && heartbeatClock < clock)) {
      return;
    }
    fencingToken = owned.getFencingToken();
    clock = heartbeatClock;
    if (owned.getLease() == GatewayHeartbeat.Lease.HELD) {
      state = State.HELD;
      heldAt = now;
      this.echoed = echoed;
    } else if (owned.getLease() == GatewayHeartbeat.Lease.LOST) {
      state = State.LOST;
    } else if (state == State.DOUBTED || (isHeld() && now - heldAt >= Deadlines.SILENCE)) {
      state = unheard ? State.LOST : State.DOUBTED;
    }
  }

  /** Takes it for lost, until an owner says that it is held. */
  void giveUp() {
    state = State.LOST;
  }

  /** For a guest that has left. What it was told may be long out of date by its next visit. */
  void forget() {
    state = State.PENDING;
  }

  boolean isHeld() {
    return state == State.HELD;
  }

  /** Whether its owner said so after reading a watermark that was sent after this time. */
  boolean isHeldKnowing(long time) {
    return isHeld() && echoed > time;
  }

  boolean isLost() {
    return state == State.LOST;
  }
}
