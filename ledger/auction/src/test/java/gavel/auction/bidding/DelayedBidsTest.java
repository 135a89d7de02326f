package gavel.auction.bidding;

import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.LeaseCommands;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.state.Wait;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Result;
import gavel.protocol.disk.Batch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Entries that are logged after a lot's end, while bids from before it are still on their way. */
class DelayedBidsTest {
  private static final long END = at("20:00:00");
  private static final long HEARD = END - 200;

  private Saleroom room = open(0);

  @Test
  void aBidThatWasReadInTimeIsStampedJustBeforeTheEnd() {
    room = open(5 * SECOND);
    Result answer = accepted(parse(apply(END + 300, HEARD, bid("A", 200), END - 150)));

    assertThat(answer.getReceipt().getAt()).isEqualTo(END - 1);
    assertThat(room.end("1")).isEqualTo(END - 1 + 5 * SECOND);
    assertThat(room.machine.lastStamp()).isEqualTo(END + 300);
  }

  @Test
  void aClerksBidAndAFileOfThemCountFromWhenTheyWereRead() {
    accepted(room.send(room.staff().setPutBidder(client("A", 1))));
    accepted(room.send(room.staff().setPutBidder(client("B", 2))));
    ByteString one = room.staff().setClientBid(forPaddle(1, 200)).build().toByteString();
    var rows = ClientBids.newBuilder().addBids(forPaddle(2, 300));
    ByteString file = room.staff().setClientBids(rows).build().toByteString();

    assertThat(apply(END + 100, HEARD, one, END)).isEqualTo(Wait.OPEN_END.bytes());
    assertThat(apply(END + 100, HEARD, file, END)).isEqualTo(Wait.OPEN_END.bytes());
    Result answer = accepted(parse(apply(END + 300, HEARD, one, END - 150)));
    assertThat(answer.getReceipt().getAt()).isEqualTo(END - 1);
    assertThat(parse(apply(END + 300, HEARD, file, END - 150)).getPlaced().getAccepted()).isOne();
    assertThat(room.end("1")).isEqualTo(END);
  }

  @Test
  void aClerksBidPassesAnImportAndMeetsThePaddlesThatItGives() {
    accepted(room.send(room.staff().setPutBidder(client("A", 1))));
    var list = PutBidders.newBuilder().addBidders(client("C", 3)).addBidders(client("A", 4));
    ImportSteps.of(room.staff().setPutBidders(list.addBidders(client("B", 2))).build(), 1)
        .forEach(room::entry);

    assertThat(code(enter(forPaddle(1, 200)))).isEqualTo("no_such_bidder");
    accepted(enter(forPaddle(2, 200)));
    room.closeDue();
    assertThat(room.history("1")).anyMatch(event -> event.getBidder().equals("B"));
  }

  /** A leads lot 1, and her bid on lot 2 waits for that. */
  private void eitherOr(long secondEnd) {
    room = Saleroom.of(terms().setSoftCloseMs(0), lot("1"), lot("2").setEndsAt(secondEnd));
    accepted(room.put(client("A", 1)));
    for (String lot : List.of("1", "2")) {
      accepted(enter(forPaddle(1, 150).setLot(lot).setKind(BidKind.MAX).setEitherOr("chairs")));
    }
    room.tickUntil(END - 500);
  }

  @Test
  void aClientWhoIsOutbidAtTheLastMomentIsInTimeForALotThatEndsWithIt() {
    eitherOr(END);
    accepted(parse(apply(END + 300, HEARD, bid("B", 200), END - 150)));
    room.closeDue();
    assertThat(room.settlement("1").getBuyer()).isEqualTo("B");
    assertThat(room.settlement("2").getBuyer()).isEqualTo("A");
  }

  @Test
  void oneWhoIsOutbidAfterItsEndIsNot() {
    eitherOr(END - 100);
    accepted(parse(apply(END - 50, HEARD, bid("B", 200), END - 60)));
    room.runUntil(END);
    assertThat(room.settlement("1").getBuyer()).isEqualTo("B");
    assertThat(room.settlement("2").getBuyer()).isEmpty();
  }

