package gavel.auction.view;

import gavel.auction.state.Access;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Sale;
import gavel.auction.state.Strikes;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.LoggedEvent;
import gavel.protocol.auction.store.ShardRecord;
import gavel.protocol.house.FeedPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a house's events, or one sale's, in the order of the shard's log. It writes nothing, and
 * keeps nothing for a reader: each brings its own position.
 */
public final class EventFeed {
  private static final int MAX_EVENTS = 1000;
  private static final int MAX_BYTES = 512 << 10;

  /** So that a filter which finds nothing holds the shard no longer than two full pages do. */
  private static final int MAX_VISITED = 2 * MAX_EVENTS;

  private record HouseEpoch(String house, long epoch) {}

  private final WorkingSet workingSet;
  private final History history;
  private final Maximums maximums;
  private final Map<HouseEpoch, FeedPosition> lineages = new HashMap<>();

  public EventFeed(WorkingSet workingSet) {
    this.workingSet = workingSet;
    history = workingSet.history;
    maximums = new Maximums(workingSet);
  }

  public Result answer(Query query) {
    Sale sale = null;
    if (query.getKind() == Query.Kind.EVENTS) {
      sale = workingSet.findSale(query.getSale());
      if (sale == null) {
        return workingSet.missing(query.getActor(), query.getSale());
      }
      if (!Access.isOfHouse(query.getActor(), sale)) {
        return Access.noSuchSale(query.getSale());
      }
    }
    if (!Access.hasRole(query.getActor(), Role.VIEWER)) {
      return Code.FORBIDDEN.result("this needs the role viewer");
    }
    if (!workingSet.shard.features().appendsEvents()) {
      return Code.UPGRADING.result("the feed begins once the upgrade is complete");
    }
    String house = query.getActor().getHouse();
    FeedPosition after = query.hasPosition() ? query.getPosition() : at(house, 0);
    if (query.getFromNow()) {
      after = at(house, end(house, sale));
    } else if (isForeign(house, after)) {
      return Code.INVALID.result("after is not a cursor of this feed");
    }
    boolean viewer = query.getActor().getRole() == Role.VIEWER;
    Predicate<LoggedEvent> isSecret = event -> viewer && isOnOffer(event);
    int limit = Math.clamp(query.getLimit(), 1, MAX_EVENTS);
    return Result.newBuilder()
        .setFeed(read(house, sale, after, limit, _ -> true, isSecret))
        .build();
  }

  /** For a webhook, which is told no maximum. */
  public FeedPage read(String house, FeedPosition after, int limit, Predicate<Event.Type> wanted) {
    return read(house, null, after, limit, wanted, _ -> true);
  }

  private FeedPage read(
      String house,
      @Nullable Sale sale,
      FeedPosition after,
      int limit,
      Predicate<Event.Type> wanted,
      Predicate<LoggedEvent> isSecret) {
    FeedPage loss = loss(house, sale, after);
    if (loss != null) {
      return loss;
    }
    long end = end(house, sale);
    // A reader of one sale may be past the start of another sale's strike.
    long next = Math.max(end, Math.min(after.getPosition(), history.end(house)));
    var page = FeedPage.newBuilder().setNext(at(house, next));
    int[] visited = {0};
    int[] bytes = {0};
    History.Visitor visitor =
        (position, logged) -> {
          if (position > end) {
            return false;
          }
          boolean isWanted = !logged.hasEvent() || wanted.test(logged.getEvent().getType());
          if (isWanted && isDeleted(logged)) {
            noteDeleted(house, position, page);
          } else if (isWanted) {
            FeedEvent event = event(position, logged, isSecret);
            bytes[0] += event.getSerializedSize();
            page.addEvents(event);
          }
          if (page.getEventsCount() == limit
              || bytes[0] >= MAX_BYTES
              || ++visited[0] == MAX_VISITED) {
            page.setNext(at(house, position)).setMore(true);
          }
          return !page.getMore();
        };
    if (sale == null) {
      history.readHouse(house, after.getPosition(), visitor);
    } else {
      history.readSale(sale, after.getPosition(), visitor);
    }
    return page.build();
  }

  private boolean isDeleted(LoggedEvent logged) {
    return !logged.hasEvent()
        || (logged.getEvent().getType() != Event.Type.SALE_DELETED
            && workingSet.deletions.isDeleted(logged.getSale()));
  }

  /** One notice stands for all that follow each other. */
  private void noteDeleted(String house, long position, FeedPage.Builder page) {
    int last = page.getEventsCount() - 1;
    if (last >= 0 && page.getEvents(last).hasDeletedIn()) {
      page.getEventsBuilder(last).setPosition(position);
    } else {
      long began = Objects.requireNonNull(history.at(house, 1)).getEvent().getAt();
      page.addEventsBuilder().setPosition(position).setDeletedIn(began);
    }
  }

  /** The last position that may be read. A strike's events wait until it is done. */
  private long end(String house, @Nullable Sale sale) {
    return Strikes.of(workingSet.shard, house)
        .filter(strike -> sale == null || strike.getSale().equals(sale.id))
        .mapToLong(ShardRecord.Strike::getAfter)
        .min()
        .orElseGet(() -> history.end(house));
  }

