package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.ShardPacks;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster whose past sale has closed and been booked. */
final class PastSite {
  static final int LOTS = 40;
  static final String PAST = "past";

  final ArchivedSale sale;
  final Cluster cluster;
  final World world;
  final List<Machine> machines;
  final List<Result> before;

  PastSite(int seed, int nodes) {
    this(seed, nodes, _ -> {});
  }

  PastSite(int seed, int nodes, Consumer<SimStore> beforeTheStart) {
    sale =
        new ArchivedSale(
            seed,
            nodes,
            it -> {
              it.machines.forEach(each -> each.retireAfterMillis = 3000);
              beforeTheStart.accept(Objects.requireNonNull(it.machines.getFirst().store));
            });
    cluster = sale.cluster;
    world = sale.world;
    machines = sale.machines;
    var terms = Command.newBuilder().setPutSale(PlainSale.terms(PAST, false));
    Staff.requireAccepted(sale.answer(done -> sale.clients.staff(PAST, terms, done)));
    // Together they are more than the log's memory holds, so an empty replica needs a snapshot.
    addLots(1, LOTS);
    before = read();
  }

  /** Returns once they are booked. */
  void addLots(int first, int last) {
    for (int i = first; i <= last; i++) {
      var lot = LotSpec.newBuilder().setLot("" + i).setTitle("Vase").setOpening(Staff.INCREMENT);
      lot.setDescription("x".repeat(8000)).setEndsAt(world.time() + 5000);
      sale.clients.staff(PAST, Command.newBuilder().setPutLot(lot), Staff::requireAccepted);
    }
    sale.await(sale.clients::isIdle);
    sale.await(() -> cluster.receiver.bookings() == last);
    sale.await(() -> sale.replicas().stream().allMatch(it -> it.getUnsettledLots() == 0));
  }

  List<Result> read() {
    return Stream.of(Query.Kind.LOT, Query.Kind.HISTORY, Query.Kind.SETTLEMENT)
        .map(kind -> Messages.query(kind, new Lot(PAST, "7")))
        .map(query -> sale.<Result>answer(done -> sale.clients.query(query, done)))
        .toList();
  }

  /** A restore lifts the lot's version, and changes nothing else. */
  void requireSameHistory() {
    assertThat(read().subList(1, 3)).isEqualTo(before.subList(1, 3));
  }

  int shard() {
    return machines.stream()
        .map(Machine::running)
        .filter(Objects::nonNull)
        .map(running -> running.node().agent().placementOf(PAST))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow()
        .getShard();
  }

  long packsOn(Machine machine) {
    List<ByteString> pairs = Cluster.contents(machine, shard());
    return IntStream.range(0, pairs.size() / 2)
        .filter(i -> ShardPacks.isPack(pairs.get(2 * i).toByteArray()))
        .count();
  }

  List<Machine> holders() {
    return machines.stream().filter(it -> packsOn(it) > 0).toList();
  }

  Optional<ReplicaStatus> replicaOn(Machine machine) {
    return Cluster.replicasOn(machine).stream().filter(it -> it.getShard() == shard()).findAny();
  }

  PastSite retired() {
    sale.await(() -> holders().size() == 3);
    world.run(6000);
    return this;
  }

  Machine owner() {
    Predicate<Machine> owns = it -> replicaOn(it).filter(ReplicaStatus::getOwner).isPresent();
    sale.await(() -> machines.stream().anyMatch(owns));
    return machines.stream().filter(owns).findFirst().orElseThrow();
  }

  /** Every later snapshot has the packs, and not the sale's rows. */
  void renew() {
    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(machines.getFirst().name, renew, _ -> {});
    world.run(3000);
  }

  /** What is left of the archive begins after the sale retired, so no replay can make its packs. */
  void forgetTheLog() {
    Set<String> names = sale.store.objects.keySet();
    List<String> runs = names.stream().filter(name -> name.contains("/runs/")).toList();
    renew();
    sale.awaitArchived();
    runs.forEach(names::remove);
  }

  Answer giveBookings() {
    var books = Reconcile.newBuilder().setShard(shard()).addAllBookings(cluster.receiver.export());
    String owner = owner().name;
    return sale.answer(
        done -> sale.operator.ask(owner, Ask.newBuilder().setReconcile(books), done));
  }

  Result readLot() {
    var query = Messages.query(Query.Kind.SETTLEMENT, new Lot(PAST, "7"));
    return sale.answer(done -> sale.clients.query(query, done));
  }

  boolean isDeleted() {
    return readLot().getRefusal().getCode().equals("sale_deleted");
  }

  void adjustAndAwaitBooking() {
    var buyer = BidderSpec.newBuilder().setBidder("collector");
    var adjust = Adjust.newBuilder().setLot("9").setBidder("collector").setHammer(Staff.INCREMENT);
    for (var command :
        List.of(Command.newBuilder().setPutBidder(buyer), Command.newBuilder().setAdjust(adjust))) {
      Staff.requireAccepted(sale.answer(done -> sale.clients.staff(PAST, command, done)));
    }
    sale.await(() -> cluster.receiver.adjustments() == 1);
  }

  void requireWholeAndEqual() {
    retired();
    sale.await(() -> cluster.unrest() == null);
    cluster.requireEqualReplicas();
    sale.awaitArchived();
    ArchiveAudit audit = ArchiveAudit.of(sale.store);
    audit.requireCloses(cluster.receiver.export());
    audit.requireEqualTo(machines);
  }
}
