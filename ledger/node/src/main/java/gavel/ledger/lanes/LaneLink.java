package gavel.ledger.lanes;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.ledger.leases.Gap;
import gavel.ledger.leases.LaneReport;
import gavel.ledger.leases.LaneReport.Stage;
import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.ports.Region;
import gavel.ports.UsualRoundTrip;
import gavel.protocol.wire.Echo;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One link from a gateway lane, and what the lane last said on it. Times are the loop's. */
public final class LaneLink {
  /** What all of one lane's links share. */
  private static final class History {
    /** The highest route seen for each shard. */
    final Map<Integer, Integer> routes = new HashMap<>();

    /** If its leases are by sale, when a watermark last named each. */
    final Map<String, Long> namedAt = new TreeMap<>();

    final UsualRoundTrip usual = new UsualRoundTrip();
    Distance distance = Distance.NONE;
    long firstHeardAt = Long.MAX_VALUE;
    long laggedAt = NEVER;
    long heartbeat = NEVER;
    long roundTrip = Deadlines.LAG;
  }

  public final Link link;
  public @Nullable Watermark watermark;
  public long heardAt;
  public long askedAt = NEVER;
  public boolean closed;
  public long requests;
  private final Map<Integer, ArrivedBids> arrived = new HashMap<>();
  private History history = new History();
  private long reportedAt;
  private boolean owedAnEcho;

  /** Whether every request that the lane had sent came ahead of its watermark. */
  private boolean hasAllRequests;

  public LaneLink(Link link) {
    this.link = link;
  }

  /** The lane's id, or until its first watermark 0, which holds no lease. */
  public long id() {
    return watermark == null ? 0 : watermark.getLane();
  }

  /** The lane's cell, or "" if it has none or has yet to say. */
  public String cell() {
    return watermark == null ? "" : watermark.getCell();
  }

  public Distance distance() {
    return history.distance;
  }

  public ArrivedBids arrived(int shard) {
    return arrived.computeIfAbsent(shard, _ -> new ArrivedBids());
  }

  public boolean isGuest() {
    return watermark != null && watermark.hasVisits();
  }

  /**
   * Whether that link shows this closed one's process to have died: it is of a later process under
   * the same name, or of one that crashed and whose probation this lane was still serving.
   */
  boolean isShownDeadBy(LaneLink other, int shard) {
    boolean wasStopped = other.watermark != null && other.watermark.getStopping();
    return link.peer().equals(other.link.peer())
        && run() != other.run()
        && (other.heardAt > heardAt || (!wasStopped && knewLeaseLost(shard)));
  }

  private boolean knewLeaseLost(int shard) {
    return watermark != null
        && watermark.getShardsList().stream()
            .anyMatch(own -> own.getShard() == shard && own.getLeaseLost());
  }

  private long run() {
    return watermark == null ? 0 : watermark.getWallClock().getGateway();
  }

  /** Whether a later copy of a request has come, whose answer may have left no record. */
  public boolean isOvertaken(Request request) {
    int route = request.getRoute();
    return history.routes.merge(request.getShard(), route, Math::max) > route;
  }

  /**
   * Takes a watermark, and returns whether it is the lane's latest.
   *
   * @param last the link that has spoken for the lane until now
   */
  boolean reported(Watermark mark, @Nullable LaneLink last, Region region, long now) {
    watermark = mark;
    reportedAt = now;
    hasAllRequests = mark.getRequestsSent() == requests;
    owedAnEcho = mark.hasSentAt();
    history = last == null ? history : last.history;
    history.firstHeardAt = Math.min(history.firstHeardAt, now);
    if (mark.getLeasesBySale()) {
      mark.getSalesInUseList().forEach(sale -> history.namedAt.put(sale, now));
      // One that answers an earlier heartbeat may have been overtaken by another link's.
      history.namedAt.values().removeIf(at -> at < mark.getHeartbeat());
    }
    long roundTrip = now - mark.getHeartbeat();
    if (mark.getHeartbeat() > history.heartbeat) {
      history.usual.took(roundTrip, now);
      history.distance = history.usual.under(region);
      boolean lostAPacket =
          mark.getPrompt()
              && !distance().isFar()
              && roundTrip - history.roundTrip > Deadlines.RETRANSMISSION;
      history.laggedAt =
          roundTrip > Deadlines.LAG + distance().lag() || lostAPacket ? now : history.laggedAt;
      history.roundTrip = roundTrip;
    }
    history.heartbeat = Math.max(history.heartbeat, mark.getHeartbeat());
    return mark.getHeartbeat() == history.heartbeat;
  }

