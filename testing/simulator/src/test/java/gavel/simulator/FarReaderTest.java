package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lot in London, which somebody with no token reads through Hong Kong's cell. */
class FarReaderTest extends ClosingLot {
  private final int far;

  FarReaderTest() {
    super(Scenario.calm(3, 6, new CellPlan(2, 8000, false)));
    world.allow(10);
    for (Machine machine : cluster.machines) {
      cluster.network.geography.put(machine.name, regionOf(machine.cell));
    }
    for (Gateway gateway : cluster.gateways) {
      cluster.network.geography.put(gateway.process.name, regionOf(gateway.cell.name()));
    }
    world.run(15_000);
    open(0, 300_000);
    world.run(15_000);
    far = owner().cell.equals(cluster.gateways.getFirst().cell.name()) ? 1 : 0;
    gateway().unwatch(LOT);
  }

  private String regionOf(String cell) {
    boolean isFirst = cell.equals(cluster.gateways.getFirst().cell.name());
    return isFirst ? Geography.LONDON : Geography.HONG_KONG;
  }

  @ParameterizedTest
  @ValueSource(longs = {4000, 20_000, 240_000})
  void theirFirstBidCountsAndMovesNoEnd(long readBefore) {
    readAt(-readBefore);
    List<Result> answers = bidAt(-110, far);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void theCloseWaitsOneRoundTrip() {
    readAt(-5000);
    assertThat(lateness(closed())).isBetween(100L, Geography.LONGEST_MILLIS + 50L);
  }

  @Test
  void aFrozenGatewayDelaysItBrieflyAndMovesNoEnd() {
    readAt(-5000);
    at(-1000, gateway().process::pause);
    at(10_000, gateway().process::resume);

    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lateness(lot)).isLessThan(Deadlines.STRAGGLING + 50);
  }

  @Test
  void aReaderWhoComesLaterDelaysNothing() {
    readAt(50_000);
    assertThat(lateness(closed())).isLessThan(20);
  }

  private void readAt(long fromEnd) {
    var query = Messages.query(Query.Kind.LOT, LOT).build().toByteString();
    String sale = LOT.sale();
    at(
        fromEnd,
        () -> gateway().tell(router -> router.query(sale, query, _ -> router.noteReader(sale))));
  }

  private long lateness(LotEntry lot) {
    return lot.getSettlement().getSettlement().getClosedAt() - end;
  }

  private Gateway gateway() {
    return cluster.gateways.get(far);
  }
}
