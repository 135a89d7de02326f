package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An owner returns with the longest log, so it wins the election, but with little applied. */
class ReturningOwnerTest {
  static Stream<Arguments> crashes() {
    return IntStream.range(0, 10).mapToObj(seed -> Arguments.of(seed, seed % 2 == 0));
  }

  /** It is far behind if the crash loses all that it had applied of a burst of bids. */
  @ParameterizedTest
  @MethodSource("crashes")
  void itHandsOverToTheSurvivorWhichStillGivesBackTheGaps(int seed, boolean farBehind) {
    var sale = new CalmSale(seed, 3, true);
    Lot lot = new Lot(sale.staff.lots().getFirst().sale(), "due");
    long end = sale.world.time() + 5000;
    var put = Command.newBuilder();
    put.getPutLotBuilder().setLot(lot.id()).setTitle("Vase").setOpening(100).setEndsAt(end);
    sale.clients.staff(lot.sale(), put, _ -> {});
    sale.world.run(3000);
    Machine owner = sale.owner();
    ReplicaStatus before =
        Cluster.replicasOn(owner).stream()
            .filter(replica -> replica.getOpenLots() > 0)
            .findFirst()
            .orElseThrow();
    SimDatabase.Contents beforeTheBurst = owner.disk.backUp().state();
    for (int bid = 0; bid < 4000; bid++) {
      sale.bidders.bid(lot);
      sale.world.run(bid % 10 == 0 ? 1 : 0);
    }
    sale.world.run(end - 400 - sale.world.time());

    Machine survivor = crashWithTheLongestLog(sale, owner, farBehind);
    if (farBehind) {
      // The burst may have been made durable meanwhile.
      owner.disk.restore(new SimDisk.Image(owner.disk.backUp().log(), beforeTheBurst));
    }
    owner.start();

    assertThat(Cluster.replicasOn(owner))
        .filteredOn(replica -> replica.getShard() == before.getShard())
        .singleElement()
        .matches(replica -> (replica.getApplied() <= before.getApplied()) == farBehind);
    assertThat(endOf(sale, lot)).isGreaterThan(end + 1000);
    if (farBehind) {
      assertThat(sale.owner()).isSameAs(survivor);
    }
  }

  /** The outage is short, since a long one is recorded whoever takes over. Returns the survivor. */
  private static Machine crashWithTheLongestLog(CalmSale sale, Machine owner, boolean farBehind) {
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(owner);
    var cut = new SimNetwork.Cut(List.of(owner.name), List.of(others.getFirst().name));
    sale.cluster.network.cut(cut);
    others.getLast().stop(true);
    sale.world.run(100);
    owner.disk.keepUndurableState(!farBehind);
    owner.stop(true);
    sale.bidding = false;
    sale.world.run(700);
    sale.cluster.network.mend(cut);
    return others.getFirst();
  }

  private static long endOf(CalmSale sale, Lot lot) {
    List<LotView> views = new ArrayList<>();
    sale.clients.view(lot, bytes -> views.add(Messages.parse(LotView.parser(), bytes)));
    assertThat(sale.world.poll(() -> !views.isEmpty(), 5000)).isTrue();
    return views.getFirst().getEndsAt();
  }
}
