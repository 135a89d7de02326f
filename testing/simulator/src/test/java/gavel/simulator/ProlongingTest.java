package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One bidder tries to keep a lot open. */
class ProlongingTest extends ClosingLot {
  ProlongingTest() {
    super(Scenario.calm(3));
  }

  @Test
  void aLeaderCannotProlongALotByRaisingTheirMaximumOnSlowDisks() {
    open(0);
    Command.Builder bid = command(LOT.id(), 100).toBuilder();
    List<Result> answers = new ArrayList<>();
    for (long at = -1500; at < 30_000; at += 1000) {
      bid.setKey(clients.newKey()).getBidBuilder().setKind(BidKind.MAX).setAmount(amount += 100);
      ByteString raise = bid.build().toByteString();
      at(at - 10, () -> cluster.machines.forEach(machine -> machine.disk.stall()));
      at(at, () -> send(raise, 0, answers));
      at(at + 600, () -> cluster.machines.forEach(machine -> machine.disk.unstall()));
    }

    assertThat(closed().getView().getEndsAt()).isBetween(end + 1, end + 3000);
    assertThat(answers).filteredOn(Result::hasReceipt).hasSizeGreaterThan(1);
  }
}
