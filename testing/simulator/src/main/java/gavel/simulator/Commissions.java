package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A clerk who enters clients' bids, one at a time or in a list. */
final class Commissions {
  /**
   * @param bids how many of the command's bids were put to the lot
   * @param accepted how many of the command's bids the clerk was told were accepted
   * @param isList a list's bids go to the offering that has the lot's bids now
   */
  private record Entered(Lot lot, String reason, int bids, int accepted, boolean isList) {}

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
    for (int i = 0; i < bids; i++) {
      var bid =
          ClientBid.newBuilder()
              .setLot(lot.id())
              .setKind(BidKind.MAX)
              .setBidder("b" + world.between(1, Bidders.COUNT))
              .setAmount(view.getAsk() + (long) Staff.INCREMENT * world.between(0, 5));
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
          // A row that might undo a correction is turned away before the lot sees it.
          long outdated =
              answer.getPlaced().getRefusedList().stream()
                  .filter(row -> row.getCode().equals("edited_meanwhile"))
                  .count();
          int put = decided ? bids - (int) outdated : 0;
          entered.add(new Entered(lot, reason, put, accepted, bids > 1));
        });
  }

  /** Each bid must be in its lot's history once, as the clerk was told. */
  void check(Map<Lot, List<Event>> histories) {
    for (Entered told : entered) {
      List<Event> events = find(told, told.lot(), histories);
      long accepted = events.stream().filter(it -> it.getType() == Event.Type.BID_ACCEPTED).count();
      Check.RECEIPT_KEPT.require(
          events.size() == told.bids() && accepted == told.accepted(),
          () -> told + ", but the history has " + events);
    }
  }

  /** A command's bids in a lot's history, and for a list in those of the lot's re-offers too. */
  private static List<Event> find(Entered told, Lot lot, Map<Lot, List<Event>> histories) {
    List<Event> events = new ArrayList<>();
    Objects.requireNonNull(histories.get(lot)).stream()
        .filter(it -> it.getReason().equals(told.reason()) && it.getCarriedFrom() == 0)
        .forEach(events::add);
    Lot next = new Lot(lot.sale(), lot.id() + "-R");
    if (told.isList() && histories.containsKey(next)) {
      events.addAll(find(told, next, histories));
    }
    return events;
  }
}
