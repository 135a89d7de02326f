package gavel.ledger.closing;

import static gavel.ledger.leases.LaneReport.NEVER;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.LeaseCommands;
import gavel.auction.state.SaleTimes;
import gavel.ledger.clocks.ShardClock;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.lanes.LaneLinks;
import gavel.ledger.leases.Gap;
import gavel.ledger.leases.LaneReport;
import gavel.ledger.leases.Leases;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.Proposer;
import gavel.ledger.publishing.Publisher;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.auction.LeaseTable;
import gavel.protocol.directory.SickGateway;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Says which of a shard's ends are final. It feeds an owner's {@link Leases} with the lanes'
 * watermarks and the shard's state, and carries out what they decide.
 */
public final class Finality implements Leases.Host {
  private static final Logger LOG = LoggerFactory.getLogger(Finality.class);
  private static final long REVIEW_MILLIS = 100;

  /** Watermarks that come ahead of their end are reviewed together, so far apart. */
  private static final long EARLY_REVIEW_MILLIS = 10;

  /** Lanes go on turning bids away for a while after the owner was full or slow. */
  private static final long STRAINED_MILLIS = 2 * Deadlines.SICKNESS;

  /** Further than gaps can move an end before the lane that earns them loses its lease. */
  private static final long CLOSING_MILLIS = 4 * Deadlines.SICKNESS;

  /** Covers a lot's last storm, and the change of owner that would otherwise begin before it. */
  private static final long NEAR_MILLIS = 5000;

  private final Proposer proposer;
  private final AuctionMachine auction;
  private final int shard;
  private final ShardClock clock;
  private final Loop loop;
  private final Publisher publisher;
  private final Leases leases;
  private final ChangingSales changing = new ChangingSales();

  /** On the shard's clock. The other times are the loop's. */
  private SaleTimes through;

  private final long ownedAt;
  private final long inheritedRetriesUntil;
  private SaleTimes followed;
  private long strainedAt = NEVER;
  private long hammerWaitedAt = NEVER;
  private boolean isHammerWanting;
  private Set<String> hammerSales = Set.of();
  private long reviewedAt = NEVER;
  private long reviewedChanges;
  private long reviewedWanted;

  /** When the first end that waits for a lane with no lease will have waited long enough. */
  private long givesUpAt = Long.MAX_VALUE;

  /** While the shard's time is in doubt no timed end becomes final. Hammers need no clock. */
  private boolean disputed;

  /**
   * In format 3 leases are only in memory, and an owner starts from the lanes that its node knows.
   */
  private boolean logsLeases;

  private final boolean mayLackLanes;

  public Finality(
      Proposer proposer, AuctionMachine auction, ShardClock clock, Loop loop, Publisher publisher) {
    this.proposer = proposer;
    this.auction = auction;
    shard = proposer.shard();
    this.clock = clock;
    this.loop = loop;
    this.publisher = publisher;
    ownedAt = loop.millis();
    through = auction.heard();
    inheritedRetriesUntil = auction.givenBackAt() - offset() + Deadlines.GAP;
    LeaseTable logged = auction.leases();
    logsLeases = logged != null;
    mayLackLanes = logged == null && auction.openLots() > 0;
    boolean shut = auction.lastStamp() - through.shared() >= Deadlines.SILENCE;
    LeaseTable table = logged == null ? presumedLeases() : logged;
    leases = new Leases(this, table, ownedAt, clock.now(), through().earliest() - offset(), shut);
    followed = SaleTimes.all(leases.watermark());
  }

  private LeaseTable presumedLeases() {
    LeaseTable.Builder table = LeaseTable.newBuilder();
    for (LaneReport lane : reports()) {
      if (lane.stage() != LaneReport.Stage.STARTING
          && lane.stage() != LaneReport.Stage.STOPPED
          && lane.stage() != LaneReport.Stage.ELSEWHERE
          && ownedAt - lane.heardAt() < Deadlines.SILENCE + Deadlines.GAP) {
        table.addLeasesBuilder().setLane(lane.lane()).setGateway(lane.gateway());
      }
    }
    return table.build();
  }

