package gavel.simulator;

import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import java.util.ArrayList;
import java.util.List;

/** Staff who cancel sales, and sell what was passed or cancelled. */
final class AfterSales {
  /** Has no bids, so a purchase cuts no maximum. */
  static final String BUYER = "collector";

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;
  private final List<Adjustment> confirmed = new ArrayList<>();

  AfterSales(World world, Clients clients, Evidence evidence, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
  }

  /** It may be refused, because the lot is otherwise sold or has been offered again. */
  void adjustOne() {
    List<Lot> closed =
        staff.lots().stream().filter(it -> evidence.firstSeenClosed(it) != Long.MAX_VALUE).toList();
    if (closed.isEmpty()) {
      return;
    }
    Lot lot = world.pick(closed);
    var adjust = Adjust.newBuilder().setLot(lot.id());
    if (world.chance(0.6)) {
      send(lot, adjust.setCancel(true));
      return;
    }
    var buyer = Command.newBuilder().setPutBidder(BidderSpec.newBuilder().setBidder(BUYER));
    clients.staff(
        lot.sale(), buyer, _ -> send(lot, adjust.setBidder(BUYER).setHammer(Staff.INCREMENT)));
  }

  private void send(Lot lot, Adjust.Builder adjust) {
    clients.staff(
        lot.sale(),
        Command.newBuilder().setAdjust(adjust),
        answer -> {
          if (answer.hasSettlement()) {
            confirmed.add(answer.getSettlement().getAdjustmentsList().getLast());
          }
        });
  }

  int count() {
    return confirmed.size();
  }

  /** The books must have each adjustment that staff were told of, and no other. */
  void check(Receiver receiver) {
    List<String> told =
        confirmed.stream()
            .map(it -> it.getId() + " " + it.getBuyer() + " " + it.getAmounts().getTotal())
            .sorted()
            .toList();
    List<String> booked =
        receiver.export().stream()
            .filter(it -> !it.getAdjusts().isEmpty() && !it.getBuyer().equals(OtherPlatforms.BUYER))
            .map(it -> it.getId() + " " + it.getBuyer() + " " + it.getTotal())
            .sorted()
            .toList();
    Check.ONE_SETTLEMENT.require(
        told.equals(booked), () -> "staff made " + told + ", but the books have " + booked);
  }
}
