package gavel.gateway;

import gavel.gateway.auth.Tokens;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Router;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has tokens dated and checked by most machines' time while this one's clock is wrong. A jump of
 * that clock may have mended it, spoilt it or followed a suspend, so the time is then in doubt
 * until the ledger nodes have been heard again. So it is at the start, if any of them disagrees.
 */
public final class TokenClock {
  private static final Logger LOG = LoggerFactory.getLogger(TokenClock.class);
  private static final long REVIEW_MILLIS = 50;

  /** No smaller error is ever corrected. */
  private static final long JUMP_MILLIS = Deadlines.RELINK;

  /** Twice as long as a new correction takes, and shorter than a bid can wait. */
  private static final long DOUBT_MILLIS = Deadlines.SILENCE;

  private final Loop loop;
  private final Tokens tokens;
  private final Router router;
  private final Loop routing;

  /** Whether the tokens have been given the first correction. */
  private volatile boolean isMeasured;

  /** How far the wall clock was ahead of the loop's at the last review. */
  private volatile long wallAhead;

  /** The total of the jumps that the correction may not allow for yet. */
  private final AtomicLong jumped = new AtomicLong();

  /** For how much longer ledger nodes must be heard. */
  private long doubtMillis;

  private TokenClock(Loop loop, Tokens tokens, Router router, Loop routing) {
    this.loop = loop;
    this.tokens = tokens;
    this.router = router;
    this.routing = routing;
    wallAhead = loop.wallMillis() - loop.millis();
  }

  /** The router runs on {@code routing}, which is the same thread as {@code loop}. */
  public static void start(Loop loop, Tokens tokens, Router router, Loop routing) {
    var clock = new TokenClock(loop, tokens, router, routing);
    tokens.setClockDoubt(clock::doubt);
    loop.execute(() -> loop.every(REVIEW_MILLIS, clock::review));
  }

  private long doubt() {
    long atStart = isMeasured ? 0 : router.firstClockDisagreement();
    return atStart + jump(loop.wallMillis() - loop.millis()) + jumped.get();
  }

  private void review() {
    long ahead = loop.wallMillis() - loop.millis();
    correct(router.clockCorrection());
    isMeasured = router.isClockMeasured();
    if (jump(ahead) > 0) {
      jumped.addAndGet(jump(ahead));
      doubtMillis = DOUBT_MILLIS;
    } else if (routing.millis() - router.serverTimeHeardAt() < Deadlines.LATE_HEARTBEAT) {
      doubtMillis = Math.max(0, doubtMillis - REVIEW_MILLIS);
      if (doubtMillis == 0) {
        jumped.set(0);
      }
    }
    wallAhead = ahead;
  }

  private long jump(long ahead) {
    long millis = Math.abs(ahead - wallAhead);
    return millis > JUMP_MILLIS ? millis : 0;
  }

  private void correct(long correction) {
    if (correction != tokens.clockCorrection()) {
      tokens.setClockCorrection(correction);
      if (correction == 0) {
        LOG.info("this machine's clock agrees with the ledger nodes' again");
      } else {
        LOG.atWarn()
            .addKeyValue("ahead_ms", -correction)
            .log("this machine's clock is wrong, so tokens go by the ledger nodes' time");
      }
    }
  }
}
