package gavel.auction;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How much of the store each kind of work touches. */
class CostTest {
  private final CountingStore store = new CountingStore();
  private final Saleroom room = new Saleroom(store, AuctionMachine.Listener.NONE);

  @Test
  void startingAndLosingTimeCostTheSameHoweverManyLotsThereAre() {
    room.open(
        terms(),
        IntStream.range(0, 5_000).mapToObj(n -> lot("" + n)).toArray(LotSpec.Builder[]::new));
    room.tickUntil(at("19:59:00"));
    store.reset();

    var restarted = new Saleroom(store, AuctionMachine.Listener.NONE);
    restarted.now = room.now;
    restarted.failOver(5 * MINUTE);
    assertThat(store.reads).isOne();
    assertThat(store.writes).isEqualTo(3);

    restarted.closeDue();
    accepted(restarted.max("A", "4999", 200));
    assertThat(restarted.end("2500")).isEqualTo(at("20:06:00"));
    assertThat(store.reads + store.writes).isLessThan(50);
  }

  @Test
  void aBidInAStormCostsNoWriteOfItsOwnAndNoReadWithLimitsOn() {
    var late = new LateStore();
    var room = new Saleroom(late, AuctionMachine.Listener.NONE);
    var terms =
        terms()
            .setRegistration(SaleTerms.Admission.APPROVAL)
            .setDefaultLimit(pounds(1_000_000))
            .addIncrements(SaleTerms.Increment.newBuilder().setStep(1));
    room.open(terms, lot("1"));
    IntStream.range(0, 10).forEach(n -> room.put(BidderSpec.newBuilder().setBidder("b" + n)));
    room.tickUntil(at("19:59:59"));
    ByteString[] bids =
        IntStream.range(0, 1_000)
            .mapToObj(n -> room.bid("b" + n % 10, "1", pounds(100 + n), BidKind.EXACT))
            .map(bid -> bid.build().toByteString())
            .toArray(ByteString[]::new);
    late.save();
    late.reads = 0;
    late.writes = 0;

    List<ByteString> receipts = room.entry(bids);

    assertThat(receipts).allMatch(result -> parse(result).hasReceipt());
    assertThat(late.reads).isZero();
    // 31 rows of the log, seven pages each of two trails, the lot, the sale and the shard.
    assertThat(late.writes).isEqualTo(48);
    late.save();
    // And ten bidders, the log's open row and the sale's open page.
    assertThat(late.writes).isEqualTo(48 + 12);
    assertThat(room.entry(bids)).isEqualTo(receipts);
  }

  @Test
  void aPageThatHasNotBidReadsOneRecordAndLeavesNoneInMemory() {
    room.open(terms(), lot("1"));
    room.put(BidderSpec.newBuilder().setBidder("registered"));
    accepted(room.max("A", "1", 500));
    var restarted = new Saleroom(store, AuctionMachine.Listener.NONE);
    restarted.ask(ownRead("A", Query.Kind.MY_BIDS));
    store.reset();

    for (String bidder : List.of("registered", "stranger")) {
      Result mine = restarted.ask(ownRead(bidder, Query.Kind.MY_BIDS));
      assertThat(mine.getMyBids().getRegistration())
          .isEqualTo(restarted.ask(ownRead(bidder, Query.Kind.REGISTRATION)).getRegistration());
    }

    assertThat(store.scans).isZero();
    assertThat(store.reads).isEqualTo(4);
  }

  private static Query.Builder ownRead(String bidder, Query.Kind kind) {
    return Saleroom.query(kind).setActor(Saleroom.actor(bidder, Actor.Role.BIDDER));
  }

  @Test
  void decliningABidderCostsTheSameHoweverManyLotsTheyLead() {
    room.open(
        terms(),
        IntStream.range(0, 1_000).mapToObj(n -> lot("" + n)).toArray(LotSpec.Builder[]::new));
    IntStream.range(0, 1_000).forEach(n -> accepted(room.max("A", "" + n, 500)));
    store.reset();

    room.put(BidderSpec.newBuilder().setBidder("A").setStatus(RegistrationStatus.DECLINED));
    assertThat(room.max("B", "500", 200).getReceipt().getLeading()).isTrue();
    assertThat(store.reads + store.writes).isLessThan(25);
  }

  @Test
  void aSoftCloseHasItsSaleSavedOnceASecondAtMost() {
    var late = new LateStore();
    var room = new Saleroom(late, AuctionMachine.Listener.NONE);
    room.open(terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)), lot("1"));
    room.tickUntil(at("19:59:58"));
    room.max("A", "1", 100_000);
    room.max("B", "1", 101);
    late.writes = 0;

    for (int n = 1; n <= 100; n++) {
      room.now++;
      accepted(room.max("B", "1", 101 + n));
    }

    // The lot and the shard each time, and three rows of the log.
    assertThat(late.writes).isEqualTo(100 * 2 + 3 + 1);
  }

  @Test
  void aNewBidderStridesOverThePaddlesThatStaffGaveOut() {
    room.open(terms(), lot("1"));
    var bidders = PutBidders.newBuilder();
    for (int paddle = 1; paddle <= 9_500; paddle++) {
      bidders.addBidders(BidderSpec.newBuilder().setBidder("b" + paddle).setPaddle(paddle));
    }
    accepted(room.send(room.staff().setPutBidders(bidders)));
    store.reset();

    var added = room.put(BidderSpec.newBuilder().setBidder("new")).getRegistration();

    assertThat(added.getPaddle()).isEqualTo(9_501);
    assertThat(store.reads).isLessThan(2_000);
  }

  @Test
  void shortCommandsWithLongAnswersCannotMakeAnEntryHuge() {
    Saleroom room =
        Saleroom.of(Saleroom.terms(), Saleroom.lot("1").setDescription("x".repeat(20_000)));
    var lower = LowerReserve.newBuilder().setLot("1");
    List<ByteString> entry = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      entry.add(room.staff().setLowerReserve(lower).build().toByteString());
    }
    entry.add(room.bid("A", "1", 20_000, BidKind.MAX).build().toByteString());

    List<ByteString> results = room.machine.apply(1, room.now, entry);
    assertThat(results.stream().mapToInt(ByteString::size).sum()).isLessThan(2 << 20);
    assertThat(Saleroom.code(Saleroom.parse(results.get(499)))).isEqualTo("outcome_unknown");
    assertThat(Saleroom.parse(results.getLast()).hasReceipt()).isTrue();
    Saleroom.accepted(Saleroom.parse(room.entry(entry.get(499)).getFirst()));
  }
}
