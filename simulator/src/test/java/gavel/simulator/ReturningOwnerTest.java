package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotView;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner returns with the longest log, so it wins the election, but with little applied. */
class ReturningOwnerTest {
  @Test
  void itHandsOverToTheSurvivorWhichStillGivesBackTheLostTime() {
    int farBehind = 0;
    int played = 0;
    // About two seeds in five are far behind, and any change to the traffic picks different ones.
    for (int seed = 0; played < 10 || (farBehind <= 2 && seed < 30); seed++) {
      var sale = new CalmSale(seed, 3, true, 30_000);
      Lot lot =
          sale.staff.lots().stream()
              .max(Comparator.comparingLong(l -> endOf(sale, l)))
              .orElseThrow();
      long end = endOf(sale, lot);
      // The burst begins 2 s before the end, and the world cannot be run backwards.
      if (end - 2000 >= sale.world.time()) {
        played++;
        farBehind += returnsFarBehind(seed, sale, lot, end) ? 1 : 0;
      }
    }
    assertThat(farBehind).isGreaterThan(2);
  }

  /** A crash loses a random part of the applied state. Returns whether the burst was lost. */
  private static boolean returnsFarBehind(int seed, CalmSale sale, Lot lot, long end) {
    sale.world.run(end - 2000 - sale.world.time());
    Machine owner = sale.owner();
    ReplicaStatus before =
        Cluster.replicasOn(owner).stream()
            .filter(replica -> replica.getOpenLots() > 0)
            .findFirst()
            .orElseThrow();
    for (int bid = 0; bid < 4000; bid++) {
      sale.bidders.bid(lot);
      sale.world.run(bid % 10 == 0 ? 1 : 0);
    }
    sale.world.run(end - 400 - sale.world.time());

    Machine survivor = crashWithTheLongestLog(sale, owner);
    owner.start();
    boolean farBehind =
        Cluster.replicasOn(owner).stream()
            .filter(replica -> replica.getShard() == before.getShard())
            .anyMatch(replica -> replica.getApplied() <= before.getApplied());

    assertThat(endOf(sale, lot)).as("seed %d", seed).isGreaterThan(end + 1000);
    if (farBehind) {
      assertThat(sale.owner()).as("seed %d", seed).isSameAs(survivor);
    }
    return farBehind;
  }

  /** The outage is short, since a long one is recorded whoever takes over. Returns the survivor. */
  private static Machine crashWithTheLongestLog(CalmSale sale, Machine owner) {
    List<Machine> others = new ArrayList<>(sale.cluster.machines);
    others.remove(owner);
    var cut = new SimNetwork.Cut(List.of(owner.name), List.of(others.getFirst().name));
    sale.cluster.network.cut(cut);
    others.getLast().stop(true);
    sale.world.run(100);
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