  @Test
  void aWaitingBidIsPlacedDuringAnImport() {
    eitherOr(END);
    var list = PutBidders.newBuilder();
    IntStream.range(10, 60).forEach(n -> list.addBidders(client("C" + n, n)));
    ImportSteps.of(room.staff().setPutBidders(list).build(), 1).forEach(room::entry);
    accepted(room.exact("B", "1", 200));
    room.runUntil(END);
    assertThat(room.settlement("2").getBuyer()).isEqualTo("A");
  }

  private Result enter(ClientBid.Builder bid) {
    return parse(room.entry(room.staff().setClientBid(bid).build().toByteString()).getFirst());
  }

  private static BidderSpec.Builder client(String id, int paddle) {
    return BidderSpec.newBuilder().setBidder(id).setPaddle(paddle);
  }

  private static ClientBid.Builder forPaddle(int paddle, long amount) {
    return ClientBid.newBuilder().setLot("1").setPaddle(paddle).setAmount(pounds(amount));
  }

  @Test
  void aLateBidIsNotRecordedUntilTheEndIsFinal() {
    ByteString late = bid("A", 200);
    assertThat(apply(END + 300, HEARD, late, END)).isEqualTo(Wait.OPEN_END.bytes());
    assertThat(room.history("1")).noneMatch(event -> event.getBidder().equals("A"));

    Result answer = parse(apply(END + 400, END, late, END));
    assertThat(code(answer)).isEqualTo("closed");
    assertThat(answer.getRefusal().getReceivedAt()).isEqualTo(END);
  }

  @Test
  void aLateBidCountsIfAnEarlierOneThenExtendsTheLot() {
    room = open(5 * SECOND);
    ByteString late = bid("B", 300);
    apply(END + 100, HEARD, late, END + 50);
    apply(END + 200, HEARD, bid("A", 200), END - 150);

    assertThat(parse(apply(END + 300, END, late, END + 50)).getReceipt().getLeading()).isTrue();
  }

  @Test
  void anImportThatIsInstalledAheadOfADelayedBidLeavesTheHistoryInOrder() {
    var lots = Saleroom.list(lot("1").setTitle("Corrected"), lot("2"), lot("3"));
    ImportSteps.of(room.staff().setPutLots(lots).build(), 1).forEach(room::entry);
    accepted(parse(apply(END + 200, HEARD, bid("A", 200), END - 150)));

    room.closeDue();
    assertThat(room.history("1").subList(0, 3)).map(Event::getAt).isSorted();
  }

  @Test
  void aFinalEndTakesNoMoreBidsHoweverEarlyTheyWereRead() {
    apply(END, END, OwnerCommands.closeDue(1), END);
    assertThat(code(parse(apply(END + 1, HEARD, bid("A", 200), END - 50)))).isEqualTo("closed");
  }

  @Test
  void aLotClosesOnlyAfterAnEntryHasMadeItsEndFinal() {
    apply(END + 100, HEARD, OwnerCommands.closeDue(9), END);
    apply(END + 200, END, OwnerCommands.closeDue(9), END);
    assertThat(room.machine.openLots()).isOne();

    apply(END + 300, END, OwnerCommands.closeDue(9), END);
    assertThat(room.machine.openLots()).isZero();
  }

  @Test
  void aFailoverGivesTimeBackToALotWhoseEndWasNotFinal() {
    apply(END + 100, HEARD, OwnerCommands.closeDue(9), END);
    apply(END + 500, HEARD, OwnerCommands.takeOver(false), END);
    assertThat(room.end("1")).isEqualTo(END + 2500);
  }

  @Test
  void aPauseThatCameBeforeAnEndCatchesTheLot() {
    var pause = room.staff().setPause(Pause.getDefaultInstance());
    apply(END + 100, HEARD, pause.build().toByteString(), END - 1);
    room.runUntil(END + 10 * SECOND);
    room.resume();

    assertThat(room.end("1")).isGreaterThanOrEqualTo(END + 20 * SECOND);
  }

  @Test
  void everyFailoverGivesTimeBackHoweverManyCameBefore() {
    for (int gap = 0; gap < 5; gap++) {
      room.tickUntil(room.end("1") - 500);
      room.failOver(300);
      assertThat(room.end("1")).isEqualTo(room.now + 2 * SECOND);
    }
  }

