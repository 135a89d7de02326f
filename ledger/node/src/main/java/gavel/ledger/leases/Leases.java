package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.auction.state.Outage;
import gavel.auction.state.SaleTimes;
import gavel.ledger.leases.LaneReport.Stage;
import gavel.ports.Deadlines;
import gavel.protocol.auction.LeaseTable;
import gavel.protocol.directory.SickGateway;
import gavel.protocol.wire.GatewayHeartbeat;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One owner's leases, which say what lanes its shard's ends wait for, and the watermark that comes
 * of them. It does no I/O and reads no clock. Times are the node's, but for those of the table.
 *
 * <ol>
 *   <li>The {@link #watermark} passes a time only when every leased lane has had answers to the
 *       bids that it read {@link Deadlines#SLACK} before, every bid that they turned away by then
 *       has had its gap, and one of them is a way in. A sale's own watermark waits for no other
 *       sale's bids, and no other house's input.
 *   <li>Only a log entry ends a lease: after the lane has released it, or with a gap for every sale
 *       that it covers. A broadcaster's covers only those that it names.
 *   <li>A lane with no lease delays only its own bidders' sales, {@linkplain Stragglers briefly}.
 *       It earns a gap only for what it turned away in the silence that cost it the lease.
 * </ol>
 *
 * <p>Every threshold chooses only between waiting, revoking and a gap. Call {@link #review} often.
 * It may ask the host to log one change, and then decides nothing until {@link #committed}.
 */
public final class Leases {

  /** What becomes of a lane, for the log. */
  public enum Event {
    HOLDS_AN_END,
    REVOKED,
    EXPIRED,
    READMITTED
  }

  /** Carries out the decisions. */
  public interface Host {
    /** Logs the gaps, and after them the table, if it has changed. */
    void log(List<Gap> gaps, @Nullable LeaseTable table);

    /** The sales in which a lot may end so soon. */
    List<String> salesDueWithin(long millis);

    /** Those, and the sales in which a hammer waits. */
    Set<String> salesEndingWithin(long millis);

    /** Whether one of the sale's ends is near enough for bids that are turned away to hold it. */
    boolean isClosing(String sale);

    /** Whether an end or a hammer that is waiting for the watermark may be this sale's. */
    boolean mayBeWaiting(String sale);

    String houseOf(String sale);

    /** Asks a lane for its watermark ahead of the next heartbeat. */
    void ask(long lane);

    /** Sends a lane a heartbeat, because {@link #leaseOf} has changed. */
    void tell(long lane);

    void note(Event event, String gateway, String symptom);
  }

  /**
   * How the shard stands.
   *
   * @param stamp the shard's time at {@code now}
   * @param finalAt timed ends up to this are final, by the watermark or by a gap
   * @param outage the last that the log has
   * @param wanted the time that an end is waiting for the watermark to reach, or {@code NEVER}
   * @param isClosing whether an end is near enough for bids that are turned away to hold it
   * @param isStrained whether the owner has lately been full or slow, which no lane is to blame for
   * @param mayBar whether lanes understand that a lease can be lost
   */
  public record Situation(
      long now,
      long stamp,
      long finalAt,
      Outage outage,
      long wanted,
      boolean hasOpenLots,
      boolean isClosing,
      boolean isStrained,
      boolean mayBar) {}

  /** Two seconds of refusals count for so long. Less is not worth logging the table for. */
  private static final long RECORD_STEP_MILLIS = 20_000;

  private final Host host;
  private final Map<Long, TrackedLane> lanes = new LinkedHashMap<>();
  private final Probations probations;
  private final OwedTime owed = new OwedTime();
  private final Doors doors;
  private final WaysIn waysIn;
  private final Stragglers stragglers;
  private final long ownedAt;
  private final ShardWatermark watermark;
  private long reviewedAt;
  private long anyHeardAt = NEVER;

  /** Some lane has been heard without a break since then. Only in that time does silence count. */
  private long listeningSince;

  private boolean tableChanged;
  private boolean committing;
  private boolean committingGaps;

  /**
   * Starts from the log's table.
   *
   * @param stamp the shard's time at {@code now}
   * @param finalAt how far ends are final already
   * @param shut whether the last owner had long been unable to make any more final
   */
  public Leases(Host host, LeaseTable table, long now, long stamp, long finalAt, boolean shut) {
    this.host = host;
    doors = new Doors(host, owed, table, now, stamp);
    waysIn = new WaysIn(host, owed, doors, shut, finalAt);
    stragglers = new Stragglers(host, owed);
    ownedAt = now;
    reviewedAt = now;
    listeningSince = now;
    watermark = new ShardWatermark(Math.min(finalAt, now - 1));
    probations = new Probations(table.getProbationsList());
    for (LeaseTable.Lease lease : table.getLeasesList()) {
      var lane = new TrackedLane(LaneReport.unheard(lease.getLane(), lease.getGateway()));
      lane.grant(lease.getGrantedAt());
      lane.confirm();
      lane.refusalsCountUntil = lease.getRefusalsCountUntil();
      lane.health.presumeRefusalsCountFor(lane.refusalsCountUntil - stamp);
      if (lease.getRevoked()) {
        lane.revoke(now);
      }
      lanes.put(lane.id(), lane);
    }
  }

  /** Ends up to this time need wait for no lane that has a lease. */
  public long watermark() {
    return watermark.everySale();
  }

  /** This sale's ends up to this time may be made final. */
  public long watermark(String sale) {
    long brief = Math.min(stragglers.watermark(sale), doors.watermark(sale));
    return Math.min(watermark.of(sale, host::houseOf), brief);
  }

  /** No sale's own watermark is later. */
  public long sharedWatermark() {
    return watermark.shared();
  }

  /**
   * Each sale's ends up to its time need wait for no lane that has a lease.
   *
   * @param mayEnd gives every sale that may have an end by the {@link #sharedWatermark}
   */
  public SaleTimes watermarks(Supplier<Collection<String>> mayEnd) {
    return watermark.of(mayEnd, host::houseOf);
  }

  /** The sales that also wait for a lane that has none, or for a jammed door. */
  public Set<String> salesWithStragglers() {
    Set<String> sales = new HashSet<>(stragglers.sales());
    sales.addAll(doors.waitingSales());
    return sales;
  }

  /** Until this time the sale's bidders may be retrying, or moving to another gateway. */
  public long retriesUntil(String sale) {
    return owed.givenAt(sale) + Deadlines.GAP;
  }

  /** Whether the sale's bidders have a way in, as far as the {@link #watermark} does not show. */
  public boolean isOpen(String sale) {
    return waysIn.isOpen(sale);
  }

  /** Has a short gap logged for one sale, before any more ends become final. */
  public void oweShortGap(String sale) {
    owed.oweShortGap(sale);
  }

  /** Likewise a gap for every sale, for trouble that began at this time. */
  public void oweEverySale(long since) {
    owed.oweEverySale(since);
  }

  /** A bid that a lane cannot date costs a gap as one that it turns away does, and counts alike. */
  public void movedAnEnd(long id, long now) {
    TrackedLane lane = lanes.get(id);
    if (lane != null) {
      lane.movedAnEndAt = now;
    }
  }

  /** Whether ends that are not yet final are about to move. */
  public boolean isGivingBack() {
    return committingGaps || owed.owesWholeGap();
  }

  /** Has the table logged by the next review, though it has not changed. */
  public void logTable() {
    tableChanged = true;
  }

  /** Whether the lane waits out a probation, so that its bids may move no end. */
  public boolean isBarred(long id) {
    TrackedLane lane = lanes.get(id);
    return lane != null && !lane.isLeased() && probations.has(lane.gateway());
  }

  /** What to tell a lane. */
  public GatewayHeartbeat.Lease leaseOf(long id) {
    TrackedLane lane = lanes.get(id);
    if (lane == null) {
      return GatewayHeartbeat.Lease.PENDING;
    }
    return switch (lane.lease()) {
      case NONE -> isBarred(id) ? GatewayHeartbeat.Lease.LOST : GatewayHeartbeat.Lease.PENDING;
      case GRANTING -> GatewayHeartbeat.Lease.PENDING;
      case HELD -> GatewayHeartbeat.Lease.HELD;
      case REVOKED -> GatewayHeartbeat.Lease.LOST;
    };
  }

  /** The gateways that have lately held up an end, and those that wait to regain a lease. */
  public Collection<SickGateway> sickGateways(long now) {
    Map<String, SickGateway> sick = new TreeMap<>();
    for (TrackedLane lane : lanes.values()) {
      boolean holds = lane.isLeased() && now - lane.heldUpAt < Deadlines.SICKNESS;
      if (holds
          || (leaseOf(lane.id()) == GatewayHeartbeat.Lease.LOST
              && !sick.containsKey(lane.gateway()))) {
        var entry = SickGateway.newBuilder().setGateway(lane.gateway()).setHoldsCloses(holds);
        sick.put(lane.gateway(), entry.setSymptom(lane.symptom(now)).build());
      }
    }
    return sick.values();
  }

  /** For an operator: what keeps the sale's {@link #watermark} from an end. */
  public String awaited(String sale, long end, long now) {
    if (committing) {
      return "the commit of a gap, or of a change of leases";
    }
    return AwaitedGateways.describe(lanes.values(), sale, host::houseOf, end, now)
        .orElseGet(() -> awaitedBesideLanes(sale, end));
  }

  private String awaitedBesideLanes(String sale, long end) {
    if (waysIn.isShut()) {
      return "a gateway that takes clients";
    }
    if (owed.settledThrough() < end) {
      return "a gap that is owed";
    }
    if (doors.watermark(sale) < end) {
      return "the connections that queue at gateways' doors";
    }
    return watermark(sale) < end
        ? "a gateway with no lease"
        : "a watermark that is later than the last";
  }

  /** Call once all that {@link Host#log} was given has been applied. */
  public void committed() {
    committing = false;
    committingGaps = false;
    for (TrackedLane lane : lanes.values()) {
      if (lane.lease() == TrackedLane.Lease.GRANTING) {
        lane.confirm();
        host.tell(lane.id());
      }
    }
  }

  /** Takes the latest report of every lane that the node knows. */
  public void review(Situation at, List<LaneReport> reports) {
    observe(at, reports);
    if (committing) {
      return;
    }
    grant(at);
    collectDebts(at, reports);
    advance(at);
    for (LaneReport lane : reports) {
      stragglers.awaitHeldBids(lane, isLeased(lane.lane()), watermark);
      stragglers.awaitReaders(at, lane);
    }
    boolean mayBlame = at.mayBar() && mostAreSound(at.now());
    for (TrackedLane lane : lanes.values()) {
      if (lane.lease() == TrackedLane.Lease.HELD || lane.lease() == TrackedLane.Lease.REVOKED) {
        judge(lane, at, mayBlame);
      }
    }
    tableChanged |= probations.forgive(lanes.values(), at.stamp());
    log(at);
  }

  private void observe(Situation at, List<LaneReport> reports) {
    long now = at.now();
    long lastHeardAt = anyHeardAt;
    lanes.values().forEach(lane -> lane.isKnown = false);
    for (LaneReport report : reports) {
      if (report.stage() == Stage.ELSEWHERE && !isLeased(report.lane())) {
        // Nothing that it does or suffers may count here, not even that it is heard.
        continue;
      }
      TrackedLane lane = lanes.computeIfAbsent(report.lane(), _ -> meet(report, now));
      lane.report = report;
      lane.isKnown = true;
      anyHeardAt = Math.max(anyHeardAt, report.heardAt());
    }
    lanes.values().removeIf(lane -> !lane.isKnown && !lane.isLeased());
    if (Math.max(now - anyHeardAt, anyHeardAt - lastHeardAt) >= Deadlines.QUIET) {
      listeningSince = now;
    }
    Map<String, Signs> byGateway = new HashMap<>();
    lanes
        .values()
        .forEach(lane -> byGateway.merge(lane.gateway(), lane.signs(host::isClosing), Signs::pool));
    for (TrackedLane lane : lanes.values()) {
      Signs pooled = Objects.requireNonNull(byGateway.get(lane.gateway()));
      lane.examine(now, at.isClosing() && !at.isStrained(), pooled);
      // A long silence is one fault, and says no more of a lane than a short one.
      boolean counts = lane.isHeardWithin(Deadlines.SILENCE, now);
      lane.health.pass(
          counts ? now - Math.max(reviewedAt, listeningSince) : 0, now, lane.isLeased());
    }
    reviewedAt = now;
  }

  private boolean isLeased(long id) {
    TrackedLane lane = lanes.get(id);
    return lane != null && lane.isLeased();
  }

  private TrackedLane meet(LaneReport report, long now) {
    var lane = new TrackedLane(report);
    if (probations.has(lane.gateway()) && now - report.laggedAt() < Deadlines.SECOND_SPELL) {
      lane.health.presumeChronicUntil(report.laggedAt(), now);
    }
    return lane;
  }

  /** With no way in, a sick lane is better than none. */
  private void grant(Situation at) {
    long now = at.now();
    boolean hasWayIn = hasWayIn(now, _ -> true);
    for (TrackedLane lane : lanes.values()) {
      if (lane.isLeased() || !lane.wantsLease(now)) {
        continue;
      }
      if (probations.has(lane.gateway())) {
        if (hasWayIn && !hasRecovered(lane, now)) {
          continue;
        }
        host.note(Event.READMITTED, lane.gateway(), lane.symptom(now));
      }
      lane.grant(at.stamp());
      tableChanged = true;
    }
  }

  /** A probation is cut short while the others cannot do without the lane. */
  private boolean hasRecovered(TrackedLane lane, long now) {
    return mostAreSound(now)
        ? lane.health.isCured(now) && lane.healthyFor(now) >= probations.spell(lane.gateway())
        : lane.healthyFor(now) >= Deadlines.FIRST_SPELL;
  }

  private void collectDebts(Situation at, List<LaneReport> reports) {
    waysIn.review(at, lanes.values());
    doors.review(at, reports, lanes.values());
    for (TrackedLane lane : lanes.values()) {
      if (lane.isLeased()) {
        // A revoked lane's bidders have been told to move, and need only the time for that.
        collect(lane.report.turnedAway(), lane.takesBids() ? at.finalAt() : Gap.JUST_NOW);
        collect(lane.report.keptOpen(), Gap.JUST_NOW);
      } else {
        collect(lane.turnedAwayUnheard(), Gap.JUST_NOW);
      }
    }
  }

  private void collect(Map<String, Long> refusals, long since) {
    refusals.forEach(
        (sale, at) -> {
          if (at + Deadlines.GAP > watermark()) {
            owed.turnedAway(sale, at, since);
          }
        });
  }

  private void advance(Situation at) {
    for (TrackedLane lane : lanes.values()) {
      List<String> only = lane.report.onlySales();
      if (lane.isLeased()
          && lane.report.answered() + Deadlines.SLACK < at.wanted()
          && (only == null || only.stream().anyMatch(host::mayBeWaiting))) {
        waitFor(lane, at);
      }
    }
    if (at.hasOpenLots()) {
      long limit = waysIn.isShut() ? NEVER : Math.min(at.now(), owed.settledThrough());
      watermark.advance(lanes.values(), limit);
    } else {
      watermark.advance(at.now());
    }
    owed.forgetBefore(watermark());
    stragglers.review(at, watermark, lanes.values());
  }

  private void waitFor(TrackedLane lane, Situation at) {
    long now = at.now();
    host.ask(lane.id());
    if (now - Math.max(at.wanted(), listeningSince) > Deadlines.LAG && lane.health.isSick(now)) {
      if (now - lane.heldUpAt >= Deadlines.SICKNESS) {
        host.note(Event.HOLDS_AN_END, lane.gateway(), lane.symptom(now));
      }
      lane.heldUpAt = now;
    }
  }

  private void judge(TrackedLane lane, Situation at, boolean mayBlame) {
    long now = at.now();
    boolean revoked = lane.lease() == TrackedLane.Lease.REVOKED;
    if (lane.hasReleased()) {
      end(lane, revoked, at);
    } else if (isSilent(lane, now) || lane.hasOutstayed(now)) {
      host.note(Event.EXPIRED, lane.gateway(), lane.symptom(now));
      oweCoveredSales(lane);
      doors.fault(now);
      lane.expired(now);
      boolean fellAlone =
          lane.report.heardAt() >= listeningSince && lane.report.stage() != Stage.STOPPED;
      end(lane, revoked || (mayBlame && fellAlone), at);
    } else if (!revoked && mayBlame && !at.isStrained() && isUnfit(lane, now)) {
      host.note(Event.REVOKED, lane.gateway(), lane.symptom(now));
      lane.revoke(now);
      tableChanged = true;
      host.tell(lane.id());
    }
  }

  private void oweCoveredSales(TrackedLane lane) {
    List<String> only = lane.report.onlySales();
    if (only == null) {
      owed.oweEverySale(waysIn.troubleSince());
    } else {
      only.forEach(sale -> owed.oweSale(sale, waysIn.troubleSince()));
    }
  }

  /**
   * A gateway's lanes share a machine, so once one has lost its lease, the rest need less proof. So
   * does a lane that another owner has found unfit.
   */
  private boolean isUnfit(TrackedLane lane, long now) {
    return lane.health.isChronic(now)
        || (lane.report.suspect() && lane.health.isHalfChronic(now))
        || (!lane.health.isSound(now) && probations.isStruckSinceGrant(lane));
  }

  /** The second clause bounds the table while lanes come and go too quickly for the first. */
  private boolean isSilent(TrackedLane lane, long now) {
    long heardAt = Math.max(lane.report.heardAt(), ownedAt);
    return now - Math.max(heardAt, listeningSince) >= Deadlines.SILENCE
        || anyHeardAt - heardAt >= Deadlines.FORGIVEN;
  }

  private void end(TrackedLane lane, boolean atFault, Situation at) {
    lane.end();
    tableChanged = true;
    if (atFault) {
      probations.strike(lane, at.stamp());
      host.tell(lane.id());
    }
  }

  /**
   * A lane's debts are paid no later than its lease ends, and sooner if another sale's end waits.
   */
  private void log(Situation at) {
    long spacing = tableChanged ? 0 : watermark() < at.wanted() ? Deadlines.SLACK : Long.MAX_VALUE;
    List<Gap> gaps = owed.pay(at.now(), spacing);
    committingGaps = at.hasOpenLots() && !gaps.isEmpty();
    if (committingGaps) {
      recordRefusals(at.stamp());
      tableChanged |= doors.hasUnloggedFault();
    }
    if (committingGaps || tableChanged) {
      LeaseTable table = tableChanged ? table(at) : null;
      committing = true;
      tableChanged = false;
      host.log(committingGaps ? gaps : List.of(), table);
    }
  }

  /** The next owner counts on from here. It shares the entry of a gap that the refusals earned. */
  private void recordRefusals(long stamp) {
    for (TrackedLane lane : lanes.values()) {
      long until = stamp + lane.health.refusalsCountFor();
      if (lane.takesBids()
          && until - Math.max(stamp, lane.refusalsCountUntil) >= RECORD_STEP_MILLIS) {
        lane.refusalsCountUntil = until;
        tableChanged = true;
      }
    }
  }

  private LeaseTable table(Situation at) {
    LeaseTable.Builder table = LeaseTable.newBuilder().addAllProbations(probations.all());
    for (TrackedLane lane : lanes.values()) {
      if (lane.isLeased()) {
        table
            .addLeasesBuilder()
            .setLane(lane.id())
            .setGateway(lane.gateway())
            .setGrantedAt(lane.grantedAt)
            .setRefusalsCountUntil(lane.refusalsCountUntil)
            .setRevoked(lane.lease() == TrackedLane.Lease.REVOKED);
      }
    }
    doors.describe(table, at);
    return table.build();
  }

  /** Whether such a lane is a way in. A guest is no substitute for one that is at home. */
  private boolean hasWayIn(long now, Predicate<TrackedLane> isFit) {
    boolean anyAtHome =
        lanes.values().stream()
            .anyMatch(
                lane ->
                    !lane.isGuest() && lane.report.stage() == Stage.WAY_IN && lane.wantsLease(now));
    return lanes.values().stream()
        .anyMatch(lane -> lane.isWayIn(now) && !(anyAtHome && lane.isGuest()) && isFit.test(lane));
  }

  /** Whether half of the lanes could take the bidders of the rest. If not, the fault is shared. */
  private boolean mostAreSound(long now) {
    int all = 0;
    int sound = 0;
    for (TrackedLane lane : lanes.values()) {
      all += lane.isLeased() || lane.wantsLease(now) ? 1 : 0;
      if (lane.takesBids() && lane.health.isSound(now)) {
        sound++;
      }
    }
    return hasWayIn(now, lane -> lane.health.isSound(now)) && 2 * sound >= all;
  }
}
