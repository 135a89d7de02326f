package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Bidders and clerks who leave maximums in sealed books and cancel them. */
final class SealedBooks {
  private record Cancellation(Lot lot, String key, boolean done) {}

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;
  private final Bidders bidders;
  private final List<Cancellation> told = new ArrayList<>();

  SealedBooks(World world, Clients clients, Evidence evidence, Staff staff, Bidders bidders) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
    this.bidders = bidders;
  }

  /** Whether this is the event for which a bid got its receipt, or its replay on a re-offer. */
  static boolean isTaken(Event event) {
    return event.getType() == Event.Type.BID_HELD
        || (event.getType() == Event.Type.BID_ACCEPTED && !event.getWasHeld());
  }

  /** The lot may have opened by the time that either arrives. */
  void leaveOrCancel() {
    List<Lot> upcoming = staff.lots().stream().filter(this::seemsUpcoming).toList();
    if (upcoming.isEmpty()) {
      return;
    }
    Lot lot = world.pick(upcoming);
    if (world.chance(0.7)) {
      bidders.bid(lot, true);
      return;
    }
    clients.query(
        Messages.query(Query.Kind.BOOK, lot).setSealedBids(true),
        book -> {
          if (book.getHistory().getEventsCount() > 0) {
            cancel(lot, world.pick(book.getHistory().getEventsList()));
          }
        });
  }

  private boolean seemsUpcoming(Lot lot) {
    LotView view = evidence.newestView(lot);
    return view != null && view.getStatus() == LotStatus.UPCOMING;
  }

  private void cancel(Lot lot, Event bid) {
    var cancel = CancelBid.newBuilder().setLot(lot.id()).setAmount(bid.getAmount());
    var command = Command.newBuilder().setSale(lot.sale()).setKey(clients.newKey());
    if (world.chance(0.5)) {
      command.setActor(Messages.actor(bid.getBidder(), Actor.Role.BIDDER)).setCancelBid(cancel);
    } else {
      command
          .setActor(Messages.actor("clerk", Actor.Role.CLERK))
          .setCancelClientBid(cancel.setBidder(bid.getBidder()));
    }
    clients.insist(
        command.build(),
        answer -> told.add(new Cancellation(lot, command.getKey(), answer.hasCancelled())));
  }

  void check(Map<Lot, List<Event>> histories, Restrictions restrictions) {
    for (Cancellation each : told) {
      long recorded =
          Objects.requireNonNull(histories.get(each.lot())).stream()
              .filter(it -> it.getKey().equals(each.key()))
              .count();
      Check.SEALED_BOOK.require(
          recorded == (each.done() ? 1 : 0), () -> each + " is recorded " + recorded + " times");
    }
    Map<Lot, List<Event>> left = new HashMap<>();
    withOwnOpenings(histories)
        .forEach(
            (lot, events) -> {
              Predicate<Event> mayBeCut =
                  bid ->
                      restrictions.has(lot.sale(), bid.getBidder())
                          || mostCommitted(histories, lot.sale(), bid.getBidder()) > Staff.LIMIT;
              left.put(lot, replay(lot, events, mayBeCut));
            });
    left.forEach(
        (lot, book) -> {
          List<Event> next = histories.get(new Lot(lot.sale(), lot.id() + "-R"));
          if (next != null) {
            requireSame(
                lot,
                book,
                next.stream()
                    .filter(it -> it.getType() == Event.Type.BID_HELD && it.getCarriedFrom() != 0)
                    .toList());
          }
        });
  }

  private static long mostCommitted(Map<Lot, List<Event>> histories, String sale, String bidder) {
    return histories.entrySet().stream()
        .filter(lot -> lot.getKey().sale().equals(sale))
        .mapToLong(
            lot ->
                lot.getValue().stream()
                    .filter(it -> it.getBidder().equals(bidder))
                    .mapToLong(it -> Math.max(it.getAmount(), it.getPrice()))
                    .max()
                    .orElse(0))
        .sum();
  }

  /** An opening that made a new lot played the book there. This gives those events back. */
  private static Map<Lot, List<Event>> withOwnOpenings(Map<Lot, List<Event>> histories) {
    Map<Lot, List<Event>> own = new HashMap<>(histories);
    histories.forEach(
        (lot, events) -> {
          Lot next = new Lot(lot.sale(), lot.id() + "-R");
          List<String> openings =
              events.stream()
                  .filter(it -> it.getType() == Event.Type.OPENED)
                  .map(Event::getKey)
                  .toList();
          List<Event> later = histories.get(next);
          if (later != null
              && events.stream()
                  .anyMatch(
                      it ->
                          it.getType() == Event.Type.CLOSED
                              && it.getStatus() == LotStatus.VOID
                              && openings.contains(it.getKey()))) {
            own.put(
                lot,
                Stream.concat(events.stream(), later.stream().filter(Event::getWasHeld)).toList());
            own.put(next, later.stream().filter(it -> !it.getWasHeld()).toList());
          }
        });
    return own;
  }

  /**
   * Checks a lot's book against its opening, and returns the bids that it still had at its close,
   * in the order of entry.
   */
  private static List<Event> replay(Lot lot, List<Event> events, Predicate<Event> mayBeCut) {
    SequencedMap<String, Event> book = new LinkedHashMap<>();
    List<Event> played = new ArrayList<>();
    Event last = Event.getDefaultInstance();
    boolean opened = false;
    for (Event event : events) {
      if (event.getType() == Event.Type.BID_HELD) {
        Check.SEALED_BOOK.require(
            !opened && event.getPrice() == last.getPrice() && !event.getLeading(),
            () -> lot + " showed " + event);
        book.putLast(event.getBidder(), event);
      } else if (event.getType() == Event.Type.BID_CANCELLED) {
        Event bid = book.remove(event.getBidder());
        Check.SEALED_BOOK.require(
            !opened && bid != null && bid.getAmount() == event.getAmount(),
            () -> lot + " had no bid for " + event);
      } else if (event.getWasHeld() && event.getEndsAt() != 0) {
        Event waiting = book.remove(event.getBidder());
        requireSame(lot, waiting == null ? List.of() : List.of(waiting), List.of(event));
      } else if (event.getWasHeld() && event.getCarriedFrom() == 0) {
        played.add(event);
      }
      opened |= event.getType() == Event.Type.OPENED;
      last = event;
    }
    List<Event> standing = List.copyOf(book.values());
    requireSame(lot, byBidder(opened ? standing : List.of()), byBidder(played));
    requireRanked(lot, played, List.copyOf(book.keySet()), mayBeCut);
    return opened ? List.of() : standing;
  }

  /**
   * Each is played at what its limit leaves of it. One that was dropped shows only its whole
   * amount, so if a limit may have cut it, it may come later than that ranks, but never sooner.
   */
  private static void requireRanked(
      Lot lot, List<Event> played, List<String> entered, Predicate<Event> mayBeCut) {
    Comparator<Event> rank =
        Comparator.comparingLong(Event::getAmount)
            .reversed()
            .thenComparingInt(it -> entered.indexOf(it.getBidder()));
    Event lowest = null;
    for (Event bid : played) {
      if (lowest == null || rank.compare(lowest, bid) < 0) {
        lowest = bid;
      } else {
        Check.SEALED_BOOK.require(
            bid.getType() == Event.Type.BID_DROPPED && mayBeCut.test(bid),
            () -> lot + " played " + bid + " out of its place in " + played);
      }
    }
  }

  private static List<Event> byBidder(List<Event> bids) {
    return bids.stream().sorted(Comparator.comparing(Event::getBidder)).toList();
  }

  /** A limit may have cut a bid on its way. */
  private static void requireSame(Lot lot, List<Event> book, List<Event> taken) {
    Check.SEALED_BOOK.require(
        book.stream()
            .map(SealedBooks::whose)
            .toList()
            .equals(taken.stream().map(SealedBooks::whose).toList()),
        () -> lot + " had the book " + book + ", but it went on as " + taken);
  }

  private static String whose(Event bid) {
    return bid.getBidder() + " " + Math.max(bid.getAmount(), bid.getUncutAmount());
  }
}
