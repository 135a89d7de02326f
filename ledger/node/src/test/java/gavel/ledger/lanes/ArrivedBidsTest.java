package gavel.ledger.lanes;

import static gavel.ledger.leases.LaneReport.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.wire.Watermark;
import org.junit.jupiter.api.Test;

class ArrivedBidsTest {
  private static final Watermark.Shard UNSENT_AT_900 =
      Watermark.Shard.newBuilder().setOldestUnsent(900).build();

  private final ArrivedBids bids = new ArrivedBids();

  @Test
  void anEndWaitsForEachUndecidedBidAndThenForThoseNotSent() {
    bids.came(500);
    bids.came(500);
    bids.answered(500);
    assertThat(bids.decidedBefore(UNSENT_AT_900, 1000)).isEqualTo(500);
    bids.answered(500);
    assertThat(bids.decidedBefore(UNSENT_AT_900, 1000)).isEqualTo(900);
  }

  @Test
  void aWatermarkThatMayNotKnowOfARefusalShowsNothing() {
    bids.sentBack(1000);
    assertThat(bids.decidedBefore(UNSENT_AT_900, 1000)).isEqualTo(NEVER);
    assertThat(bids.decidedBefore(UNSENT_AT_900, 1001)).isEqualTo(900);
  }

  @Test
  void aNearLanesWatermarkShowsNothing() {
    assertThat(bids.decidedBefore(Watermark.Shard.getDefaultInstance(), 1000)).isEqualTo(NEVER);
  }
}