  private FeedEvent event(long position, LoggedEvent logged, Predicate<LoggedEvent> isSecret) {
    Event event = logged.getEvent();
    if (Maximums.tellsAMaximum(event) && isSecret.test(logged)) {
      event = Maximums.withheld(event.toBuilder()).build();
    }
    return FeedEvent.newBuilder()
        .setPosition(position)
        .setSale(logged.getSale())
        .setLot(logged.getLot())
        .setEvent(event)
        .setPreviousLeader(previousLeader(logged))
        .build();
  }

  /**
   * Carried bids repeat changes of leader that readers have seen. So they show only one, and only
   * if it is news: from who led the old lot to who leads the new. Those that were carried before
   * format 6 stay as readers got them.
   */
  private String previousLeader(LoggedEvent logged) {
    Event bid = logged.getEvent();
    if (bid.getCarriedFrom() == 0
        || bid.getType() != Event.Type.BID_ACCEPTED
        || !bid.getLeading()) {
      return logged.getPreviousLeader();
    }
    Sale sale = Objects.requireNonNull(workingSet.findSale(logged.getSale()));
    var lot = workingSet.peekLot(sale, logged.getLot()).state;
    if (!lot.hasBeatsOldLeader()) {
      return logged.getPreviousLeader();
    }
    return lot.getBeatsOldLeader() == bid.getSequence()
        ? workingSet.peekLot(sale, lot.getReofferOf()).state.getLeader()
        : bid.getBidder();
  }

  /**
   * A page that says only that there has been a recovery since the reader's last, or null. Its
   * position is taken back to what both histories share, so that nothing new is passed over.
   */
  private @Nullable FeedPage loss(String house, @Nullable Sale sale, FeedPosition after) {
    var shard = workingSet.shard.state;
    if (after.getEpoch() == shard.getEpoch()) {
      return null;
    }
    long kept =
        after.hasEpochBegan()
            ? lastWhere(house, (position, epoch) -> epoch == epochAt(after, position))
            : lastOfEpoch(house, after.getEpoch());
    // A shard or a sale that was lost whole may have been made again, with no recovery of its own.
    boolean madeAgain =
        kept < after.getPosition()
            || (sale != null && sale.record().getCreatedEpoch() > after.getEpoch());
    if (shard.getRecovered() <= after.getEpoch() && !madeAgain) {
      return null;
    }
    long position = Math.min(kept, after.getPosition());
    var page = FeedPage.newBuilder().setNext(at(house, position)).setMore(true);
    LoggedEvent last = history.at(house, kept);
    page.addEventsBuilder()
        .setPosition(position)
        .setSale(sale == null ? "" : sale.id)
        .getLostBuilder()
        .setEpoch(shard.getEpoch())
        .setKept(kept)
        .setSince(last == null ? 0 : last.getEvent().getAt());
    return page.build();
  }

  /** The last position that was written in this epoch or before it, or 0. */
  private long lastOfEpoch(String house, long epoch) {
    return lastWhere(house, (_, its) -> its <= epoch);
  }

  /** In the reader's history. Two that have one epoch at a position share all up to there. */
  private static long epochAt(FeedPosition reader, long position) {
    return position > reader.getEpochBegan()
        ? reader.getEpoch()
        : reader.getEarlierEpochsList().stream()
            .filter(it -> position > it.getBegan())
            .mapToLong(FeedPosition.EarlierEpoch::getEpoch)
            .findFirst()
            .orElse(0);
  }

  /** The test takes a position and its epoch, and holds up to some position and no further. */
  private long lastWhere(String house, BiPredicate<Long, Long> test) {
    long low = 0;
    long high = history.end(house);
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (test.test(middle, epochOf(house, middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Whether this history can never have given the position out. */
  private boolean isForeign(String house, FeedPosition after) {
    long epoch = workingSet.shard.state.getEpoch();
    return after.getPosition() < 0
        || Long.compareUnsigned(after.getEpoch(), epoch) > 0
        || (after.getEpoch() == epoch && after.getPosition() > history.end(house));
  }

  private boolean isOnOffer(LoggedEvent event) {
    Sale sale = Objects.requireNonNull(workingSet.findSale(event.getSale()));
    return maximums.isOnOffer(sale, event.getLot());
  }

  private FeedPosition at(String house, long position) {
    long epoch = workingSet.shard.state.getEpoch();
    FeedPosition lineage =
        epoch > 0 && workingSet.shard.features().tracesFeedEpochs()
            ? lineages.computeIfAbsent(new HouseEpoch(house, epoch), _ -> lineage(house, epoch))
            : FeedPosition.getDefaultInstance();
    return lineage.toBuilder().setPosition(position).setEpoch(epoch).build();
  }

  private FeedPosition lineage(String house, long epoch) {
    long began = lastOfEpoch(house, epoch - 1);
    var lineage = FeedPosition.newBuilder().setEpochBegan(began);
    while (began > 0 && epochOf(house, began) > 0) {
      long earlier = epochOf(house, began);
      began = lastOfEpoch(house, earlier - 1);
      lineage.addEarlierEpochsBuilder().setEpoch(earlier).setBegan(began);
    }
    return lineage.build();
  }

  private long epochOf(String house, long position) {
    return history.epochAt(house, position);
  }
}
