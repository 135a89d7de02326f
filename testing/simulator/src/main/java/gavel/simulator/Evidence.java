package gavel.simulator;

import gavel.protocol.Epoch;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** All that any client has been shown of each lot. Each new sighting must agree with the rest. */
final class Evidence {
  /** The most that the clock of a healthy machine is wrong. */
  static final int SKEW_MILLIS = 20;

  private static final int MAX_LAG_MILLIS = 1000;

  /** A bid that is read this long before the end is in time. */
  private static final int PROMISED_MILLIS = 100;

  /** The rules give back all of a gap over 2 s, but only some of the shorter ones. */
  private static final int LONG_OUTAGE_MILLIS = 2500;

  private static final class Sightings {
    final NavigableMap<Long, LotView> views = new TreeMap<>();

    /** For each version, the first from which it was said that only the clock has changed. */
    final NavigableMap<Long, Long> sameFrom = new TreeMap<>();

    long newestVersion;
    long latestEnd;
    long latestAccepted;
    long finalEnd = Long.MAX_VALUE;
    long closedAt = Long.MAX_VALUE;
    long firstSeenClosed = Long.MAX_VALUE;

    /**
     * Commands to void or withdraw it that have not been refused. Only they can close it before its
     * end.
     */
    int voids;
  }

  /** A time in which no ledger node ran. */
  private record Outage(long from, long until) {}

  /** Whether versions may have jumped to a new epoch. */
  BooleanSupplier afterAVouch = () -> true;

  private final World world;
  private int lostWhileCutOff;
  private final boolean clocksAgree;
  private final Map<Lot, Sightings> lots = new HashMap<>();
  private final List<Outage> outages = new ArrayList<>();
  private int ledgersUp;
  private long allDownSince = Long.MAX_VALUE;

  /** Unless {@code clocksAgree}, shard time may lag. */
  Evidence(World world, boolean clocksAgree) {
    this.clocksAgree = clocksAgree;
    this.world = world;
  }

  /** Hears that a ledger node has started or woken, or else has stopped or frozen. */
  void ledgerRuns(boolean runs) {
    ledgersUp += runs ? 1 : -1;
    if (ledgersUp == 0) {
      allDownSince = world.time();
    } else if (runs && ledgersUp == 1 && world.time() - allDownSince > LONG_OUTAGE_MILLIS) {
      outages.add(new Outage(allDownSince + SKEW_MILLIS, world.time() - SKEW_MILLIS));
    }
  }

  long newestVersion(Lot lot) {
    return of(lot).newestVersion;
  }

  @Nullable LotView newestView(Lot lot) {
    var newest = of(lot).views.lastEntry();
    return newest == null ? null : newest.getValue();
  }

  /** When anyone first saw the lot closed, or the end of time. */
  long firstSeenClosed(Lot lot) {
    return of(lot).firstSeenClosed;
  }

  void countVoids(Lot lot, int more) {
    of(lot).voids += more;
  }

  void shown(LotView shown) {
    LotView view = shown.toBuilder().clearTurn().clearDroppedBids().clearClockVersions().build();
    Lot lot = new Lot(view.getSale(), view.getLot());
    Sightings seen = of(lot);
    if (view.getAdjustments() > 0) {
      shownAdjusted(lot, view);
      return;
    }
    LotView same = seen.views.put(view.getVersion(), view);
    Check.FORWARD_ONLY.require(
        same == null || same.equals(view), () -> "one version is both " + same + " and " + view);
    seen.sameFrom.merge(view.getVersion(), view.getVersion() - shown.getClockVersions(), Math::min);
    seen.sameFrom
        .tailMap(view.getVersion())
        .forEach(
            (version, from) -> {
              if (from <= view.getVersion()) {
                seen.views
                    .subMap(from, true, version, true)
                    .values()
                    .forEach(it -> requireSameButForClock(it, view));
              }
            });
    var older = seen.views.lowerEntry(view.getVersion());
    var newer = seen.views.higherEntry(view.getVersion());
    if (older != null) {
      requireOrder(older.getValue(), view);
    }
    if (newer != null) {
      requireOrder(view, newer.getValue());
    }
    if (Messages.isClosed(view.getStatus())) {
      seen.firstSeenClosed = Math.min(seen.firstSeenClosed, world.time());
      for (Outage outage : outages) {
        Check.TIME_GIVEN_BACK.require(
            view.getStatus() == LotStatus.VOID
                || view.getStatus() == LotStatus.WITHDRAWN
                || view.getEndsAt() <= outage.from()
                || view.getEndsAt() >= outage.until(),
            () -> view + " ran out during " + outage);
      }
    }
    sighted(lot, view.getVersion(), view.getEndsAt());
  }

  private static void requireSameButForClock(LotView one, LotView other) {
    Check.FORWARD_ONLY.require(
        withoutClock(one).equals(withoutClock(other)),
        () -> "more than the clock differs between " + one + " and " + other);
  }

  private static LotView withoutClock(LotView view) {
    return view.toBuilder().clearVersion().clearEndsAt().clearPausedAt().build();
  }

  /** An adjustment names another leader under the same version. The rest must still agree. */
  private void shownAdjusted(Lot lot, LotView view) {
    Check.ONE_CLOSE.require(Messages.isClosed(view.getStatus()), () -> view + " has not closed");
    var rest = view.toBuilder().clearAdjustments().clearAdjustedHammer();
    var older = of(lot).views.floorEntry(view.getVersion());
    var newer = of(lot).views.ceilingEntry(view.getVersion());
    if (older != null) {
      requireOrder(older.getValue(), rest.setLeader(older.getValue().getLeader()).build());
    }
    if (newer != null) {
      requireOrder(rest.setLeader(newer.getValue().getLeader()).build(), newer.getValue());
    }
    of(lot).firstSeenClosed = Math.min(of(lot).firstSeenClosed, world.time());
    sighted(lot, view.getVersion(), view.getEndsAt());
  }