  /** Timed ends up to these times of the shard's may be made final. */
  public SaleTimes through() {
    if (!hasTimedLots()) {
      through = SaleTimes.all(Math.max(through.shared(), clock.now()));
    }
    return through;
  }

  /** Likewise for an entry with this stamp. */
  public SaleTimes through(long stamp) {
    return through().map(time -> Math.min(time, stamp));
  }

  /** A hammer that was due by this time may fall. */
  long watermark(String sale) {
    return isGathering() ? NEVER : leases.watermark(sale);
  }

  /** Whether a hammer may fall in this sale at all. */
  boolean isOpen(String sale) {
    return leases.isOpen(sale);
  }

  /** Until this time the sale's bidders may be retrying, or moving to another gateway. */
  long retriesUntil(String sale) {
    return Math.max(inheritedRetriesUntil, leases.retriesUntil(sale));
  }

  /** When an end next becomes final with no news, or {@code Long.MAX_VALUE}. */
  long givesUpAt() {
    return givesUpAt;
  }

  /** Whether a timed end is so near that a new watermark should be reviewed now. */
  public boolean isUrgent() {
    return (isAnEndDue() || loop.millis() >= reviewedAt + EARLY_REVIEW_MILLIS) && awaitsAnEnd();
  }

  private boolean awaitsAnEnd() {
    return hasTimedLots()
        && auction.nextDeadline() <= clock.now() + Deadlines.SLACK
        && !auction.isAnyDueBy(through);
  }

  private boolean isAnEndDue() {
    return auction.nextDeadline() <= clock.now();
  }

  /** An end that waits for its own sale's bids must not hide the next, in another sale. */
  private long awaitedEnd() {
    if (!awaitsAnEnd()) {
      return NEVER;
    }
    long vouched = earliestTime(leases.sharedWatermark());
    long next = auction.nextDeadlineAfter(vouched);
    return next <= clock.now() + Deadlines.SLACK ? next : vouched;
  }

  /** Whether a lot ends within seconds, or a hammer has just been waiting. */
  public boolean isNearAClose() {
    return (hasTimedLots() && auction.nextDeadline() < clock.now() + NEAR_MILLIS)
        || loop.millis() < hammerWaitedAt + Deadlines.GAP;
  }

  /** For an operator: why this end, on the shard's clock, is not final. */
  String awaited(String sale, long end) {
    if (disputed) {
      return "the clocks' agreement";
    }
    return isGathering()
        ? "gateways that may not have reached this node yet"
        : leases.awaited(sale, latestDate(end), loop.millis());
  }

  /** Call for each client's command that is queued, and give it the answer that this returns. */
  public Completion queued(ByteString command, Completion answer) {
    return changing.add(command, answer);
  }

  public boolean isGivingBack() {
    return leases.isGivingBack();
  }

  public void oweShortGap(String sale) {
    leases.oweShortGap(sale);
    reviewedAt = NEVER;
  }

  /** Notes that a gap was owed because this lane could not date a bid. */
  public void movedAnEnd(long lane) {
    leases.movedAnEnd(lane, loop.millis());
  }

  /** Notes that the owner is slow, so that no lane is to blame for turning bids away. */
  void strained() {
    strainedAt = loop.millis();
  }

  public GatewayHeartbeat.Lease leaseOf(long lane) {
    return leases.leaseOf(lane);
  }

  public boolean isBarred(long lane) {
    return leases.isBarred(lane);
  }

  public int guestLeases() {
    return (int)
        publisher.lanes().all().stream()
            .filter(lane -> lane.isGuest() && leaseOf(lane.id()) == GatewayHeartbeat.Lease.HELD)
            .count();
  }

  public Collection<SickGateway> sickGateways() {
    return leases.sickGateways(loop.millis());
  }

