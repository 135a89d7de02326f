package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.store.EncodedEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the history of one lot, or a sale's own. Its first events may be in rows of their own, from
 * before the shard had an {@link EventLog}. A {@link Trail} leads to the rest.
 */
public final class Timeline {
  private final Records records;
  private final String sale;
  private final String lot;
  private final List<Event> unsaved;
  private final long[] newest;
  private final long lastSequence;
  private final EventLog.Reader log;

  /** The run of events in hand, of which those from {@link #unread} on have been passed. */
  private IntFunction<Event> run = List.<Event>of()::get;

  private int unread;
  private long firstOfRun = Long.MAX_VALUE;

  /**
   * @param unsaved the events of the entry being applied that will go in rows of their own
   */
  Timeline(
      Records records,
      String sale,
      String lot,
      List<Event> unsaved,
      Trail trail,
      long lastSequence,
      EventLog.Reader log) {
    this.records = records;
    this.sale = sale;
    this.lot = lot;
    this.unsaved = unsaved;
    this.newest = trail.positions();
    this.lastSequence = lastSequence;
    this.log = log;
  }

  /** Visits the events after a sequence, oldest first, for as long as the visitor returns true. */
  public void read(long after, Predicate<Event> visitor) {
    boolean[] goOn = {true};
    records.scanAfter(
        ownRows(),
        ownRows().number(after),
        (_, row) -> {
          goOn[0] = visit(Records.parse(row, EventPage.parser()).getEventsList(), after, visitor);
          return goOn[0];
        });
    if (!goOn[0] || !visit(unsaved, after, visitor)) {
      return;
    }
    records.scanAfter(
        pages(),
        pages().number(after),
        (key, page) -> {
          goOn[0] = visit(Trail.decode(page), pages().numberIn(key), after, visitor);
          return goOn[0];
        });
    if (goOn[0]) {
      visit(newest, lastSequence, after, visitor);
    }
  }

  /** The event with this sequence, which must be lower than the one that was asked for last. */
  public Event back(long sequence) {
    if (sequence < firstOfRun) {
      loadRunWith(sequence);
    }
    // Sequences rise by one, except where a recovery made them jump.
    unread = (int) Math.min(unread, sequence - firstOfRun + 1);
    Event event;
    do {
      event = run.apply(--unread);
    } while (event.getSequence() != sequence);
    return event;
  }

  /** The sequence before that of the event which {@link #back} gave last, or 0. */
  public long previous() {
    if (unread > 0) {
      return run.apply(unread - 1).getSequence();
    }
    if (find(firstOfRun - 1) != null) {
      return firstOfRun - 1;
    }
    // A recovery made them jump, and the store is read only forwards.
    long low = 0;
    for (long high = firstOfRun - 1; low < high; ) {
      long middle = low + (high - low) / 2;
      Event next = firstAfter(middle);
      if (next != null && next.getSequence() < firstOfRun) {
        low = next.getSequence();
      } else {
        high = middle;
      }
    }
    return low;
  }

  public @Nullable Event find(long sequence) {
    Event first = sequence < 1 || sequence > lastSequence ? null : firstAfter(sequence - 1);
    return first != null && first.getSequence() == sequence ? first : null;
  }

  private @Nullable Event firstAfter(long sequence) {
    List<Event> first = new ArrayList<>();
    read(sequence, event -> !first.add(event));
    return first.isEmpty() ? null : first.getFirst();
  }

  private static boolean visit(List<Event> events, long after, Predicate<Event> visitor) {
    return events.stream().filter(event -> event.getSequence() > after).allMatch(visitor);
  }

  /** A page's sequences rise by one, up to {@code last}. */
  private boolean visit(long[] page, long last, long after, Predicate<Event> visitor) {
    for (int i = page.length - Math.clamp(last - after, 0, page.length); i < page.length; i++) {
      if (!visitor.test(log.at(page[i]).getEvent())) {
        return false;
      }
    }
    return true;
  }

  private void loadRunWith(long sequence) {
    if (take(newest, lastSequence, sequence)) {
      return;
    }
    var page = records.first(pages(), ByteString.copyFrom(pages().number(sequence).bytes()));
    if (page != null
        && take(Trail.decode(page.getValue()), pages().numberIn(page.getKey()), sequence)) {
      return;
    }
    if (!unsaved.isEmpty() && unsaved.getFirst().getSequence() <= sequence) {
      take(unsaved::get, unsaved.size());
      return;
    }
    var row = records.first(ownRows(), ByteString.copyFrom(ownRows().number(sequence).bytes()));
    if (row == null) {
      throw new IllegalStateException("lot " + lot + " lacks event " + sequence);
    }
    EncodedEvents events = Records.parse(row.getValue(), EncodedEvents.parser());
    take(
        index -> Records.parse(events.getEvents(index).toByteArray(), Event.parser()),
        events.getEventsCount());
  }

  private boolean take(long[] page, long last, long sequence) {
    if (sequence <= last - page.length) {
      return false;
    }
    run = index -> log.at(page[index]).getEvent();
    unread = page.length;
    firstOfRun = last - page.length + 1;
    return true;
  }

  private void take(IntFunction<Event> events, int count) {
    run = events;
    unread = count;
    firstOfRun = events.apply(0).getSequence();
  }

  private Keys ownRows() {
    return Keys.history(sale, lot);
  }

  private Keys pages() {
    return Keys.trail(sale, lot);
  }
}