  /** A stamp never leads. It may lag far only when a slow clock can be part of the only quorum. */
  void accepted(Receipt receipt, long bidMadeAt) {
    Check.TRUE_TIME.require(
        !clocksAgree || receipt.getAt() > bidMadeAt - MAX_LAG_MILLIS,
        () -> "the bid was made at " + bidMadeAt + ", but " + receipt);
    Check.TRUE_TIME.require(
        receipt.getAt() <= world.time() + SKEW_MILLIS,
        () -> "it is only " + world.time() + ", but " + receipt);
    Check.ONE_CLOSE.require(
        receipt.getEndsAt() == 0 || receipt.getAt() < receipt.getEndsAt(),
        () -> "accepted after the end: " + receipt);
    Lot lot = new Lot(receipt.getSale(), receipt.getLot());
    of(lot).latestAccepted = Math.max(of(lot).latestAccepted, receipt.getAt());
    sighted(lot, receipt.getVersion(), receipt.getEndsAt());
  }

  /**
   * Takes the answer to a bid that working gateways read, and that was retried promptly.
   *
   * @param cutOff whether one of them was in a plight that {@link CutOffs} knows
   */
  void answeredInTurn(Result answer, long readAt, BooleanSupplier cutOff) {
    Refusal refusal = answer.getRefusal();
    if (!refusal.getCode().equals("closed")
        || of(new Lot(refusal.getSale(), refusal.getLot())).voids > 0
        || !isInTime(readAt, refusal.getEndsAt())) {
      return;
    }
    Check.IN_TIME.require(
        cutOff.getAsBoolean(), () -> "a gateway read the bid at " + readAt + ", but " + refusal);
    lostWhileCutOff++;
  }

  static boolean isInTime(long readAt, long end) {
    return readAt + SKEW_MILLIS <= end - PROMISED_MILLIS;
  }

  /** How many bids were lost to the open bug that {@link CutOffs} excuses. */
  int lostWhileCutOff() {
    return lostWhileCutOff;
  }

  /** Takes a bid's refusal. One that says that the lot has ended makes that end final. */
  void refused(Refusal refusal) {
    if (refusal.getCode().equals("closed")) {
      Lot lot = new Lot(refusal.getSale(), refusal.getLot());
      of(lot).finalEnd = Math.min(of(lot).finalEnd, refusal.getEndsAt());
      sighted(lot, 0, refusal.getEndsAt());
    }
  }

  /** Takes the stamp of a lot's close. */
  void closed(Lot lot, long stamp) {
    Sightings seen = of(lot);
    Check.ONE_CLOSE.require(
        seen.closedAt == Long.MAX_VALUE || seen.closedAt == stamp,
        () -> lot + " closed both at " + seen.closedAt + " and at " + stamp);
    seen.closedAt = stamp;
    seen.firstSeenClosed = Math.min(seen.firstSeenClosed, world.time());
    sighted(lot, 0, 0);
  }

  private void sighted(Lot lot, long version, long endsAt) {
    Sightings seen = of(lot);
    Check.FORWARD_ONLY.require(
        Epoch.of(version) == 0 || afterAVouch.getAsBoolean(),
        () -> lot + " jumped to version " + version + " without a vouch");
    seen.newestVersion = Math.max(seen.newestVersion, version);
    seen.latestEnd = Math.max(seen.latestEnd, endsAt);
    long earliestClose = seen.voids > 0 ? 0 : seen.latestEnd;
    Check.ONE_CLOSE.require(
        Math.max(seen.latestAccepted, earliestClose) <= seen.closedAt,
        () -> lot + " closed at " + seen.closedAt + ", before its end or its last accepted bid");
    Check.IN_TIME.require(
        seen.latestEnd <= seen.finalEnd,
        () -> lot + " ends at " + seen.latestEnd + " but refused a bid as past " + seen.finalEnd);
    Check.TRUE_TIME.require(
        earliestClose - SKEW_MILLIS <= seen.firstSeenClosed,
        () -> lot + " ends at " + seen.latestEnd + " but was closed by " + seen.firstSeenClosed);
  }

  private static void requireOrder(LotView older, LotView newer) {
    // A new epoch lifts every version, and a passed, withdrawn or cancelled lot may gain a
    // re-offer.
    long lift = Epoch.start(Epoch.of(newer.getVersion()) - Epoch.of(older.getVersion()));
    var allowed = older.toBuilder().setVersion(older.getVersion() + lift);
    if (Messages.isClosed(older.getStatus())
        && older.getStatus() != LotStatus.VOID
        && !older.getBidsCarried()
        && newer.getBidsCarried()) {
      allowed.setReofferedAs(older.getLot() + "-R").setBidsCarried(true);
      allowed.setVersion(allowed.getVersion() + 1);
    }
    boolean lifted = allowed.build().equals(newer);
    Check.ONE_CLOSE.require(
        lifted || !Messages.isClosed(older.getStatus()),
        () -> newer + " follows the close " + older);
    Check.FORWARD_ONLY.require(
        older.getPrice() <= newer.getPrice()
            && older.getBids() <= newer.getBids()
            && older.getEndsAt() <= newer.getEndsAt(),
        () -> newer + " goes back from " + older);
  }

  private Sightings of(Lot lot) {
    return lots.computeIfAbsent(lot, _ -> new Sightings());
  }
}
