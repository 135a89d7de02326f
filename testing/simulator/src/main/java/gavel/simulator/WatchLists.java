package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.WatchLot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A bidder who changes their watch lists one lot at a time, and whose old requests come again. */
final class WatchLists {
  private static final Actor BIDDER = Messages.actor("b1", Actor.Role.BIDDER);

  private final World world;
  private final Clients clients;
  private final Staff staff;
  private final Map<String, Set<String>> bySale = new HashMap<>();
  private final List<Command> answered = new ArrayList<>();
  private boolean busy;

  WatchLists(World world, Clients clients, Staff staff) {
    this.world = world;
    this.clients = clients;
    this.staff = staff;
  }

  void changeOne() {
    if (busy || staff.lots().isEmpty()) {
      return;
    }
    busy = true;
    Lot lot = world.pick(staff.lots());
    boolean watching = world.chance(0.6);
    Command command =
        Command.newBuilder()
            .setActor(BIDDER)
            .setSale(lot.sale())
            .setKey(clients.newKey())
            .setWatch(WatchLot.newBuilder().setLot(lot.id()).setWatching(watching))
            .build();
    clients.insist(
        command,
        answer -> {
          Staff.requireAccepted(answer);
          Set<String> due = bySale.computeIfAbsent(lot.sale(), _ -> new TreeSet<>());
          if (watching) {
            due.add(answer.getWatch().getLot());
          } else {
            due.remove(answer.getWatch().getLot());
          }
          answered.add(command);
          clients.insist(world.pick(answered), _ -> check(lot, due));
        });
  }

  private void check(Lot lot, Set<String> due) {
    clients.query(
        Messages.query(Query.Kind.MY_BIDS, lot).setActor(BIDDER),
        answer -> {
          Check.RECEIPT_KEPT.require(
              due.equals(new TreeSet<>(answer.getMyBids().getWatchingList())),
              () -> "the watch list should be " + due + ": " + answer);
          busy = false;
        });
  }
}
