package gavel.simulator;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Staff who strike bids, offer closed lots again, lower maximums and give the room the lead. */
final class Slips {
  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;

  /** The command that made each new offering. */
  private final Map<Lot, Reoffer> made = new HashMap<>();

  Slips(World world, Clients clients, Evidence evidence, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
  }

  int reoffers() {
    return made.size();
  }

  /** Any of them may be refused, because a bid or a close came first. */
  void correctOne() {
    Lot lot = staff.lots().isEmpty() ? null : world.pick(staff.lots());
    LotView view = lot == null ? null : evidence.newestView(lot);
    if (lot == null || view == null) {
      return;
    }
    if (world.chance(0.5)) {
      clients.query(
          Messages.query(Query.Kind.BIDS, lot),
          bids -> reoffer(lot, view.getEndsAt() == 0, bids.getHistory().getEventsList()));
    } else if (view.getEndsAt() != 0 || world.chance(0.3)) {
      var lower = LowerMaximum.newBuilder().setLot(lot.id()).setAmount(view.getAsk());
      clients.staff(lot.sale(), Command.newBuilder().setLowerMaximum(lower), _ -> {});
    } else {
      var bid = Rostrum.newBuilder().setLot(lot.id()).setAction(Rostrum.Action.BID);
      bid.setOverride(true).setVersion(view.getVersion());
      bid.setBidder("b" + world.between(1, Bidders.COUNT));
      clients.staff(lot.sale(), Command.newBuilder().setRostrum(bid), _ -> {});
    }
  }

  private void reoffer(Lot lot, boolean live, List<Event> bids) {
    var reoffer = Reoffer.newBuilder().setLot(lot.id()).setCarryBids(true);
    reoffer.setEndsAt(live ? 0 : world.time() + world.between(1000, 4000));
    // Most then take several entries, as a hot lot's would.
    reoffer.setBidsAStep(1 + bids.size() % 4);
    if (!bids.isEmpty() && world.chance(0.8)) {
      reoffer.addStrike(world.pick(bids).getSequence());
    }
    evidence.countVoids(lot, 1);
    clients.staff(
        lot.sale(),
        Command.newBuilder().setReoffer(reoffer),
        answer -> {
          if (answer.hasRefusal()) {
            evidence.countVoids(lot, -1);
          } else {
            reoffered(lot, reoffer.build(), answer);
          }
        });
  }

  /** Takes on the lot that a re-offer with its bids has made. */
  void reoffered(Lot lot, Reoffer reoffer, Result answer) {
    LotView view = answer.getLot().getView();
    Lot next = new Lot(lot.sale(), view.getLot());
    made.put(next, reoffer);
    evidence.shown(view);
    staff.adopt(next, view.getEndsAt() == 0);
  }

  /** Each bid must be on the new lot once and in its place, either accepted or dropped. */
  void check(Map<Lot, List<Event>> histories) {
    made.forEach(
        (lot, reoffer) -> {
          List<Event> bids =
              Objects.requireNonNull(histories.get(new Lot(lot.sale(), reoffer.getLot()))).stream()
                  .filter(event -> event.getType() == Event.Type.BID_ACCEPTED)
                  .toList();
          List<Event> carried =
              Objects.requireNonNull(histories.get(lot)).stream()
                  .filter(
                      event ->
                          event.getCarriedFrom() != 0
                              && event.getType() != Event.Type.BID_HELD
                              && !event.hasStep())
                  .toList();
          Check.RECEIPT_KEPT.require(
              bids.size() == carried.size(), () -> lot + " has " + carried + " for " + bids);
          for (int i = 0; i < bids.size(); i++) {
            check(bids.get(i), carried.get(i), reoffer);
          }
        });
  }

  private static void check(Event bid, Event carried, Reoffer reoffer) {
    boolean struck = reoffer.getStrikeList().contains(bid.getSequence());
    Check.RECEIPT_KEPT.require(
        carried.getCarriedFrom() == bid.getSequence()
            && carried.getBidder().equals(bid.getBidder())
            && carried.getAmount() <= bid.getAmount()
            && carried.getCode().equals("struck") == struck,
        () -> bid + " was carried over as " + carried);
  }
}
