package gavel.auction.state;

import gavel.auction.bidding.Moves;
import gavel.auction.query.Page;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import java.util.List;

/** The audit trails of lots and sales. An entry's events are stored together, a chunk a write. */
public final class History {
  private static final int CHUNK_EVENTS = 128;

  private final Records records;
  private final Shard shard;

  History(Records records, Shard shard) {
    this.records = records;
    this.shard = shard;
  }

  /** An event that says which member of staff did it, and why. */
  public static Event.Builder byStaff(Event.Type type, Command command) {
    return Event.newBuilder()
        .setType(type)
        .setKey(command.getKey())
        .setBy(command.getActor().getSubject())
        .setReason(command.getActor().getReason());
  }

  /** Records something that has just happened to a lot, and has the lot saved. */
  public void add(Sale sale, Lot lot, Event.Builder event) {
    var state = lot.state;
    state.setEvents(shard.next(state.getEvents()));
    Moves.link(shard, lot, event);
    lot.newEvents.add(
        event
            .setSequence(state.getEvents())
            // A delayed bid may yet follow, and a lot's history never goes back in time.
            .setAt(lot.isEnding(sale, shard) ? state.getEndsAt() - 1 : shard.now())
            .setPrice(state.getPrice())
            .setVersion(shard.version(lot))
            .setEndsAt(state.getEndsAt())
            .setStatus(state.getStatus())
            .build());
    sale.changed(lot);
    Editions.note(shard, sale, lot.id(), event.getType());
  }

  public void add(Sale sale, Event.Builder event) {
    sale.state.setEvents(shard.next(sale.state.getEvents()));
    sale.newEvents.add(event.setSequence(sale.state.getEvents()).setAt(shard.now()).build());
    Editions.note(shard, sale, "", event.getType());
  }

  /** Writes the events and empties the list. */
  void save(String sale, String lot, List<Event> events) {
    for (int from = 0; from < events.size(); from += CHUNK_EVENTS) {
      List<Event> chunk = events.subList(from, Math.min(events.size(), from + CHUNK_EVENTS));
      records.put(
          Keys.history(sale, lot).number(chunk.getLast().getSequence()),
          EventPage.newBuilder().addAllEvents(chunk).build());
    }
    events.clear();
  }

  public void read(String sale, String lot, long after, Page<Event> page) {
    records.scanAfter(
        Keys.history(sale, lot),
        Keys.history(sale, lot).number(after),
        (_, chunk) -> {
          for (Event event : Records.parse(chunk, EventPage.parser()).getEventsList()) {
            long sequence = event.getSequence();
            if (sequence > after && !page.add(Long.toString(sequence), event)) {
              return false;
            }
          }
          return true;
        });
  }
}
