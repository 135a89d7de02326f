package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.ledger.leases.Health.Symptom;
import gavel.ledger.leases.LaneReport.Stage;
import gavel.ports.Deadlines;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** One gateway lane, as one shard's owner sees it. */
final class TrackedLane {
  /** The legal moves are to the next in this list, and from the last two to the first. */
  enum Lease {
    NONE,
    /** It is waited for already, but is not told until the grant has committed. */
    GRANTING,
    HELD,
    /** It is told that the lease is lost, and is waited for until that is logged. */
    REVOKED
  }

  final Health health;
  LaneReport report;

  /** On the shard's clock. */
  long grantedAt;

  /** As the log has it, on the shard's clock. */
  long refusalsCountUntil;

  /** When it last held up an end while it was sick. */
  long heldUpAt = NEVER;

  /** When a bid that it could not date last earned a gap. */
  long movedAnEndAt = NEVER;

  /** Whether the node still knows it. */
  boolean isKnown;

  private final Bouts bouts = new Bouts();
  private Lease lease = Lease.NONE;
  private long revokedAt;

  /** When it was first heard to know of the revocation. */
  private long acknowledgedAt = NEVER;

  /** Since when it has been heard to want no lease, as a guest that has left. */
  private long leftAt = NEVER;

  /** When its lease last expired in silence, and when it was next heard. */
  private long expiredAt = Long.MAX_VALUE;

  private long returnedAt = NEVER;

  TrackedLane(LaneReport report) {
    this.report = report;
    health = new Health(report.laggedAt());
  }

  long id() {
    return report.lane();
  }

  String gateway() {
    return report.gateway();
  }

  Lease lease() {
    return lease;
  }

  /** Whether ends wait for it. */
  boolean isLeased() {
    return lease != Lease.NONE;
  }

  /** Whether it keeps the shard's bidders. */
  boolean takesBids() {
    return lease == Lease.GRANTING || lease == Lease.HELD;
  }

  void grant(long stamp) {
    move(lease == Lease.NONE && report.stage() != Stage.ELSEWHERE, Lease.GRANTING);
    grantedAt = stamp;
    refusalsCountUntil = 0;
  }

  void confirm() {
    move(lease == Lease.GRANTING, Lease.HELD);
  }

  void revoke(long now) {
    move(lease == Lease.HELD, Lease.REVOKED);
    revokedAt = now;
    acknowledgedAt = NEVER;
  }

  void end() {
    move(lease == Lease.HELD || lease == Lease.REVOKED, Lease.NONE);
  }

  void expired(long now) {
    expiredAt = isHeardWithin(Deadlines.SILENCE, now) ? Long.MAX_VALUE : now;
    returnedAt = NEVER;
  }

  /** The bids that it turned away before it could know that its lease had expired. */
  Map<String, Long> turnedAwayUnheard() {
    Map<String, Long> refusals = new HashMap<>(report.turnedAway());
    refusals.values().removeIf(at -> at > returnedAt + Deadlines.QUIET + report.distance().lag());
    return refusals;
  }

  private void move(boolean isLegal, Lease next) {
    if (!isLegal) {
      throw new IllegalStateException("a lease cannot go from " + lease + " to " + next);
    }
    lease = next;
  }

  /** A refusal that can move no end is no reason to send every sale's bidders away. */
  Signs signs(Predicate<String> isClosing) {
    long turnedAwayAt =
        report.turnedAway().entrySet().stream()
            .filter(sale -> sale.getKey().equals(Gap.EVERY_SALE) || isClosing.test(sale.getKey()))
            .mapToLong(Map.Entry::getValue)
            .reduce(NEVER, Math::max);
    return new Signs(report.laggedAt(), turnedAwayAt, movedAnEndAt, report.heartbeat());
  }

  /**
   * Reads the latest report.
   *
   * @param answersForBids whether bids that it keeps or turns away count against it
   * @param gateway the signs of all its gateway's lanes, since each moves the same ends
   */
  void examine(long now, boolean answersForBids, Signs gateway) {
    if (answersForBids) {
      health.saw(Symptom.REFUSING, Math.max(gateway.turnedAwayAt(), gateway.movedAnEndAt()));
      if (bouts.saw(gateway.turnedAwayAt(), gateway.through())) {
        health.presumeChronic();
      }
      // Anyone can make a lane keep a bid for less than this, with a token that it cannot check.
      if (report.heartbeat() - report.answered() > Deadlines.ANSWER) {
        health.saw(Symptom.LAGGING, report.heardAt());
      }
    }
    health.saw(Symptom.LAGGING, report.laggedAt());
    if (isQuiet(now)) {
      health.saw(Symptom.SILENT, now);
    } else if (report.heartbeat() != NEVER
        && now - report.heartbeat() > Deadlines.QUIET + report.distance().lag()) {
      health.saw(Symptom.LAGGING, now);
    }
    shareLag(gateway.laggedAt());
    if (acknowledgedAt == NEVER && report.leaseLost() && report.heartbeat() > revokedAt) {
      acknowledgedAt = now;
    }
    if (returnedAt == NEVER && report.heardAt() > expiredAt) {
      returnedAt = report.heardAt();
    }
    boolean hasLeft = report.stage() == Stage.ELSEWHERE && report.heartbeat() != NEVER;
    leftAt = !hasLeft ? NEVER : leftAt == NEVER ? now : leftAt;
  }

  /**
   * A lossy machine shows on each of its lanes only now and then, so those that it affects pool
   * what they see.
   */
  private void shareLag(long fellowLaggedAt) {
    if (fellowLaggedAt - report.laggedAt() < Deadlines.SICKNESS) {
      health.saw(Symptom.LAGGING, fellowLaggedAt);
    }
  }

  boolean isHeardWithin(long millis, long now) {
    return now - report.heardAt() < millis;
  }

  /** Whether it has missed a heartbeat. */
  boolean isQuiet(long now) {
    return !isHeardWithin(Deadlines.QUIET + report.distance().silence(), now);
  }

  boolean wantsLease(long now) {
    return (report.stage() == Stage.WAY_IN || report.stage() == Stage.ASIDE) && !isQuiet(now);
  }

  boolean isWayIn(long now) {
    return takesBids() && report.stage() == Stage.WAY_IN && isHeardWithin(Deadlines.SILENCE, now);
  }

  boolean isGuest() {
    return report.isGuest();
  }

  long healthyFor(long now) {
    return Math.min(health.healthyFor(now), now - report.firstHeardAt());
  }

  /** Whether it has vouched for the last bid that its lease covers. Silence never shows that. */
  boolean hasReleased() {
    if (report.stage() == Stage.STOPPED) {
      return report.heartbeat() != NEVER && report.answered() == report.heartbeat();
    }
    if (leftAt != NEVER && report.answered() >= leftAt) {
      return true;
    }
    return lease == Lease.REVOKED
        && acknowledgedAt != NEVER
        && report.answered() >= acknowledgedAt + Deadlines.NOTICE;
  }

  boolean hasOutstayed(long now) {
    return lease == Lease.REVOKED && now - revokedAt >= Deadlines.REVOKE;
  }

  /** A word for operators. */
  String symptom(long now) {
    return !health.isSound(now) || isLeased()
        ? health.symptom().name().toLowerCase(Locale.ROOT)
        : "recovering";
  }
}
