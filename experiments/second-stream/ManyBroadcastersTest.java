package gavel.simulator;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints what one lot's close suffers from 250 broadcasters, of which five are sick. */
class ManyBroadcastersTest extends ClosingLot {
  ManyBroadcastersTest() {
    super(Scenario.calm(3));
    world.allow(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "true, , -20000, true",
    "true, FREEZES_2000_MS, -20000, true", "true, FREEZES_300_MS, -20000, true",
    "true, CRASH_LOOP, -20000, true", "true, LOSES_5_PERCENT, -20000, true",
    "true, FREEZES_2000_MS, -1000, true", "true, FREEZES_2000_MS, -1000, false",
    "false, FREEZES_2000_MS, -20000, true", "false, FREEZES_300_MS, -20000, true",
    "false, CRASH_LOOP, -20000, true", "false, LOSES_5_PERCENT, -20000, true",
    "false, FREEZES_2000_MS, -1000, false"
  })
  void close(boolean invites, Sickness sickness, long sickFrom, boolean sickOnesHaveThisSale) {
    open(0);
    String other = anotherSaleInTheShard();
    end = world.time() + 30_000;
    for (int n = 1; n <= 10; n++) {
      var lot = Command.newBuilder();
      lot.getPutLotBuilder().setLot("" + n).setTitle("Vase").setOpening(100);
      lot.getPutLotBuilder().setEndsAt(end + (n - 1) * 1130);
      clients.staff(LOT.sale(), lot, _ -> {});
    }
    world.run(1000);
    for (int i = 0; i < 250; i++) {
      if (invites) {
        cluster.addBroadcaster("b" + i);
      } else {
        cluster.gateways.add(cluster.newGateway("b" + i));
      }
      int index = i + 2;
      Lot lot = i < 5 && !sickOnesHaveThisSale ? new Lot(other, "1") : LOT;
      for (long time = -15_000; time < 15_000; time += 1000) {
        at(time, () -> attend(cluster.gateways.get(index), lot));
      }
      if (i < 5 && sickness != null) {
        at(sickFrom + 170 * i, () -> at(20_000, new SickGateway(cluster, index, sickness)::cure));
      }
      world.run(3);
    }
    world.run(end + 40_000 - world.time());
    cluster.gateways.subList(2, cluster.gateways.size()).clear();
    List<LotEntry> lots = new ArrayList<>();
    for (int n = 1; n <= 10; n++) {
      var query = Messages.query(gavel.protocol.auction.Query.Kind.LOT, new Lot(LOT.sale(), "" + n));
      clients.query(query, result -> lots.add(result.getLot()));
      world.run(200);
    }
    long late =
        lots.stream()
            .mapToLong(it -> it.getSettlement().getSettlement().getClosedAt() - it.getView().getEndsAt())
            .max()
            .orElseThrow();
    System.out.printf(
        "ROW invites=%s %s from %d thisSale=%s: moved %d, latest close %d%n",
        invites, sickness, sickFrom, sickOnesHaveThisSale,
        lots.getLast().getView().getEndsAt() - end - 9 * 1130, late);
  }

  private static void attend(Gateway lane, Lot lot) {
    if (lane.cell.byInvitation()) {
      lane.attend(lot);
    } else {
      lane.visit(lot.sale());
    }
  }
}
