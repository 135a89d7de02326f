package gavel.ports;

/**
 * How long each stage may keep a request, in milliseconds. A client is promised an answer within
 * {@link #ANSWER}. Each stage gives up before the one that waits for it does, so that a refusal
 * comes from the stage that knows why.
 */
public final class Deadlines {
  public static final long ANSWER = 3000;

  /** Time that is given back keeps a lot open for this long. The stored rules fix it. */
  public static final long GAP = 2000;

  /** Enough for an answer to travel back through a busy stage. */
  private static final long STEP = 500;

  /** How often a ledger node and a lane tell each other how they stand. */
  private static final long BEAT = 200;

  /** A lane gives up on a request, counted from when it was read. */
  public static final long CALL = ANSWER - STEP - BEAT;

  /** A lane gives up on a command whose shard has no owner. */
  public static final long FAILOVER = GAP;

  /** An owner gives up on a command that waits for an end to become final. */
  public static final long UNDECIDED = CALL - STEP;

  /** An owner and a lane that have not heard each other for this long give each other up. */
  public static final long SILENCE = GAP - STEP;

  /** A command that is still queued, for credit or for the log, is refused. */
  public static final long QUEUE = CALL - 2 * STEP;

  /** A stream's bids or a read that have waited this long for their turn are refused. */
  public static final long TURN = ANSWER - FAILOVER;

  static {
    requireRising(TURN, QUEUE, SILENCE, UNDECIDED, FAILOVER, CALL, ANSWER);
  }

  private Deadlines() {}

  /** How long a command may queue for the log, if its lane will wait for so long. */
  public static long queueing(long patience) {
    return Math.min(patience, CALL) * QUEUE / CALL;
  }

  private static void requireRising(long... ladder) {
    for (int i = 1; i < ladder.length; i++) {
      if (ladder[i - 1] >= ladder[i]) {
        throw new IllegalStateException(ladder[i - 1] + " ms must be less than " + ladder[i]);
      }
    }
  }
}
