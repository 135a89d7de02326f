package gavel.ports;

/**
 * How long each stage may keep a request, in milliseconds. A client is promised an answer within
 * {@link #ANSWER}. Each stage gives up before the one that waits for it does, so that a refusal
 * comes from the stage that knows why. The times of leases follow from the same few.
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

  /** A lane whose round trip takes longer than this is lagging. */
  public static final long LAG = STEP / 2;

  /** A lane that has said nothing for this long has missed a beat. */
  public static final long QUIET = STEP;

  /** A lane counts as sick for this long after each symptom. */
  public static final long SYMPTOM = 2 * STEP;

  /** A lane whose lease is revoked is waited for this long more, while its bidders move. */
  public static final long NOTICE = GAP;

  /** A revoked lease that is still not released expires. */
  public static final long REVOKE = NOTICE + SILENCE + STEP;

  /** So much lagging has a lease revoked. Turning bids away counts half. */
  public static final long SICKNESS = 5 * SYMPTOM;

  /** The spell of health after which a gateway regains a lease that it has lost once. */
  public static final long FIRST_SPELL = 2 * SYMPTOM;

  public static final long SECOND_SPELL = 10 * FIRST_SPELL;

  /** Losing a lease that was held for this long is no relapse. */
  public static final long FORGIVEN = 3 * SECOND_SPELL;

  public static final long LAST_SPELL = 5 * FORGIVEN;

  /** A gateway on probation is forgotten if it is gone this long after its last strike. */
  public static final long FORGOTTEN = 2 * LAST_SPELL;

  static {
    requireRising(TURN, QUEUE, SILENCE, UNDECIDED, FAILOVER, CALL, ANSWER);
    requireRising(BEAT, LAG, QUIET, SYMPTOM, SILENCE, NOTICE, CALL, REVOKE, SICKNESS);
    requireRising(SILENCE, FIRST_SPELL, SECOND_SPELL, FORGIVEN, LAST_SPELL, FORGOTTEN);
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
