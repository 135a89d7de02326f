package gavel.protocol;

/**
 * A restore from backup starts a new epoch. Fencing tokens, log indexes, revisions and lots'
 * versions all carry it in their high bits, so each outranks any that the lost cluster reached. A
 * vouch starts one too, for all of those but its log indexes. Stored data fixes this layout.
 */
public final class Epoch {
  private static final int SHIFT = 32;

  /** The last one whose counts fit in the 53 bits that a JSON number holds exactly. */
  public static final long MAX = (1L << (53 - SHIFT)) - 1;

  /** Set in the tokens that follow a vouch. No release before format 3 gave out such a token. */
  public static final long VOUCHED = 1L << (SHIFT - 1);

  private Epoch() {}

  /** The epoch of a token, an index, a revision or a version. */
  public static long of(long count) {
    return count >>> SHIFT;
  }

  /** Where an epoch's counts begin. */
  public static long start(long epoch) {
    return epoch << SHIFT;
  }

  /** The same count in this epoch, unless it is in a later one already. */
  public static long lift(long count, long epoch) {
    return count + start(Math.max(0, epoch - of(count)));
  }

  public static boolean isVouched(long fencingToken) {
    return (fencingToken & VOUCHED) != 0;
  }
}
