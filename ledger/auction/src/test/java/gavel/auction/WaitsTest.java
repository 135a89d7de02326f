package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.state.Wait;
import gavel.ports.Results;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Withdraw;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.disk.Batch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An owner keeps a command only if the entry's results say by type that it must wait. */
class WaitsTest {
  private final Saleroom room =
      Saleroom.of(terms(), lot("1"), lot("2").setEndsAt(Saleroom.at("21:00:00")));

  @Test
  void atAnOpenEndOnlyThatLotsCommandsWait() {
    room.tickUntil(Saleroom.at("19:59:59"));
    var entry = Batch.newBuilder().setStamp(room.now + 1100).setWatermarkLagMs(600);

    assertWaitsForTheFirstLot(entry, Wait.OPEN_END);
  }

  @Test
  void duringAStrikeOtherLotsBidsGoOn() {
    for (int n = 0; n < 5; n++) {
      accepted(room.exact("b" + n, "1", 100 + 10 * n));
    }
    var strike = Reoffer.newBuilder().setLot("1").setCarryBids(true).setBidsAStep(1);
    ByteString command = room.staff().setReoffer(strike).build().toByteString();
    assertThat(room.machine.apply(1, room.now, List.of(command)).deferralOf(0))
        .isEqualTo(Wait.OWN_STRIKE);

    assertWaitsForTheFirstLot(Batch.newBuilder().setStamp(room.now), Wait.STRIKE);
  }

  /** The flat bids share one outcome, which must not carry a wait over to the next. */
  private void assertWaitsForTheFirstLot(Batch.Builder entry, Wait why) {
    Command withdrawal = room.staff().setWithdraw(Withdraw.newBuilder().setLot("1")).build();
    entry
        .addCommands(FlatBid.of(bid("1")))
        .addCommands(FlatBid.of(bid("2")))
        .addCommands(bid("1").toByteString())
        .addCommands(FlatBid.of(bid("none")))
        .addCommands(withdrawal.toByteString());

    Results results = room.machine.apply(1, entry.build());

    assertThat(IntStream.range(0, results.size()).mapToObj(results::deferralOf))
        .containsExactly(why, null, why, null, why);
    assertThat(results.getFirst()).isEqualTo(why.bytes());
  }

  private Command bid(String lot) {
    return room.bid("ada", lot, pounds(200), BidKind.EXACT).build();
  }
}
