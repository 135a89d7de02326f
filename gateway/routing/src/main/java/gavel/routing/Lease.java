package gavel.routing;

import gavel.protocol.wire.Beat;

/** The newest word of a shard's owners on whether its ends wait for this lane. */
final class Lease {
  private Beat.Lease state = Beat.Lease.PENDING;
  private long token;
  private long clock = Long.MIN_VALUE;

  /** Takes what a beat says, unless a later one has come. The first on a new link says nothing. */
  void heard(Beat.Owned owned, long beatClock) {
    if (owned.getToken() > token || (owned.getToken() == token && beatClock >= clock)) {
      token = owned.getToken();
      clock = beatClock;
      state = owned.getLease() == Beat.Lease.PENDING ? state : owned.getLease();
    }
  }

  boolean isHeld() {
    return state == Beat.Lease.HELD;
  }

  boolean isLost() {
    return state == Beat.Lease.LOST;
  }
}