  @Test
  void aLongGapThatMovesNoEndMakesNoVersion() {
    Saleroom room = Saleroom.of(terms(), lot("1"));
    long first = room.end("1");
    room.tickUntil(first - 500);
    long since = room.now - 3 * SECOND;
    room.entry(LeaseCommands.gap("", room.now, since));
    var moved = room.view("1");
    assertThat(moved.getEndsAt()).isGreaterThan(first);

    room.entry(LeaseCommands.gap("", room.now, since));
    assertThat(room.end("1")).isEqualTo(moved.getEndsAt());
    assertThat(room.view("1").getVersion()).isEqualTo(moved.getVersion());
  }

  @Test
  void aLimitedGapThatAnEarlierReleaseLoggedExtendsALotOnlyThreeTimes() {
    Saleroom room = Saleroom.inFormat(3).open(terms(), lot("1"));
    for (int gap = 0; gap < 4; gap++) {
      room.tickUntil(room.end("1") - 500);
      var limited = OwnerCommand.Gap.newBuilder().setFrom(room.now).setSince(room.now);
      room.entry(OwnerCommands.command(OwnerCommand.newBuilder().setGap(limited)));
    }
    assertThat(room.end("1")).isEqualTo(room.now + 500);

    room.entry(LeaseCommands.gap("", room.now, room.now));
    assertThat(room.end("1")).isEqualTo(room.now + 2 * SECOND);
  }

  @Test
  void staffAreToldThatALotHasClosedOnlyOnceItsEndIsFinal() {
    var lower = LowerReserve.newBuilder().setLot("1");
    ByteString command = room.staff().setLowerReserve(lower).build().toByteString();
    assertThat(apply(END + 100, HEARD, command, END + 100)).isEqualTo(Wait.OPEN_END.bytes());
    assertThat(code(parse(apply(END + 200, END, command, END + 100)))).isEqualTo("closed");
  }

  @Test
  void aCommandThatWasReadInTimeWaitsForItsOwnEndOnlyBeforeFormat6() {
    var lower = LowerReserve.newBuilder().setLot("1");
    ByteString command = room.staff().setLowerReserve(lower).build().toByteString();
    accepted(parse(apply(END + 100, HEARD, command, END - 1)));

    room = Saleroom.inFormat(5);
    room.open(terms(), lot("1"));
    room.tickUntil(END - 500);
    command = room.staff().setLowerReserve(lower).build().toByteString();
    assertThat(apply(END + 100, HEARD, command, END - 1)).isEqualTo(Wait.OPEN_END.bytes());
  }

  @Test
  void aPauseThatCameAfterAnEndWaitsUntilThatIsFinal() {
    ByteString pause = room.staff().setPause(Pause.getDefaultInstance()).build().toByteString();
    assertThat(apply(END + 100, HEARD, pause, END + 100)).isEqualTo(Wait.OPEN_END.bytes());
    assertThat(parse(apply(END + 200, END, pause, END + 100)).hasSale()).isTrue();
    room.runUntil(END + 10 * SECOND);
    room.resume();

    assertThat(room.end("1")).isEqualTo(END);
  }

  @Test
  void timeIsNotGivenBackTwice() {
    long from = room.now;
    apply(from + 60 * SECOND, from, OwnerCommands.takeOver(false), from);
    long end = room.end("1");
    apply(from + 61 * SECOND, from, LeaseCommands.gap("", from, from), from);

    assertThat(room.end("1")).isBetween(end + SECOND, end + 2 * SECOND);
  }

  private static Saleroom open(long softClose) {
    Saleroom room = Saleroom.of(terms().setSoftCloseMs(softClose), lot("1"));
    room.tickUntil(END - 500);
    return room;
  }

  private ByteString bid(String bidder, long amount) {
    return room.bid(bidder, "1", pounds(amount), BidKind.EXACT).build().toByteString();
  }

  private ByteString apply(long stamp, long heard, ByteString command, long readAt) {
    room.now = stamp;
    var entry =
        Batch.newBuilder().setStamp(stamp).setWatermarkLagMs(stamp - heard).addCommands(command);
    return room.machine.apply(1, entry.addWaitedMs((int) (stamp - readAt)).build()).getFirst();
  }
}
