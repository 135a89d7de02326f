package gavel.simulator;

import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Clients who leave either/or bids, some of them "plus one", on every lot of a sale. */
final class EitherOrClients {
  /** These buy one lot in each sale. They never bid otherwise. */
  private static final List<String> STEADY = List.of("either-1", "either-2");

  /** Staff now and then end this one's group. */
  private static final String FICKLE = "either-3";

  private record Purchase(Lot lot, long from, long until) {}

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Staff staff;

  EitherOrClients(World world, Clients clients, Evidence evidence, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.staff = staff;
  }

  void leaveOrEnd() {
    if (staff.lots().isEmpty()) {
      return;
    }
    String sale = world.pick(staff.lots()).sale();
    if (world.chance(0.1)) {
      var end = EndEitherOr.newBuilder().setBidder(FICKLE).setName("g");
      clients.staff(sale, Command.newBuilder().setEndEitherOr(end), _ -> {});
      return;
    }
    String client = world.chance(0.2) ? FICKLE : world.pick(STEADY);
    clients.staff(
        sale,
        Command.newBuilder().setPutBidder(BidderSpec.newBuilder().setBidder(client)),
        _ -> leave(sale, client));
  }

  private void leave(String sale, String client) {
    var list = ClientBids.newBuilder();
    for (Lot lot : staff.lots()) {
      LotView view = lot.sale().equals(sale) ? evidence.newestView(lot) : null;
      if (view != null && !Messages.isClosed(view.getStatus())) {
        list.addBidsBuilder()
            .setLot(lot.id())
            .setBidder(client)
            .setKind(BidKind.MAX)
            .setAmount(view.getAsk() + (long) Staff.INCREMENT * world.between(0, 12))
            .setEitherOr("g")
            .setPlusOne(world.chance(0.5));
      }
    }
    clients.staff(sale, Command.newBuilder().setClientBids(list), _ -> {});
  }

  void check(Map<Lot, List<Event>> histories) {
    Map<String, List<Purchase>> purchases = new HashMap<>();
    histories.forEach(
        (lot, events) -> {
          long until =
              events.stream()
                  .filter(it -> it.getType() == Event.Type.ADJUSTED)
                  .mapToLong(Event::getAt)
                  .min()
                  .orElse(Long.MAX_VALUE);
          events.stream()
              .filter(it -> it.getType() == Event.Type.CLOSED && STEADY.contains(it.getBidder()))
              .forEach(
                  it ->
                      purchases
                          .computeIfAbsent(
                              lot.sale() + "/" + it.getBidder(), _ -> new ArrayList<>())
                          .add(new Purchase(lot, it.getAt(), until)));
        });
    purchases.forEach(
        (client, own) -> {
          for (Purchase each : own) {
            Check.EITHER_OR.require(
                own.stream()
                        .filter(it -> it.from() <= each.from() && each.from() < it.until())
                        .count()
                    <= 1,
                () -> client + " bought " + own);
          }
        });
  }
}
