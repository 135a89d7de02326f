package gavel.directory;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.HouseSalt;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.Relist;
import gavel.protocol.directory.SalePlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds, places and lists sales, for the directory's owner. */
final class SaleRequests {
  private final DirectoryLog log;
  private final ListTurns lists;
  private final DirectoryRecords records;
  private final NodeReports nodeReports;
  private final Planner planner;

  SaleRequests(
      DirectoryLog log,
      ListTurns lists,
      DirectoryRecords records,
      NodeReports nodeReports,
      Planner planner) {
    this.log = log;
    this.lists = lists;
    this.records = records;
    this.nodeReports = nodeReports;
    this.planner = planner;
  }

  void find(FindSale find, Consumer<Answer> reply) {
    boolean isKnown = records.sale(find.getSale()) != null;
    if (!isKnown && !nodeReports.areAllSalesPlaced()) {
      reply.accept(ControlAnswers.unavailable("some shard has yet to say which sales it holds"));
      return;
    }
    if (!find.getPlace()) {
      log.confirm(
          DirectoryLog.answer(reply, () -> ControlAnswers.of(records.route(find.getSale()))));
      return;
    }
    boolean isNew = !isKnown && !find.getBooked();
    if (isNew && nodeReports.lacksRoomFor(find.getHouse())) {
      reply.accept(ControlAnswers.refused("too_large"));
      return;
    }
    if (isNew && records.mayLackSales() && nodeReports.awaitAnyBooks()) {
      // It may be a lost sale of any house, whose bookings must reach its shard first.
      reply.accept(ControlAnswers.refused("recovering"));
      return;
    }
    var residence = new Residence(records);
    List<String> home = residence.homeOf(find.getHouse(), find.getHomeList());
    if (!home.isEmpty() && !residence.hasPlaceIn(home)) {
      reply.accept(planner.noPlaceIn(home));
      return;
    }
    Optional<Integer> shard = planner.placeSale(find.getHouse(), home);
    if (shard.isEmpty()) {
      reply.accept(ControlAnswers.unavailable("no shard is ready for a new sale"));
      return;
    }
    SalePlacement.Builder sale =
        SalePlacement.newBuilder()
            .setSale(find.getSale())
            .setHouse(find.getHouse())
            .setShard(shard.get());
    List<Change> changes = new ArrayList<>();
    if (takesSalt(find)) {
      var salt = HouseSalt.newBuilder().setHouse(find.getHouse()).setSalt(find.getSalt());
      changes.add(Change.newBuilder().setKeepSalt(salt).build());
    }
    if (records.rules().hasRegions()) {
      changes.add(Change.newBuilder().setAdmit(sale.addAllHome(find.getHomeList())).build());
    } else {
      changes.add(Change.newBuilder().setPlace(sale).build());
      changes.add(Change.newBuilder().setClaim(sale).build());
    }
    log.propose(changes, DirectoryLog.answer(reply, () -> placed(find)));
  }

  /** A house that has had a sale may have bidders, whose ids must not change. */
  private boolean takesSalt(FindSale find) {
    return records.rules().keepsSalts()
        && !find.getSalt().isEmpty()
        && records.houses().shardsWithSales(find.getHouse()).isEmpty();
  }

  private Answer placed(FindSale find) {
    SalePlacement sale = records.sale(find.getSale());
    if (sale == null) {
      return ControlAnswers.unavailable("the sale could not be placed");
    }
    var residence = new Residence(records);
    return residence.holds(sale.getShard(), residence.homeOf(find.getHouse(), find.getHomeList()))
        ? ControlAnswers.of(records.route(find.getSale()))
        : ControlAnswers.refused(Residence.ELSEWHERE);
  }

  /** Takes back sales that are running, so neither a full disk nor a home can refuse them. */
  void placeAgain(Change.Placements lost, Consumer<Answer> reply) {
    List<Change> changes = new ArrayList<>();
    if (records.rules().hasRegions()) {
      // This also binds the shard to its house's home again.
      lost.getSalesList().forEach(sale -> changes.add(Change.newBuilder().setAdmit(sale).build()));
    }
    changes.add(Change.newBuilder().setPlaceAll(lost).build());
    log.propose(changes, DirectoryLog.answer(reply, () -> ControlAnswers.OK));
  }

  void relist(Relist relist, Consumer<Answer> reply) {
    log.change(Change.newBuilder().setRelist(relist).build(), reply, () -> ControlAnswers.OK);
  }

  void list(ListSales list, Consumer<Answer> reply) {
    lists.read(
        list.getHouse(), reply, () -> Answer.newBuilder().setSales(records.list(list)).build());
  }
}