  /**
   * Call on each turn. A review costs a look at every lane, so there is one only when it may
   * matter.
   *
   * @param hammerAt the time that a hammer is waiting for the watermark to reach, or {@code NEVER}
   * @param hammering the sales in which one waits
   */
  public void drive(long hammerAt, Set<String> hammering) {
    long now = loop.millis();
    if (!hammering.isEmpty()) {
      hammerWaitedAt = now;
      // A jam at the doors may hold a new hammer that the watermark has already reached.
      reviewedAt = hammerSales.containsAll(hammering) ? reviewedAt : NEVER;
    }
    hammerSales = hammering;
    isHammerWanting = hammerAt != NEVER;
    long end = awaitedEnd();
    long wanted = Math.max(hammerAt, end == NEVER ? NEVER : latestDate(end));
    long changes = publisher.lanes().changes();
    if (now >= Math.min(reviewedAt + reviewPeriod(wanted, changes), givesUpAt)) {
      reviewedAt = now;
      givesUpAt = Long.MAX_VALUE;
      reviewedChanges = changes;
      reviewedWanted = wanted;
      review(now, wanted);
    }
  }

  private long reviewPeriod(long wanted, long changes) {
    if (wanted == NEVER) {
      return REVIEW_MILLIS;
    }
    if (wanted != reviewedWanted) {
      return 1;
    }
    if (changes == reviewedChanges) {
      return Ticker.TICK_MILLIS;
    }
    return isAnEndDue() || !hammerSales.isEmpty() ? 1 : EARLY_REVIEW_MILLIS;
  }

  private void review(long now, long wanted) {
    if (!logsLeases && auction.keepsLeases()) {
      logsLeases = true;
      leases.logTable();
    }
    strainedAt = proposer.isFull() ? now : strainedAt;
    through = through().map(time -> Math.max(time, auction.movedThrough()));
    if (disputed && !clock.isDisputed()) {
      leases.oweEverySale(through.shared() - offset());
    }
    disputed = clock.isDisputed() && hasTimedLots();
    long stamp = clock.now();
    leases.review(
        new Leases.Situation(
            now,
            stamp,
            through.shared() - offset(),
            auction.outage().minus(offset()),
            wanted,
            auction.openLots() > 0,
            isClosing(auction.nextDeadline()),
            now - strainedAt < STRAINED_MILLIS,
            logsLeases),
        reports());
    // No end may become final after the time from which a gap is about to move it.
    if (!leases.isGivingBack()) {
      followWatermark();
    }
  }

  /** An old watermark says nothing of the time that the shard's clock has since stepped over. */
  private void followWatermark() {
    if (isGathering()) {
      return;
    }
    SaleTimes watermarks = timedWatermarks();
    if (!disputed) {
      Map<String, Long> behind = new HashMap<>(through.behind());
      behind.putAll(watermarks.behind());
      behind.replaceAll(
          (sale, _) -> follow(through.of(sale), watermarks.of(sale), followed.of(sale)));
      through =
          new SaleTimes(follow(through.shared(), watermarks.shared(), followed.shared()), behind);
    }
    followed = followed.combine(watermarks, Math::max);
  }

  private long follow(long finalAt, long watermark, long before) {
    return watermark > before ? Math.max(finalAt, earliestTime(watermark)) : finalAt;
  }

  /** Sales part only when one's end would wait for another's bids, so most entries list none. */
  private SaleTimes timedWatermarks() {
    long offset = offset();
    long furthest = leases.sharedWatermark() + offset;
    if (auction.nextDeadline() > furthest) {
      return SaleTimes.all(leases.watermark());
    }
    SaleTimes own = leases.watermarks(() -> salesThatMayEndBy(furthest));
    Map<String, Long> straggling = new HashMap<>();
    for (String sale : leases.salesWithStragglers()) {
      long end = auction.nextDeadline(sale);
      if (end <= own.shared() + offset) {
        straggling.put(sale, Math.max(end - 1 - offset, leases.watermark(sale)));
        long waitEnds = end - offset + Deadlines.STRAGGLING;
        givesUpAt = waitEnds > reviewedAt ? Math.min(givesUpAt, waitEnds) : givesUpAt;
      }
    }
    own = own.combine(new SaleTimes(own.shared(), straggling), Math::min);
    boolean parts =
        auction.features().hasFinalityBySale() && auction.isAnyDueBy(own.map(this::earliestTime));
    return parts ? own : SaleTimes.all(Math.min(own.earliest(), leases.watermark()));
  }

