package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bidder joins a sale at a broadcaster of another cell, and reads nothing there. */
class JoinWithoutAWatchTest extends ClosingLot {
  JoinWithoutAWatchTest() {
    super(Scenario.calm(3, 6, CellPlan.of(2)));
    open(0, 1_000_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBidderIsInvitedAsSoonAsTheLaneIsFit(boolean wasReadLongAgo) {
    String cell = owner().cell.equals("cell-1") ? "cell-2" : "cell-1";
    Gateway broadcaster = cluster.gateways.get(cluster.addBroadcaster("broadcaster", cell));
    if (wasReadLongAgo) {
      broadcaster.tell(router -> router.owner(LOT.sale(), _ -> {}));
    }
    world.run(wasReadLongAgo ? 100_000 : 5000);

    broadcaster.tell(router -> Objects.requireNonNull(router.invitations()).want(LOT.sale()));
    world.run((int) Deadlines.FIT + 2000);

    assertThat(broadcaster.invites(LOT.sale())).isTrue();
  }
}
