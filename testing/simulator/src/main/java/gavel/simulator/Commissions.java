package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.PlacedBids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** A clerk who enters clients' bids, one at a time or in a list. */
final class Commissions {
  /**
   * @param bidders those of the command's bids
   * @param decided whether the clerk was told that they were judged
   * @param accepted how many of them the clerk was told were accepted
   * @param outdated the rows that were turned away before the lot saw them, lest they undo a
   *     correction
   * @param seen the lot's version that the clerk had seen
   */
  private record Entered(
      Lot lot,
      String reason,
      List<String> bidders,
      boolean decided,
      int accepted,
      List<PlacedBids.Refused> outdated,
      long seen,
      long answeredAt) {}

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;
  private final List<Entered> entered = new ArrayList<>();

  Commissions(World world, Clients clients, Evidence evidence, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
  }

  void enterSome() {
    Lot lot = staff.lots().isEmpty() ? null : world.pick(staff.lots());
    LotView view = lot == null ? null : evidence.newestView(lot);
    if (lot == null || view == null) {
      return;
    }
    // The history has the reason, by which this command's bids are found.
    String reason = "commission " + clients.newKey();
    var command = Command.newBuilder().setActor(Actor.newBuilder().setReason(reason));
    int bids = world.between(1, 3);
    List<String> bidders = new ArrayList<>();
    for (int i = 0; i < bids; i++) {
      var bid =
          ClientBid.newBuilder()
              .setLot(lot.id())
              .setKind(BidKind.MAX)
              .setBidder("b" + world.between(1, Bidders.COUNT))
              .setAmount(view.getAsk() + (long) Staff.INCREMENT * world.between(0, 5));
      bidders.add(bid.getBidder());
      if (bids == 1) {
        command.setClientBid(bid);
      } else {
        command.getClientBidsBuilder().addBids(bid);
      }
    }
    long madeAt = world.time();
    clients.staff(
        lot.sale(),
        command,
        answer -> {
          if (answer.hasReceipt()) {
            evidence.accepted(answer.getReceipt(), madeAt);
          }
          boolean decided = !answer.hasRefusal() || !answer.getRefusal().getKey().isEmpty();
          int accepted = answer.hasReceipt() ? 1 : answer.getPlaced().getAccepted();
          List<PlacedBids.Refused> outdated =
              answer.getPlaced().getRefusedList().stream()
                  .filter(row -> row.getCode().equals("edited_meanwhile"))
                  .toList();
          entered.add(
              new Entered(
                  lot,
                  reason,
                  bidders,
                  decided,
                  accepted,
                  outdated,
                  view.getVersion(),
                  world.time()));
        });
  }

  /** Each bid must be in its lot's history once, as the clerk was told. */
  void check(Map<Lot, List<Event>> histories) {
    for (Entered told : entered) {
      List<Event> events = find(told, told.lot(), histories);
      long accepted = events.stream().filter(SealedBooks::isTaken).count();
      long put = told.decided() ? told.bidders().size() - told.outdated().size() : 0;
      Check.RECEIPT_KEPT.require(
          events.size() == put && accepted == told.accepted(),
          () -> told + ", but the history has " + events);
      for (PlacedBids.Refused row : told.outdated()) {
        Lot lot = new Lot(told.lot().sale(), row.getLot());
        Map<Lot, List<Event>> before = new HashMap<>(histories);
        before.computeIfPresent(lot, (_, all) -> upTo(told, all));
        Check.RECEIPT_KEPT.require(
            wasCorrected(row.getBidder(), lot, before) || isAboveACut(row, told, lot, before),
            () -> told + ", but nothing had lessened a bid of " + row.getBidder() + "'s");
      }
    }
  }

