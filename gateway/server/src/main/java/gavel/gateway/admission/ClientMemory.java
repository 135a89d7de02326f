package gavel.gateway.admission;

import gavel.gateway.json.Problem;
import gavel.ports.SharedBytes;
import gavel.routing.Share;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One budget, in estimated bytes, for what clients make a gateway hold: watches, lots' states,
 * input that waits and output that is not read. All lanes share it.
 *
 * <p>As it fills, strangers who hold much are refused first, then all strangers, and then those
 * with a token who hold much. So no crowd of strangers can take the room of a bidder.
 *
 * <p>A token may cost nothing, so the last quarter, which strangers cannot have, is divided. Each
 * house has one share for its staff and its bidders with receipts, and one for its other accounts.
 */
public final class ClientMemory {
  /** A connection may hold this much uncounted, so that a bid never needs the budget. */
  private static final int FREE_BYTES = 4 << 10;

  /** Holds the largest head that a request may have. */
  private static final int MODEST_BYTES = 48 << 10;

  private final long eighth;
  private final AtomicLong used = new AtomicLong();

  private final SharedBytes lastQuarter;

  public ClientMemory(long bytes) {
    eighth = bytes / 8;
    lastQuarter = new SharedBytes(2 * eighth, 2);
  }

  public static Problem noRoom() {
    return new Problem(503, "overloaded", "this gateway has no memory to spare for this client");
  }

  /** Counts what is held already, or with a negative number gives it back. */
  public void charge(long bytes) {
    if (bytes != 0) {
      used.addAndGet(bytes);
    }
  }

  public long used() {
    return used.get();
  }

  /**
   * Whether a client may come to hold more. One with a token that holds little depends only on its
   * share, since strangers' lots can overdraw the budget until those strangers are sent away.
   *
   * @param loan the one that it has already, if any
   * @param share null for a stranger
   */
  public boolean hasRoom(@Nullable Loan loan, @Nullable Share share, boolean holdsLittle) {
    long now = used.get();
    if (share == null) {
      return now < eighth * (holdsLittle ? 6 : 5);
    }
    return !isInLastQuarter()
        || ((holdsLittle || now < 7 * eighth)
            && lastQuarter.hasRoom(loan == null ? share : loan.share, 1));
  }

  private boolean isInLastQuarter() {
    return used.get() >= 6 * eighth;
  }

  /**
   * Counts against a share what has just been charged for it, if that is in the last quarter. What
   * has grown beyond the share since it was let in {@linkplain #isOverdrawn overdraws} the budget
   * instead, so that it takes no other share's room.
   *
   * @param loan the one that the same holder has already, if any
   * @param share null for a stranger
   * @param bytes negative for what has been given back
   * @return the holder's loan from now on
   */
  public @Nullable Loan lend(@Nullable Loan loan, @Nullable Share share, long bytes) {
    if (bytes < 0) {
      return loan == null ? null : loan.repay(-bytes);
    }
    Share debtor = loan == null ? share : loan.share;
    if (bytes == 0 || debtor == null || !isInLastQuarter() || !lastQuarter.hasRoom(debtor, 1)) {
      return loan;
    }
    Loan grown = loan == null ? new Loan(debtor) : loan;
    grown.bytes += bytes;
    lastQuarter.charge(grown.share, bytes);
    return grown;
  }

  /** What one connection, screen or feed holds of the last quarter. Used only on its lane. */
  public final class Loan {
    private final Share share;
    private long bytes;

    private Loan(Share share) {
      this.share = share;
    }

    private @Nullable Loan repay(long most) {
      long repaid = Math.min(bytes, most);
      bytes -= repaid;
      lastQuarter.giveBack(share, repaid);
      return bytes == 0 ? null : this;
    }
  }

  /** Whether so much more could be charged, and nobody be refused for it. */
  public boolean canSpare(long bytes) {
    return used.get() + bytes < eighth * 5;
  }

  /** Whether such a client must give up what it holds, since that has grown after it was let in. */
  public boolean isOverdrawn(boolean signedIn) {
    return used.get() > eighth * (signedIn ? 9 : 7);
  }

  /** What one connection's input and output hold. Used only on its lane. */
  public final class Buffers {
    private long charged;
    private @Nullable Loan loan;

    /**
     * Counts them at their present size. Returns false if they have grown without room.
     *
     * @param signedIn its place, or null for a stranger
     */
    public boolean resize(long bytes, Places.@Nullable Place signedIn) {
      long more = Math.max(0, bytes - FREE_BYTES) - charged;
      if (more == 0) {
        return true;
      }
      charged += more;
      charge(more);
      Share share = signedIn == null ? null : signedIn.share();
      loan = lend(loan, share, more);
      return more < 0 || hasRoom(loan, share, bytes <= MODEST_BYTES);
    }

    public void release() {
      resize(0, null);
    }
  }
}