  private List<String> salesThatMayEndBy(long time) {
    return Stream.concat(auction.salesDueBy(time).stream(), changing.all().stream()).toList();
  }

  @Override
  public boolean isClosing(String sale) {
    return isClosing(auction.nextDeadline(sale));
  }

  private boolean isClosing(long end) {
    return end - clock.now() < CLOSING_MILLIS || loop.millis() - hammerWaitedAt < Deadlines.GAP;
  }

  @Override
  public boolean mayBeWaiting(String sale) {
    return isHammerWanting
        || !auction.features().hasFinalityBySale()
        || auction.nextDeadline(sale) <= clock.now() + Deadlines.SLACK;
  }

  @Override
  public String houseOf(String sale) {
    return auction.houseOf(sale);
  }

  @Override
  public void log(List<Gap> gaps, @Nullable LeaseTable table) {
    followWatermark();
    List<ByteString> commands = new ArrayList<>();
    for (Gap gap : gaps) {
      long from = Math.max(through.of(gap.sale()), earliestTime(gap.from()));
      String sale = logsLeases ? gap.sale() : Gap.EVERY_SALE;
      commands.add(LeaseCommands.gap(sale, from, gap.since() + offset()));
    }
    if (table != null && logsLeases) {
      commands.add(
          LeaseCommands.table(
              auction.features().joinsGaps() ? table : table.toBuilder().clearFaultAt().build()));
    }
    if (commands.isEmpty()) {
      leases.committed();
      return;
    }
    ByteString last = commands.removeLast();
    commands.forEach(command -> proposer.enqueue(command, (_, _) -> {}));
    proposer.enqueue(
        last,
        (status, _) -> {
          if (status == Status.OK) {
            reviewedAt = NEVER;
            leases.committed();
          }
        });
  }

  @Override
  public List<String> salesDueWithin(long millis) {
    return auction.salesDueBy(clock.now() + millis);
  }

  @Override
  public Set<String> salesEndingWithin(long millis) {
    Set<String> sales = new HashSet<>(hammerSales);
    sales.addAll(salesDueWithin(millis));
    return sales;
  }

  @Override
  public void ask(long lane) {
    publisher.ask(lane);
  }

  @Override
  public void tell(long lane) {
    publisher.tell(lane);
  }

  @Override
  public void note(Leases.Event event, String gateway, String symptom) {
    LOG.atLevel(event == Leases.Event.READMITTED ? Level.INFO : Level.WARN)
        .addKeyValue("shard", shard)
        .addKeyValue("gateway", gateway)
        .addKeyValue("symptom", symptom)
        .log(
            switch (event) {
              case HOLDS_AN_END -> "a gateway is holding up a close or a hammer";
              case REVOKED -> "revoked a gateway's lease";
              case EXPIRED -> "a gateway's lease expired";
              case READMITTED -> "a gateway regained its lease";
            });
  }

  private List<LaneReport> reports() {
    LaneLinks lanes = publisher.lanes();
    // Every lane names much the same sales, and only the database can say that one is not here.
    Map<String, Boolean> here = new HashMap<>();
    Function<String, Boolean> lookUp = auction::hasSale;
    Predicate<String> hasSale = sale -> here.computeIfAbsent(sale, lookUp);
    return lanes.all().stream()
        .map(link -> link.report(shard, ownedAt, lanes.hasDied(link, shard), hasSale))
        .toList();
  }

  private boolean hasTimedLots() {
    return auction.waitsForWatermarks() && auction.needsTicks();
  }

  /** Whether the log names no lanes, and this node is so new that some may be yet to reach it. */
  private boolean isGathering() {
    return mayLackLanes && loop.millis() - Deadlines.GAP < publisher.lanes().firstHeardAt();
  }

  /** The earliest time of the shard's that a lane's date can stand for. */
  private long earliestTime(long date) {
    return date + offset() - clock.lateness(date);
  }

  /** The latest date that a lane can give to a time of the shard's. */
  private long latestDate(long time) {
    long date = time - offset();
    return date + clock.lateness(date);
  }

  /** What to add to a time of the loop's, to get the shard's. */
  private long offset() {
    return clock.now() - loop.millis();
  }
}
