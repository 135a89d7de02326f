package gavel.routing;

import gavel.ports.Link;
import gavel.ports.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lane's short commands for one shard within the credit that its owner has granted. The
 * rest wait here, where they take turns, and where a refusal costs the owner nothing.
 */
final class Window {
  /** Where a call is. */
  enum Place {
    OUTSIDE,
    WAITING,
    SENT
  }

  private final WaitingCalls waiting = new WaitingCalls();
  private int sent;

  // A grant holds only for the link and the owner that it came from.
  private int credit;
  private @Nullable Link grantedOn;
  private long grantedUnder;

  void grant(Link link, long fencingToken, int commands) {
    grantedOn = link;
    grantedUnder = fencingToken;
    credit = commands;
  }

  boolean hasRoomFor(Call call) {
    return waiting.hasRoomFor(call);
  }

  /** Returns whether the call may be sent now. If not, {@link #next} yields it in its turn. */
  boolean enter(Call call, Link owner, long fencingToken) {
    if (waiting.isEmpty() && hasCredit(owner, fencingToken)) {
      markSent(call);
      return true;
    }
    call.place = Place.WAITING;
    waiting.add(call);
    return false;
  }

  /** A waiting call that may now be sent. */
  @Nullable Call next(Link owner, long fencingToken) {
    if (waiting.isEmpty() || !hasCredit(owner, fencingToken)) {
      return null;
    }
    Call call = waiting.next();
    markSent(call);
    return call;
  }

  void leave(Call call) {
    switch (call.place) {
      case SENT -> sent--;
      case WAITING -> waiting.remove(call);
      case OUTSIDE -> {}
    }
    call.place = Place.OUTSIDE;
  }

  private void markSent(Call call) {
    call.place = Place.SENT;
    sent++;
  }

  private boolean hasCredit(Link owner, long fencingToken) {
    boolean granted = owner.equals(grantedOn) && fencingToken == grantedUnder;
    return sent < (granted ? credit : StateMachine.FIRST_CREDIT);
  }
}
