package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.store.LoggedEvent;
import gavel.protocol.auction.store.Packed;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The audit trails of lots and sales. Each event is appended once, to its house's {@link EventLog}.
 * A lot's history, a sale's own, and all of a sale's events are each a {@link Trail} into that.
 */
public final class History {
  /** Before there is a log, an entry's events are stored in rows of up to this many. */
  private static final int ROW_EVENTS = 128;

  /** Receives events in the order of the log. */
  public interface Visitor {
    /** Returns whether to go on. */
    boolean visit(long position, LoggedEvent event);
  }

  private final Records records;
  private final Shard shard;
  private final Cache cache;
  private final LateRows lateRows;
  private final Cache.Shelf<String, EventLog> logs;
  private final LoggedEvent.Builder plain = LoggedEvent.newBuilder();

  /** The houses whose logs the entry being applied has added to. */
  final List<String> grown = new ArrayList<>();

  History(Records records, Shard shard, Cache cache, LateRows lateRows) {
    this.records = records;
    this.shard = shard;
    this.cache = cache;
    this.lateRows = lateRows;
    logs = cache.newShelf();
  }

  /** An event that says which member of staff did it, and why. */
  public static Event.Builder byStaff(Event.Type type, Command command) {
    return Event.newBuilder()
        .setType(type)
        .setKey(command.getKey())
        .setBy(command.getActor().getSubject())
        .setReason(command.getActor().getReason());
  }

  /** The time of a lot's next event. A delayed bid may yet follow, and it may not go back. */
  public long timeOf(Sale sale, Lot lot) {
    return lot.isEnding(sale, shard) ? lot.state.getEndsAt() - 1 : shard.now();
  }

  /** Records something that has just happened to a lot, and has the lot saved. */
  public void add(Sale sale, Lot lot, Event.Builder event) {
    add(sale, lot, event, plain.clear());
  }

  /**
   * The same for a bidder's bid, whose record is also its stored answer.
   *
   * @param record what the answer needs besides the event. The rest is filled in.
   * @return its position in the log, or 0 if the shard has none yet
   */
  public long add(Sale sale, Lot lot, Event.Builder event, LoggedEvent.Builder record) {
    var state = lot.state;
    long last = state.getEvents();
    state.setEvents(shard.next(last));
    Moves.link(shard, lot, event);
    Event built =
        event
            .setSequence(state.getEvents())
            .setAt(timeOf(sale, lot))
            .setPrice(state.getPrice())
            .setVersion(shard.version(lot))
            .setEndsAt(state.getEndsAt())
            .setStatus(state.getStatus())
            .build();
    record.setLot(lot.id()).setEvent(built);
    if (tellsOfEnd(sale, lot, built) && shard.features().datesCorrections()) {
      sale.state.setEndsToldThrough(Math.max(sale.state.getEndsToldThrough(), built.getEndsAt()));
    }
    sale.changed(lot);
    Editions.note(shard, sale, lot.id(), event.getType());
    if (!shard.features().appendsEvents()) {
      lot.newEvents.add(built);
      return 0;
    }
    if (event.getType() == Event.Type.BID_ACCEPTED) {
      record.setPreviousLeader(lot.previousLeader);
    }
    return append(sale, record, lot.trail(), last);
  }

  private static boolean tellsOfEnd(Sale sale, Lot lot, Event event) {
    if (event.getAt() < event.getEndsAt() || !sale.isTimed()) {
      return false;
    }
    return switch (event.getType()) {
      case BID_REFUSED -> !lot.isClosed() && lot.isOver(sale, event.getAt());
      case CLOSED -> lot.is(LotStatus.SOLD) || lot.is(LotStatus.PASSED);
      default -> false;
    };
  }

  public void add(Sale sale, Event.Builder event) {
    long last = sale.state.getEvents();
    sale.state.setEvents(shard.next(last));
    Event built = event.setSequence(sale.state.getEvents()).setAt(shard.now()).build();
    Editions.note(shard, sale, "", event.getType());
    if (shard.features().appendsEvents()) {
      append(sale, plain.clear().setEvent(built), sale.ownTrail, last);
      sale.state.setTrail(sale.ownTrail.bytes());
    } else {
      sale.newEvents.add(built);
    }
  }

  /** An event that only the house's feed has, so that it needs none of the sale's rows. */
  void addLast(Sale sale, Event.Builder event) {
    sale.state.setEvents(shard.next(sale.state.getEvents()));
    append(
        sale, plain.clear().setEvent(event.setSequence(sale.state.getEvents()).setAt(shard.now())));
  }

  private long append(Sale sale, LoggedEvent.Builder record) {
    String house = sale.record().getHouse();
    EventLog log = log(house);
    long position = log.append(record.setSale(sale.id).setEpoch(shard.state.getEpoch()).build());
    cache.reweigh(log, Weights.of(log));
    lateRows.add(log);
    if (!grown.contains(house)) {
      grown.add(house);
    }
    return position;
  }

  private long append(Sale sale, LoggedEvent.Builder record, Trail trail, long lastSequence) {
    long position = append(sale, record);
    if (trail.isFull() || record.getEvent().getSequence() != lastSequence + 1) {
      trail.seal(records, Keys.trail(sale.id, record.getLot()).number(lastSequence));
    }
    trail.add(position);
    Trail all = feed(sale);
    if (all.isFull()) {
      all.seal(records, Keys.feed(sale.id).number(all.last()));
    }
    all.add(position);
    lateRows.add(sale);
    return position;
  }

