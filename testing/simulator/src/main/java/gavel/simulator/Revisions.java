package gavel.simulator;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Imports into sales that are running: a catalogue that retitles every lot and adds more, or a list
 * of bidders. Some are left part-way, as by a gateway that died. Meanwhile readers look for a half.
 */
final class Revisions {
  private static final String REVISED = "revised";
  private static final int BIDDERS = 5;

  private record Catalogue(String sale, List<LotSpec> lots) {}

  private final World world;
  private final Clients clients;
  private final Evidence evidence;
  private final Consumer<Lot> added;
  private final List<Catalogue> unrevised = new ArrayList<>();
  private int working;

  Revisions(World world, Clients clients, Evidence evidence, Consumer<Lot> added) {
    this.world = world;
    this.clients = clients;
    this.evidence = evidence;
    this.added = added;
  }

  void stocked(String sale, List<LotSpec> lots) {
    unrevised.add(new Catalogue(sale, lots));
  }

  boolean isBusy() {
    return working > 0;
  }

  void reviseOne() {
    if (unrevised.isEmpty()) {
      return;
    }
    Catalogue old = world.pick(unrevised);
    unrevised.remove(old);
    if (world.chance(0.75)) {
      reviseLots(old);
    } else {
      listBidders(old.sale());
    }
  }

  private void reviseLots(Catalogue old) {
    var list = PutLots.newBuilder();
    old.lots().forEach(lot -> list.addLots(lot.toBuilder().setTitle(REVISED)));
    LotSpec model = list.getLots(0);
    // The clerk of a live sale would not call further lots.
    for (int more = model.getEndsAt() == 0 ? 0 : world.between(1, 4); more > 0; more--) {
      list.addLots(
          model.toBuilder()
              .setLot(String.valueOf(list.getLotsCount() + 1))
              .setEndsAt(world.time() + world.between(200, 4000)));
    }
    List<Lot> all =
        list.getLotsList().stream().map(lot -> new Lot(old.sale(), lot.getLot())).toList();
    send(
        old.sale(),
        Command.newBuilder().setPutLots(list).setSameGoods(true),
        () -> lookAtTwo(world.pick(all), world.pick(all)),
        saved -> {
          if (saved) {
            all.subList(old.lots().size(), all.size()).forEach(added);
          }
          all.forEach(lot -> isRevised(lot, revised -> require(revised.equals(saved), lot)));
        });
  }

  private void listBidders(String sale) {
    var list = PutBidders.newBuilder();
    for (int i = 1; i <= BIDDERS; i++) {
      list.addBiddersBuilder().setBidder(REVISED + i).setName(REVISED).setPaddle(i % 2 * (20 + i));
    }
    send(
        sale,
        Command.newBuilder().setPutBidders(list),
        () -> countBidders(sale, count -> require(count == 0 || count == BIDDERS, sale)),
        saved -> countBidders(sale, count -> require(count == (saved ? BIDDERS : 0), sale)));
  }

  /** Runs {@code look} now and then, and says in the end whether the list was saved. */
  private void send(String sale, Command.Builder list, Runnable look, Consumer<Boolean> ended) {
    working++;
    boolean[] over = {false};
    keepLooking(look, over);
    Consumer<Boolean> end =
        saved -> {
          over[0] = true;
          ended.accept(saved);
          awaitClearing(sale);
        };
    if (world.chance(0.25)) {
      clients.abandonList(sale, list, () -> end.accept(false));
    } else {
      clients.list(
          sale,
          list,
          result -> {
            // The first looks come while its rows are being moved into place.
            look.run();
            end.accept(!result.hasRefusal());
          });
    }
  }

  private void keepLooking(Runnable look, boolean[] over) {
    if (!over[0]) {
      look.run();
      world.after(world.spread(1, 300), () -> keepLooking(look, over));
    }
  }

  private void awaitClearing(String sale) {
    clients.query(
        Messages.query(Query.Kind.IMPORT, new Lot(sale, "")),
        result -> {
          if (result.getProgress().getRows() == 0) {
            working--;
          } else {
            world.after(500, () -> awaitClearing(sale));
          }
        });
  }

  private void lookAtTwo(Lot first, Lot second) {
    isRevised(
        first,
        revised -> {
          if (revised) {
            isRevised(second, also -> require(also, second));
          }
        });
  }

  private void isRevised(Lot lot, Consumer<Boolean> done) {
    clients.view(
        lot,
        bytes -> {
          LotView view = Messages.parse(LotView.parser(), bytes);
          if (!bytes.isEmpty()) {
            evidence.shown(view);
          }
          done.accept(view.getTitle().equals(REVISED));
        });
  }

  private void countBidders(String sale, Consumer<Long> done) {
    clients.query(
        Messages.query(Query.Kind.REGISTRATIONS, new Lot(sale, "")),
        (Result result) ->
            done.accept(
                result.getRegistrations().getRegistrationsList().stream()
                    .filter(bidder -> bidder.getName().equals(REVISED))
                    .count()));
  }

  private static void require(boolean holds, Object subject) {
    Check.ALL_OR_NONE.require(holds, () -> subject + " is out of step with its import");
  }
}