  /** Tells the lane when its last watermark came, which bounds the error in its dates. */
  public void echo() {
    if (owedAnEcho && watermark != null) {
      owedAnEcho = false;
      var echo = Echo.newBuilder().setSentAt(watermark.getSentAt()).setReceivedAt(reportedAt);
      link.send(Message.newBuilder().setEcho(echo).build());
    }
  }

  /**
   * Reads the watermark. One that answers a heartbeat from before {@code ownedAt} vouches for
   * nothing, unless it is the last word of a lane that has stopped.
   */
  public LaneReport report(int shard, long ownedAt, boolean hasDied, Predicate<String> hasSale) {
    Watermark mark = Objects.requireNonNull(watermark);
    boolean isLastWord = closed && mark.getStopping() && mark.getCoversEveryShard();
    long heartbeat = mark.getHeartbeat() > ownedAt || isLastWord ? mark.getHeartbeat() : NEVER;
    long answered = Math.min(heartbeat, oldestInAnyHouse(mark));
    Map<String, Long> unanswered = new HashMap<>();
    for (Watermark.Unrouted bids : mark.getUnroutedList()) {
      if (hasSale.test(bids.getSale())) {
        unanswered.put(bids.getSale(), bids.getOldest());
      }
    }
    Map<String, Long> turnedAway = bySale(mark.getSalesList(), hasSale);
    boolean leaseLost = false;
    for (Watermark.Shard own : mark.getShardsList()) {
      if (own.getShard() == shard) {
        if (own.hasOldest() && own.getOldestBySaleCount() == 0) {
          answered = Math.min(answered, own.getOldest());
        }
        ArrivedBids bids = hasAllRequests ? arrived.get(shard) : null;
        long decided = bids == null ? NEVER : bids.decidedBefore(own, mark.getHeartbeat());
        own.getOldestBySaleMap()
            .forEach((sale, at) -> unanswered.merge(sale, Math.max(at, decided), Math::min));
        leaseLost = own.getLeaseLost();
        if (own.hasTurnedAwayAt()) {
          turnedAway.put(Gap.EVERY_SALE, own.getTurnedAwayAt());
        }
      }
    }
    Stage stage = stage(mark, shard);
    return new LaneReport(
        mark.getLane(),
        link.peer(),
        stage,
        history.firstHeardAt,
        heardAt,
        history.laggedAt,
        distance(),
        heartbeat,
        answered,
        unanswered,
        mark.getByHouse().getUnreadMap(),
        turnedAway,
        bySale(mark.getKeptOpenList(), hasSale),
        leaseLost,
        mark.getSuspect(),
        mark.hasVisits(),
        hasDied,
        // A broadcaster's signed-in pages may all be in its queue, so it need not be visiting.
        mark.getDoorJammed() && (mark.getLeasesBySale() || stage != Stage.ELSEWHERE),
        mark.hasKeptOutUntil() ? mark.getKeptOutUntil() : NEVER,
        mark.getSalesInUseList(),
        mark.getSalesReadList().stream().filter(hasSale).toList(),
        mark.getLeasesBySale() && mark.getHeartbeat() > ownedAt
            ? history.namedAt.keySet().stream().filter(hasSale).toList()
            : null);
  }

  private static long oldestInAnyHouse(Watermark mark) {
    if (mark.hasByHouse()) {
      return mark.getByHouse().hasAnyHouse() ? mark.getByHouse().getAnyHouse() : Long.MAX_VALUE;
    }
    return mark.hasLocating() ? mark.getLocating() : Long.MAX_VALUE;
  }

  private static Map<String, Long> bySale(List<Watermark.Sale> sales, Predicate<String> hasSale) {
    Map<String, Long> times = new HashMap<>();
    for (Watermark.Sale sale : sales) {
      if (hasSale.test(sale.getSale())) {
        times.merge(sale.getSale(), sale.getTurnedAwayAt(), Math::max);
      }
    }
    return times;
  }

  private Stage stage(Watermark watermark, int shard) {
    if (watermark.getStopping() && closed) {
      return Stage.STOPPED;
    }
    if (watermark.hasVisits() && !watermark.getVisits().getShardsList().contains(shard)) {
      return Stage.ELSEWHERE;
    }
    if (watermark.getStopping()) {
      return Stage.ASIDE;
    }
    return watermark.getStarting()
        ? Stage.STARTING
        : watermark.getLeaving() ? Stage.ASIDE : Stage.WAY_IN;
  }
}
