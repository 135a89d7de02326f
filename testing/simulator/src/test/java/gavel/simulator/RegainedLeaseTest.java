package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that was frozen, and gets its lease back about when a lot ends. */
class RegainedLeaseTest extends ClosingLot {
  RegainedLeaseTest() {
    super(Scenario.calm(3));
  }

  @ParameterizedTest
  @ValueSource(longs = {-3000, -2500, -2000, -1700, -1400, -1100})
  void theEndGoesOnWaitingForABidThatItHolds(long wakesAt) {
    open(0);
    Gateway sick = cluster.gateways.remove(1);
    at(-12_900, sick.process::pause);
    at(wakesAt, sick.process::resume);
    bidAfterAHold(-500, 1000, sick);

    assertThat(closed().getView().getPrice()).isEqualTo(100);
  }
}
