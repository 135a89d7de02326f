package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.Database.Space;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.house.HouseChange;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A cluster with many finished sales, each of which knows a dealer and has had an adjustment. */
final class LongPast {
  static final int LOTS = 10;
  static final int LOT_BYTES = 20_000;

  final ArchivedSale site;
  final World world;
  final List<Machine> machines;
  final List<String> sales;

  /** The most that a ledger has held since {@link #limitDisks}. */
  long mostBytes;

  /** Machines on whose disks other programs have left no room. */
  final List<Machine> filledByOthers = new ArrayList<>();

  LongPast(int seed, int count, boolean cold, long retireAfterMillis) {
    site =
        new ArchivedSale(
            seed,
            3,
            cluster -> {
              for (Machine machine : cluster.machines) {
                machine.retireAfterMillis = retireAfterMillis;
                machine.makesFullPacks = true;
                Objects.requireNonNull(machine.store).cold = cold;
              }
            });
    world = site.world;
    machines = site.machines;
    sales = IntStream.range(0, count).mapToObj(it -> "past" + it).toList();
    sales.forEach(this::hold);
    site.await(() -> site.cluster.receiver.bookings() == count * LOTS);
    sales.forEach(sale -> adjust(sale, "1"));
    awaitSettled();
  }

  private void hold(String sale) {
    staff(sale, Command.newBuilder().setPutSale(PlainSale.terms(sale, false)));
    var dealer = BidderSpec.newBuilder().setBidder("dealer").setName("Zebulon");
    staff(sale, Command.newBuilder().setPutBidder(dealer));
    long end = world.time() + 5000;
    for (int i = 1; i <= LOTS; i++) {
      var lot = LotSpec.newBuilder().setLot("" + i).setTitle("Vase").setOpening(Staff.INCREMENT);
      lot.setDescription("x".repeat(LOT_BYTES)).setEndsAt(end);
      site.clients.staff(sale, Command.newBuilder().setPutLot(lot), Staff::requireAccepted);
    }
    site.await(site.clients::isIdle);
  }

  void staff(String sale, Command.Builder command) {
    Staff.requireAccepted(site.answer(done -> site.clients.staff(sale, command, done)));
  }

  void adjust(String sale, String lot) {
    var adjust = Adjust.newBuilder().setLot(lot).setBidder("dealer");
    staff(sale, Command.newBuilder().setAdjust(adjust.setHammer(world.between(1, 1_000_000))));
  }

  void awaitSettled() {
    await(() -> site.replicas().stream().allMatch(it -> it.getUnsettledLots() == 0));
  }

  List<Integer> shards() {
    return sales.stream().map(this::shardOf).distinct().toList();
  }

  int shardOf(String sale) {
    var agent = Objects.requireNonNull(machines.getFirst().running()).node().agent();
    return Objects.requireNonNull(agent.placementOf(sale)).getShard();
  }

  private List<ByteString> contents(Machine machine) {
    return Cluster.replicasOn(machine).stream()
        .flatMap(it -> Cluster.contents(machine, it.getShard()).stream())
        .toList();
  }

  long bytesOn(Machine machine) {
    return contents(machine).stream().mapToLong(ByteString::size).sum();
  }

  void awaitCold() {
    await(() -> machines.stream().allMatch(it -> bytesOn(it) < LOTS * LOT_BYTES));
  }

  /** From now on each disk reports what its ledger holds. */
  void limitDisks(long bytes) {
    measureDisks(bytes);
    world.run(2000);
  }

  private void measureDisks(long diskBytes) {
    world.after(400, () -> measureDisks(diskBytes));
    for (Machine machine : machines) {
      long used = bytesOn(machine);
      mostBytes = Math.max(mostBytes, used);
      long free = filledByOthers.contains(machine) ? 0 : Math.max(0, diskBytes - used);
      machine.disk.space = new Space(free, diskBytes);
    }
  }

  void await(BooleanSupplier goal) {
    for (int waited = 0; !goal.getAsBoolean(); waited += 250) {
      assertThat(waited).as(site.cluster::unrest).isLessThan(400_000);
      world.run(250);
    }
  }

  Answer askOwner(int shard, Ask.Builder ask) {
    Supplier<List<Machine>> owners =
        () ->
            machines.stream()
                .filter(
                    machine ->
                        Cluster.replicasOn(machine).stream()
                            .anyMatch(it -> it.getShard() == shard && it.getOwner()))
                .toList();
    await(() -> !owners.get().isEmpty());
    return site.answer(done -> site.operator.ask(owners.get().getFirst().name, ask, done));
  }

  /** As an operator's command does, it repeats the request until the owner agrees. */
  private void reconcile(String sale, Reconcile.Builder request) {
    int shard = shardOf(sale);
    var ask = Ask.newBuilder().setReconcile(request.setShard(shard));
    await(() -> askOwner(shard, ask).getStatus() == Answer.Status.OK);
  }

  void resend(String sale) {
    reconcile(sale, Reconcile.newBuilder().setResend(sale));
  }

  void giveBookings(String sale) {
    var bookings = site.cluster.receiver.export().stream().filter(it -> it.getSale().equals(sale));
    reconcile(sale, Reconcile.newBuilder().setSale(sale).addAllBookings(bookings.toList()));
  }

  /** One attempt. */
  Outcome<ByteString> bidLate(String sale) {
    var bid = Command.newBuilder().setSale(sale).setKey(site.clients.newKey());
    bid.setActor(Messages.actor("eve", Actor.Role.BIDDER));
    bid.getBidBuilder().setLot("2").setAmount(Staff.INCREMENT).setKind(BidKind.EXACT);
    return site.answer(done -> site.clients.attempt(bid.build(), done));
  }

  /** It returns before the shards have done. */
  void eraseDealer() {
    var change = HouseChange.newBuilder().setHouse(Messages.HOUSE).setBy("staff");
    change.setKey(site.clients.newKey()).getBidderBuilder().setBidder("dealer").setErases(true);
    var ask = Ask.newBuilder().setChangeHouse(change);
    await(() -> askOwner(0, ask).getStatus() == Answer.Status.OK);
  }

  /** Until no shard is erasing. */
  void awaitErasure() {
    world.run(1000);
    for (String sale : sales) {
      var progress = Messages.query(Query.Kind.HOUSE, new Lot(sale, "")).setBidder("dealer");
      await(() -> !read(progress).getHouse().getErasing());
    }
  }

  String dealersName(String sale) {
    var query = Messages.query(Query.Kind.REGISTRATION, new Lot(sale, "")).setBidder("dealer");
    Result result = read(query);
    assertThat(result.hasRegistration()).as("%s", result).isTrue();
    return result.getRegistration().getName();
  }

  Result read(Query.Builder query) {
    return site.answer(done -> site.clients.query(query, done));
  }
}
