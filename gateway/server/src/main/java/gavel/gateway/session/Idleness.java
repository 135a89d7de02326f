package gavel.gateway.session;

import gavel.gateway.fanout.Frames;
import gavel.gateway.fanout.Priority;
import gavel.gateway.fanout.QueuedOutlet;

/** Finds a stream that takes no output, or that watches nothing and says nothing. */
public final class Idleness {
  static final int CHECKS_A_TIMEOUT = 12;

  /** What a check has found. A stream that does not read cannot be sent a close frame. */
  public enum Verdict {
    IN_USE,
    UNUSED,
    NOT_READING
  }

  private int silentChecks;
  private int blockedChecks;
  private int writesAtCheck = -1;

  public void heard() {
    silentChecks = 0;
  }

  public void unblocked() {
    blockedChecks = 0;
  }

  /** Unless the stream is closing, this also checks its token, and pings it if it is quiet. */
  public Verdict check(Session session, QueuedOutlet outlet, boolean closing) {
    if (session.screen.isJoined() && !closing) {
      session.checkToken();
    }
    boolean isQuiet = outlet.writes() == writesAtCheck;
    writesAtCheck = outlet.writes();
    blockedChecks = outlet.isBlocked() ? blockedChecks + 1 : 0;
    if (blockedChecks > CHECKS_A_TIMEOUT) {
      return Verdict.NOT_READING;
    }
    if (++silentChecks > CHECKS_A_TIMEOUT && session.screen.watches.size() == 0) {
      return Verdict.UNUSED;
    }
    if (isQuiet && !closing) {
      // Keeps proxies from dropping a quiet stream, and lets TCP find a peer that has gone.
      session.screen.send(Frames.ping(), Priority.IN_ORDER);
    }
    return Verdict.IN_USE;
  }
}
