package gavel.auction.bidding;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.store.EncodedEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * The one place where a lot's bids are read back. Its moves are the events that shaped its bidding:
 * accepted bids, asks, and maximums that were cut or lowered. Each names the one before it, so they
 * are found without decoding the refusals between them, and cost no write of their own.
 */
public final class Moves {
  /** The most events that one walk decodes. See journal/striking-a-bid.md for what they cost. */
  static final int MAX_READ = 25_000;

  private final Records records;
  private final Sale sale;
  private final Lot lot;

  /** The run of events in hand, of which those from {@link #unread} on have been passed. */
  private IntFunction<Event> run;

  private int unread;
  private long firstOfRun;

  private Moves(Records records, Sale sale, Lot lot) {
    this.records = records;
    this.sale = sale;
    this.lot = lot;
    run = lot.newEvents::get;
    unread = lot.newEvents.size();
    firstOfRun = unread == 0 ? Long.MAX_VALUE : run.apply(0).getSequence();
  }

  /** Call for each new event, once the lot has counted it. */
  public static void link(Shard shard, Lot lot, Event.Builder event) {
    if (isMove(event.getType()) && shard.rules().linksMoves()) {
      event.setPreviousMove(lot.state.getLastMove());
      lot.state.setLastMove(lot.state.getEvents());
    }
  }

  /**
   * Visits a lot's moves, newest first, for as long as the visitor returns true.
   *
   * @return false if that would take more than {@link #MAX_READ} events
   */
  public static boolean walk(Records records, Sale sale, Lot lot, Predicate<Event> visitor) {
    return new Moves(records, sale, lot).walk(visitor);
  }

  private boolean walk(Predicate<Event> visitor) {
    int allowance = MAX_READ;
    long oldest = Long.MAX_VALUE;
    for (long next = lot.state.getLastMove(); next != 0; ) {
      if (allowance-- == 0) {
        return false;
      }
      Event move = find(next);
      if (!visitor.test(move) || move.getType() == Event.Type.LOT_CREATED) {
        return true;
      }
      oldest = next;
      next = move.getPreviousMove();
    }
    List<Event> unlinked = eventsBefore(oldest, allowance);
    if (unlinked.size() > allowance) {
      return false;
    }
    for (Event event : unlinked.reversed()) {
      if (isMove(event.getType()) && !visitor.test(event)) {
        break;
      }
    }
    return true;
  }

  /** A lot's creation counts, so that a walk knows when it has seen them all. */
  private static boolean isMove(Event.Type type) {
    return switch (type) {
      case LOT_CREATED, BID_ACCEPTED, ASK_SET, MAXIMUM_CUT, MAXIMUM_LOWERED -> true;
      default -> false;
    };
  }

  /** Sequences rise by one, except where a recovery made them jump. */
  private Event find(long sequence) {
    if (sequence < firstOfRun) {
      loadChunkWith(sequence);
    }
    unread = (int) Math.min(unread, sequence - firstOfRun + 1);
    Event event;
    do {
      event = run.apply(--unread);
    } while (event.getSequence() != sequence);
    return event;
  }

  private void loadChunkWith(long sequence) {
    var chunk = records.first(history(), ByteString.copyFrom(history().number(sequence).bytes()));
    if (chunk == null) {
      throw new IllegalStateException("lot " + lot.id() + " lacks event " + sequence);
    }
    EncodedEvents events = Records.parse(chunk.getValue(), EncodedEvents.parser());
    run = index -> Records.parse(events.getEvents(index).toByteArray(), Event.parser());
    unread = events.getEventsCount();
    firstOfRun = run.apply(0).getSequence();
  }

  /** Those from before format 4, which have no links. It stops once it has too many. */
  private List<Event> eventsBefore(long sequence, int most) {
    List<Event> events = new ArrayList<>();
    records.scanAfter(
        history(),
        history().number(0),
        (_, value) -> {
          List<Event> chunk = Records.parse(value, EventPage.parser()).getEventsList();
          chunk.stream().filter(it -> it.getSequence() < sequence).forEach(events::add);
          return chunk.getLast().getSequence() < sequence && events.size() <= most;
        });
    lot.newEvents.stream().filter(it -> it.getSequence() < sequence).forEach(events::add);
    return events;
  }

  private Keys history() {
    return Keys.history(sale.id, lot.id());
  }
}