  /**
   * A command's bids in a lot's history. All of a list's go to the lot's re-offer instead, if that
   * had been made by then.
   */
  private static List<Event> find(Entered told, Lot lot, Map<Lot, List<Event>> histories) {
    List<Event> history = Objects.requireNonNull(histories.get(lot));
    List<Event> here =
        history.stream()
            .filter(it -> it.getReason().equals(told.reason()))
            .filter(it -> lot.equals(told.lot()) || it.getCarriedFrom() == 0)
            .toList();
    Lot next = new Lot(lot.sale(), lot.id() + "-R");
    if (told.bidders().size() == 1 || !histories.containsKey(next)) {
      return here;
    }
    List<Event> there = find(told, next, histories);
    if (there.isEmpty()) {
      return here;
    }
    Check.RECEIPT_KEPT.require(
        here.isEmpty()
            && history.stream()
                .anyMatch(it -> offersAgain(it) && it.getAt() <= there.getFirst().getAt()),
        () -> told + ", but " + next + " has " + there);
    return there;
  }

  /** The events that may have come before a row. A list that left none is placed by its answer. */
  private static List<Event> upTo(Entered told, List<Event> history) {
    List<Event> own = history.stream().filter(it -> isOf(told, it)).toList();
    return history.stream()
        .filter(
            it ->
                own.isEmpty()
                    ? it.getAt() <= told.answeredAt() + Evidence.SKEW_MILLIS
                    : it.getSequence() <= own.getLast().getSequence())
        .toList();
  }

  private static boolean isOf(Entered told, Event event) {
    return event.getReason().equals(told.reason()) && event.getCarriedFrom() == 0;
  }

  /**
   * A cut puts in doubt only its own client's amounts above what it left, until they bid as much.
   */
  private static boolean isAboveACut(
      PlacedBids.Refused row, Entered told, Lot lot, Map<Lot, List<Event>> before) {
    List<Event> history = Objects.requireNonNull(before.get(lot));
    List<Event> perhapsLater =
        history.stream().anyMatch(it -> isOf(told, it))
            ? history.stream().dropWhile(it -> !isOf(told, it)).toList()
            : history.stream()
                .filter(it -> !lot.equals(told.lot()) || it.getVersion() >= told.seen())
                .toList();
    boolean cut = false;
    for (Event event : sinceFirstOffering(lot, before).toList()) {
      if (!event.getBidder().equals(row.getBidder())) {
        continue;
      }
      if (event.getType() == Event.Type.MAXIMUM_CUT) {
        cut |= event.getAmount() < row.getAmount();
      } else if (event.getType() == Event.Type.BID_ACCEPTED
          && event.getCarriedFrom() == 0
          && !perhapsLater.contains(event)) {
        cut &= event.getAmount() < row.getAmount();
      }
    }
    return cut;
  }

  private static Stream<Event> sinceFirstOffering(Lot lot, Map<Lot, List<Event>> histories) {
    Lot earlier = new Lot(lot.sale(), lot.id().replaceFirst("-R$", ""));
    Stream<Event> own = Objects.requireNonNull(histories.get(lot)).stream();
    return earlier.equals(lot) ? own : Stream.concat(sinceFirstOffering(earlier, histories), own);
  }

  private static boolean offersAgain(Event event) {
    return event.getType() == Event.Type.REOFFERED
        || (event.getType() == Event.Type.CLOSED && event.getStatus() == LotStatus.VOID);
  }

  /**
   * Whether a bid of this client's was lowered, dropped or carried over at less, in this offering
   * or an earlier one.
   */
  private static boolean wasCorrected(String bidder, Lot lot, Map<Lot, List<Event>> histories) {
    Lot earlier = new Lot(lot.sale(), lot.id().replaceFirst("-R$", ""));
    List<Event> before = Objects.requireNonNull(histories.get(earlier));
    return Objects.requireNonNull(histories.get(lot)).stream()
            .filter(it -> it.getBidder().equals(bidder))
            .anyMatch(
                it ->
                    it.getType() == Event.Type.MAXIMUM_LOWERED
                        || it.getType() == Event.Type.BID_DROPPED
                        || it.getType() == Event.Type.BID_CANCELLED
                        || wasCarriedAtLess(it, before))
        || (!earlier.equals(lot) && wasCorrected(bidder, earlier, histories));
  }

  private static boolean wasCarriedAtLess(Event bid, List<Event> before) {
    return before.stream()
        .anyMatch(
            it -> it.getSequence() == bid.getCarriedFrom() && it.getAmount() > bid.getAmount());
  }
}
