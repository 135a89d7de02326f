package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.auction.state.Wait;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Withdraw;
import gavel.protocol.disk.Batch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A waiting either/or bid counts from when its client lost a lead, however late that is logged. */
class WaitingDatesTest {
  private final Saleroom room = new Saleroom();
  private final long end = room.now + 3_000;

  private Command.Builder maximum(String client, String lot, long amount, String group) {
    var bid = ClientBid.newBuilder().setBidder(client).setLot(lot).setAmount(pounds(amount));
    return room.staff().setClientBid(bid.setKind(BidKind.MAX).setEitherOr(group));
  }

  private void leadAndWait(String client, String led, String awaited, long amount) {
    accepted(room.put(BidderSpec.newBuilder().setBidder(client)));
    accepted(room.send(maximum(client, led, amount, "chairs")));
    accepted(room.send(maximum(client, awaited, amount, "chairs")));
  }

  /** Ada leads lot 1, and waits on lot 2, which Cy leads. */
  private void open(LotSpec.Builder first) {
    room.open(terms().setSoftCloseMs(0), first, lot("2").setEndsAt(end));
    accepted(room.max("cy", "2", 100));
    leadAndWait("ada", "1", "2", 300);
    room.tickUntil(end - 400);
  }

  private void logAfterAStall(Command.Builder command, long readAt) {
    room.now = end + 150;
    int waited = (int) (room.now - readAt);
    var entry = Batch.newBuilder().setStamp(room.now).setWatermarkLagMs(waited).addWaitedMs(waited);
    entry.addCommands(command.build().toByteString());
    accepted(parse(room.machine.apply(1, entry.build()).getFirst()));
  }

  private String buyerOf(String lot) {
    room.closeDue();
    return room.settlement(lot).getBuyer();
  }

  @ParameterizedTest
  @CsvSource({"bid,-300,ada", "withdrawal,-300,ada", "re-offer,-300,ada", "bid,0,cy"})
  void aRequestFreesItsLotsLeaderAsOfWhenItWasRead(String request, long readAt, String buyer) {
    open(lot("1"));
    logAfterAStall(
        switch (request) {
          case "bid" -> room.bid("ben", "1", pounds(400), BidKind.MAX);
          case "withdrawal" -> room.staff().setWithdraw(Withdraw.newBuilder().setLot("1"));
          default -> room.staff().setReoffer(Reoffer.newBuilder().setLot("1"));
        },
        end + readAt);
    assertThat(buyerOf("2")).isEqualTo(buyer);
  }

  @ParameterizedTest
  @CsvSource({"-300,ada", "0,cy"})
  void aLotThatIsPassedFreesItsLeaderAsOfItsEnd(long endsAt, String buyer) {
    open(lot("1").setReserve(pounds(900)).setEndsAt(end + endsAt));
    room.now = end + 150;
    assertThat(buyerOf("2")).isEqualTo(buyer);
  }

  /** An open bug: nobody is queued until that close is logged. */
  @Test
  @Tag("known-limit")
  void thatBidStillLapsesIfALateOneIsRefusedBeforeTheClose() {
    open(lot("1").setReserve(pounds(900)).setEndsAt(end - 300));
    room.now = end + 150;
    assertThat(code(room.max("ben", "2", 400))).isEqualTo("closed");
    assertThat(buyerOf("2")).isEqualTo("cy");
  }

  @Test
  void theBidThatThisFreesExtendsItsWholeClosingGroup() {
    room.open(
        terms(),
        lot("1").setReserve(pounds(900)).setEndsAt(end + 200_000),
        lot("2").setEndsAt(end + 200_300).setClosingGroup("pair"),
        lot("3").setEndsAt(end + 200_300).setClosingGroup("pair"));
    leadAndWait("ada", "1", "2", 300);
    room.tickUntil(end + 199_900);
    room.runUntil(end + 200_450);
    assertThat(room.end("3")).isEqualTo(room.end("2")).isGreaterThan(room.now);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noBidIsRefusedAsLateWhileALongChainMayReachItsLot(boolean online) {
    int last = 600;
    room.open(
        terms().setSoftCloseMs(0),
        IntStream.rangeClosed(0, last)
            .mapToObj(n -> n == last ? lot("" + n).setEndsAt(end) : lot("" + n))
            .toArray(LotSpec.Builder[]::new));
    // Each client's waiting bid outbids the next client.
    for (int n = 0; n < last; n++) {
      accepted(room.put(BidderSpec.newBuilder().setBidder("c" + n)));
      accepted(room.send(maximum("c" + n, "" + n, 200, "chairs")));
      accepted(room.send(maximum("c" + n, "" + (n + 1), 300, "chairs")));
    }
    room.tickUntil(end - 1);
    accepted(room.max("ben", "0", 400));
    room.now = end + 1;
    Command.Builder late =
        online
            ? room.bid("ben", "" + last, pounds(400), BidKind.MAX)
            : maximum("ben", "" + last, 400, "");
    ByteString answer = Wait.STRIKE.bytes();
    for (int tries = 0; tries < 10 && answer.equals(Wait.STRIKE.bytes()); tries++) {
      answer = room.entry(late.build().toByteString()).getFirst();
    }
    assertThat(code(parse(answer))).isEqualTo("closed");
    assertThat(buyerOf("" + last)).isEqualTo("c" + (last - 1));
  }
}
