package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.ports.Deadlines;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which of a shard's sales are owed a gap, and when each was last given one. */
final class OwedTime {
  /** A gap that goes on is logged in pieces, so that bidders see the ends move ahead of them. */
  private static final long PIECE_MILLIS = Deadlines.GAP / 2;

  private static final long LONGEST_PIECE_MILLIS = 5 * PIECE_MILLIS;

  private static final long NONE = Long.MAX_VALUE;

  private static final class Account {
    long givenAt = NEVER;

    /** When the last run of refusals began, and when its last piece was given. */
    long runSince;

    long runUntil = NEVER;
    boolean runGoesOn;
    boolean owesPiece;
    long pieceAt = NEVER;

    /** When the trouble began for which a gap is owed at once, if one is. */
    long wholeSince = NONE;

    boolean owesWholeGap() {
      return wholeSince != NONE;
    }
  }

  private final Account everySale = new Account();
  private final Map<String, Account> accounts = new TreeMap<>(Map.of(Gap.EVERY_SALE, everySale));

  /**
   * Notes a bid that was turned away.
   *
   * @param since how far ends are final, or {@link Gap#JUST_NOW} if it is to lengthen no run
   */
  void turnedAway(String sale, long at, long since) {
    if (at <= givenAt(sale)) {
      return;
    }
    Account account = account(sale);
    if (since != Gap.JUST_NOW) {
      if (!account.runGoesOn && at > account.runUntil + Deadlines.GAP) {
        account.runSince = since;
      }
      account.runGoesOn = true;
    }
    account.owesPiece = true;
  }

  void oweShortGap(String sale) {
    oweWholeGap(account(sale), Gap.JUST_NOW);
  }

  /** For trouble that began at this time. */
  void oweSale(String sale, long since) {
    oweWholeGap(account(sale), since);
  }

  /** For trouble in which any sale may have lost a bid. */
  void oweEverySale(long since) {
    oweWholeGap(everySale, since);
  }

  private static void oweWholeGap(Account account, long since) {
    account.wholeSince = Math.min(account.wholeSince, since);
  }

  boolean owesWholeGap() {
    return accounts.values().stream().anyMatch(Account::owesWholeGap);
  }

  boolean owesPiece(String sale) {
    return accounts.getOrDefault(sale, everySale).owesPiece;
  }

  /** When the sale's last gap was proposed. Its lots stay open for a while after that. */
  long givenAt(String sale) {
    return Math.max(everySale.givenAt, accounts.getOrDefault(sale, everySale).givenAt);
  }

  /** Nothing is owed for what happened up to this time. */
  long settledThrough() {
    long through = Long.MAX_VALUE;
    for (var entry : accounts.entrySet()) {
      if (entry.getValue().owesWholeGap()) {
        return NEVER;
      } else if (entry.getValue().owesPiece) {
        through = Math.min(through, givenAt(entry.getKey()));
      }
    }
    return through;
  }

  /**
   * Takes the gaps that are owed, and the pieces that are due or {@code spacing} after the last.
   */
  List<Gap> pay(long now, long spacing) {
    List<Gap> gaps = new ArrayList<>();
    accounts.forEach(
        (sale, account) -> {
          if (account.owesWholeGap()
              || (account.owesPiece
                  && now >= account.pieceAt + Math.min(spacing, pieceMillis(account)))) {
            long since =
                Math.min(account.wholeSince, account.runGoesOn ? account.runSince : Gap.JUST_NOW);
            gaps.add(new Gap(sale, account.givenAt, since));
            account.runUntil = account.runGoesOn ? now : account.runUntil;
            account.pieceAt = account.owesPiece ? now : account.pieceAt;
            account.runGoesOn = false;
            account.givenAt = now;
            account.owesPiece = false;
            account.wholeSince = NONE;
          }
        });
    return gaps;
  }

  /**
   * A piece for every sale is sent to every page, while the crowd is returning. The last left a
   * grace as long as the run, so the next can wait for a part of that.
   */
  private long pieceMillis(Account account) {
    long run =
        account.equals(everySale) && account.runGoesOn ? account.pieceAt - account.runSince : 0;
    return Math.clamp(run / 4, PIECE_MILLIS, LONGEST_PIECE_MILLIS);
  }

  /** Forgets the sales whose gaps have run out by this time. */
  void forgetBefore(long time) {
    accounts
        .values()
        .removeIf(
            account ->
                !account.equals(everySale)
                    && !account.owesPiece
                    && !account.owesWholeGap()
                    && account.givenAt + Deadlines.GAP < time);
  }

  private Account account(String sale) {
    return accounts.computeIfAbsent(sale, _ -> new Account());
  }
}