  /** Writes events that are in no log, and empties the list. */
  void save(String sale, String lot, List<Event> events) {
    for (int from = 0; from < events.size(); from += ROW_EVENTS) {
      List<Event> row = events.subList(from, Math.min(events.size(), from + ROW_EVENTS));
      records.put(
          Keys.history(sale, lot).number(row.getLast().getSequence()),
          EventPage.newBuilder().addAllEvents(row).build());
    }
    events.clear();
  }

  public Timeline of(Sale sale, Lot lot) {
    return new Timeline(
        records,
        sale.id,
        lot.id(),
        lot.newEvents,
        lot.trail(),
        lot.state.getEvents(),
        reader(sale));
  }

  /** The sale's own history. */
  public Timeline of(Sale sale) {
    return new Timeline(
        records, sale.id, "", sale.newEvents, sale.ownTrail, sale.state.getEvents(), reader(sale));
  }

  /** The last position in a house's log, or 0. */
  public long end(String house) {
    return log(house).end();
  }

  /** Null if the house's log has no such position, or no longer has. */
  public @Nullable LoggedEvent at(String house, long position) {
    EventLog log = log(house);
    return position < 1 || position > log.end() || isGone(house, position)
        ? null
        : log.reader().at(position);
  }

  private boolean isGone(String house, long position) {
    return shard.state.getHasDeletedSales()
        && position > EventLog.ROW_EVENTS
        && blockAt(house, position).filter(Packed::getGone).isPresent();
  }

  private Optional<Packed> blockAt(String house, long position) {
    Keys block = PastUnits.key(PastUnits.block(house, PastUnits.blockOf(position)));
    return Optional.ofNullable(
        shard.state.getLastPack() == 0 ? null : records.find(block, Packed.parser()));
  }

  /** The epoch of a position that the log has. It needs no pack. */
  public long epochAt(String house, long position) {
    return blockAt(house, position)
        .map(Packed::getEpoch)
        .orElseGet(() -> Objects.requireNonNull(at(house, position)).getEpoch());
  }

  /** The time of the sale's last event in the log, or 0. */
  long lastEventAt(Sale sale) {
    LoggedEvent last = at(sale.record().getHouse(), feed(sale).last());
    return last == null ? 0 : last.getEvent().getAt();
  }

  /** Of all the sale's events, in order. */
  LongStream positions(Sale sale) {
    List<byte[]> pages = new ArrayList<>();
    records.scanAfter(
        Keys.feed(sale.id), Keys.feed(sale.id).number(0), (_, page) -> pages.add(page));
    pages.add(feed(sale).bytes().toByteArray());
    return pages.stream().flatMapToLong(page -> LongStream.of(Trail.decode(page)));
  }

  /** A block that is gone is visited as one blank event, at its last position. */
  public void readHouse(String house, long after, Visitor visitor) {
    EventLog log = log(house);
    EventLog.Reader reader = log.reader();
    long first = Math.clamp(after, 0, log.end()) + 1;
    for (long position = first; position <= log.end(); position++) {
      boolean beginsRow = position == first || position % EventLog.ROW_EVENTS == 1;
      boolean gone = beginsRow && isGone(house, position);
      position = gone ? (PastUnits.blockOf(position) + 1) * PastUnits.BLOCK_EVENTS : position;
      if (!visitor.visit(position, gone ? LoggedEvent.getDefaultInstance() : reader.at(position))) {
        return;
      }
    }
  }

  /** Visits one sale's events, its lots' included, under their positions in its house's log. */
  public void readSale(Sale sale, long after, Visitor visitor) {
    EventLog.Reader reader = reader(sale);
    long[] newest = feed(sale).positions();
    boolean[] goOn = {true};
    if (newest.length > 0 && after < newest[0]) {
      records.scanAfter(
          Keys.feed(sale.id),
          Keys.feed(sale.id).number(after),
          (_, page) -> {
            goOn[0] = visit(Trail.decode(page), after, reader, visitor);
            return goOn[0];
          });
    }
    if (goOn[0]) {
      visit(newest, after, reader, visitor);
    }
  }

  private static boolean visit(long[] page, long after, EventLog.Reader reader, Visitor visitor) {
    for (long position : page) {
      if (position > after && !visitor.visit(position, reader.at(position))) {
        return false;
      }
    }
    return true;
  }

  private Trail feed(Sale sale) {
    Trail feed = sale.feed;
    if (feed == null) {
      byte[] saved = records.store().get(Keys.openFeed(sale.id).bytes());
      feed = new Trail(saved == null ? ByteString.EMPTY : ByteString.copyFrom(saved));
      sale.feed = feed;
    }
    return feed;
  }

  private EventLog.Reader reader(Sale sale) {
    return log(sale.record().getHouse()).reader();
  }

  private EventLog log(String house) {
    EventLog log = logs.get(house);
    if (log == null) {
      log = new EventLog(house, records);
      logs.add(house, log, Weights.of(log));
    }
    return log;
  }
}
