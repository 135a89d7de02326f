package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.auction.CountingStore;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.state.Cache;
import gavel.auction.state.Moves;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.CancelBid;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the twin reaches rarely or never, such as older formats, and long chains and books. */
class StandingsTest {
  private Saleroom room = new Saleroom();

  private void open(SaleTerms.Builder terms) {
    room.open(terms, Saleroom.lot("1").clearEndsAt(), Saleroom.lot("2").clearEndsAt());
    List.of("ada", "ben", "cy").forEach(id -> accepted(room.put(bidder(id))));
  }

  private static SaleTerms.Builder live() {
    return terms().setKind(SaleTerms.Kind.LIVE);
  }

  private static BidderSpec.Builder bidder(String id) {
    return BidderSpec.newBuilder().setBidder(id);
  }

  private static ClientBid.Builder maximum(String client, String lot, long amount) {
    return ClientBid.newBuilder()
        .setBidder(client)
        .setLot(lot)
        .setAmount(pounds(amount))
        .setKind(BidKind.MAX);
  }

  private Result enter(ClientBid.Builder bid) {
    return accepted(room.send(room.staff().setClientBid(bid)));
  }

  private Result act(String lot, Action... actions) {
    Result last = Result.getDefaultInstance();
    for (Action action : actions) {
      var rostrum =
          Rostrum.newBuilder()
              .setLot(lot)
              .setAction(action)
              .setPutBack(action == Action.UNSPECIFIED);
      last =
          accepted(
              room.send(room.staff().setRostrum(rostrum.setVersion(room.view(lot).getVersion()))));
    }
    return last;
  }

  private Result reoffer(Reoffer.Builder reoffer) {
    return room.send(room.staff().setReoffer(reoffer));
  }

  private static Reoffer.Builder carry(String lot) {
    return Reoffer.newBuilder().setLot(lot).setCarryBids(true);
  }

  private List<Long> bids(String lot) {
    return room.history(lot).stream()
        .filter(it -> it.getType() == Event.Type.BID_ACCEPTED)
        .map(Event::getSequence)
        .toList();
  }

  private void assertLeads(String lot, String leader, long price) {
    assertThat(room.view(lot))
        .extracting(LotView::getLeader, LotView::getPrice)
        .containsExactly(leader, pounds(price));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, AuctionMachine.FORMAT})
  void theUnderbidderBuysALotThatWasPutBackIfItsLeaderHasBoughtAnother(int putBackIn) {
    room = Saleroom.inFormat(putBackIn);
    open(live().setSealedBook(true));
    List.of("1", "2").forEach(lot -> enter(maximum("ada", lot, 300).setEitherOr("chairs")));
    room.max("ben", "2", 150);
    act("2", Action.OPEN, Action.UNSPECIFIED);
    room.upgrade();
    act("1", Action.OPEN, Action.HAMMER);
    assertThat(act("2", Action.OPEN).getLot().getView().getLot()).isEqualTo("2-R");
    assertThat(room.settlement("1").getBuyer()).isEqualTo("ada");
    assertLeads("2-R", "ben", 100);
    assertThat(
            room.ask(query(Query.Kind.REGISTRATION).setBidder("ada"))
                .getRegistration()
                .getCommitted())
        .isEqualTo(pounds(100));
  }

  @Test
  void theUnderbidderBuysALotThatWasPutBackIfItsLeaderHasBeenDeclined() {
    open(live().setSealedBook(true));
    room.max("ada", "1", 300);
    room.max("ben", "1", 200);
    act("1", Action.OPEN, Action.UNSPECIFIED);
    accepted(room.put(bidder("ada").setStatus(RegistrationStatus.DECLINED)));
    assertThat(act("1", Action.OPEN).getLot().getView().getLot()).isEqualTo("1-R");
    assertLeads("1-R", "ben", 100);
  }

  /**
   * Ada's limit is 400. Her 400 rests on lot 2, under its reserve, and she leads lot 1 with 300.
   */
  private void restWhileLeadingAnother() {
    room.open(
        live().setSealedBook(true),
        Saleroom.lot("1").clearEndsAt(),
        Saleroom.lot("2").clearEndsAt().setReserve(pounds(500)));
    accepted(room.put(bidder("ada").setLimit(pounds(400))));
    room.max("ada", "2", 400);
    room.max("cy", "2", 150);
    room.max("ada", "1", 300);
    act("2", Action.OPEN, Action.UNSPECIFIED);
    act("1", Action.OPEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestingMaximumMeetsALoweredReserveAndIsCheckedAtTheOpening(boolean losesTheOther) {
    restWhileLeadingAnother();
    var lower = LowerReserve.newBuilder().setLot("2").setReserve(pounds(200));
    accepted(room.send(room.staff().setLowerReserve(lower)));
    accepted(room.max("ben", "1", losesTheOther ? 400 : 280));
    act("1", Action.HAMMER);
    act("2", Action.OPEN);
    if (losesTheOther) {
      assertLeads("2", "ada", 200);
    } else {
      assertLeads("2-R", "cy", 110);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestingMaximumIsCarriedWholeAndIsCheckedAtTheOpening(boolean losesTheOther) {
    restWhileLeadingAnother();
    accepted(reoffer(carry("2")));
    accepted(room.max("ben", "1", losesTheOther ? 400 : 280));
    act("1", Action.HAMMER);
    act("2-R", Action.OPEN);
    if (losesTheOther) {
      assertLeads("2-R", "ada", 160);
    } else {
      assertLeads("2-R-R", "cy", 110);
    }
  }

  @Test
  void aRestingMaximumIsCarriedThoughAHandWithNoPaddleLeads() {
    room.open(
        live().setSealedBook(true),
        Saleroom.lot("1").clearEndsAt().setReserve(pounds(900)),
        Saleroom.lot("2").clearEndsAt());
    accepted(room.put(bidder("ada")));
    List.of("1", "2").forEach(lot -> enter(maximum("ada", lot, 300).setEitherOr("chairs")));
    act("1", Action.OPEN);
    var hand = Rostrum.newBuilder().setLot("1").setAction(Action.BID).setAmount(pounds(400));
    accepted(room.send(room.staff().setRostrum(hand.setVersion(room.view("1").getVersion()))));
    act("1", Action.PASS);
    act("2", Action.OPEN, Action.UNSPECIFIED);
    accepted(reoffer(carry("1")));
    act("2", Action.OPEN);
    accepted(reoffer(carry("1-R").addStrike(bids("1-R").getLast())));
    accepted(room.max("ben", "2", 400));
    act("2", Action.HAMMER);
    act("1-R-R", Action.OPEN);
    assertLeads("1-R-R", "ada", 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancelledBidLeavesItsGroupOnlyIfStaffCancelIt(boolean byStaff) {
    open(live().setSealedBook(true));
    List.of("1", "2").forEach(lot -> enter(maximum("ada", lot, 300).setEitherOr("chairs")));
    var cancel = CancelBid.newBuilder().setLot("2").setAmount(pounds(300));
    accepted(
        room.send(
            byStaff
                ? room.staff().setCancelClientBid(cancel.setBidder("ada"))
                : room.bidder("ada").setCancelBid(cancel)));
    accepted(room.max("ada", "2", 200));
    act("1", Action.OPEN, Action.HAMMER);
    act("2", Action.OPEN);
    assertThat(room.view("2").getLeader()).isEqualTo(byStaff ? "ada" : "");
  }

  @Test
  void aLeadThatWasPutBackInFormat6RestsAfterTheUpgrade() {
    room = Saleroom.inFormat(6);
    open(live().setSealedBook(true));
    accepted(room.put(bidder("ada").setLimit(pounds(300))));
    List.of("1", "2").forEach(lot -> accepted(room.max("ada", lot, 300)));
    act("2", Action.OPEN, Action.UNSPECIFIED);
    room.upgrade();
    act("1", Action.OPEN);
    assertThat(room.view("1").getLeader()).isEqualTo("ada");
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "adjustment", "stated premium"})
  void anAdjustmentKeepsTheClassThatFormat6ChargedLast(String last) {
    room = Saleroom.inFormat(6);
    var terms = live().setTaxBps(2_000);
    terms.addPremiumBuilder().setBps(2_000);
    terms.addBuyerClassesBuilder().setCode("export").addExemptFrom("tax");
    open(terms);
    room.max("ada", "1", 300);
    accepted(room.put(bidder("ada").setBuyerClass("export")));
    act("1", Action.OPEN, Action.HAMMER, Action.CONFIRM);
    if (!last.equals("close")) {
      var adjust = Adjust.newBuilder().setLot("1").setHammer(pounds(95));
      accepted(
          room.send(
              room.staff().setAdjust(last.equals("adjustment") ? adjust : adjust.setPremium(7))));
    }
    assertThat(room.settlement("1").getAmounts().getTax()).isZero();
    accepted(room.upgrade().put(bidder("ada").setBuyerClass("")));
    accepted(
        room.send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setHammer(pounds(90)))));
    assertThat(room.settlement("1").getAmounts().getTax()).isZero();
  }

  /** A premium, a platform, and a fee of 5 for bids from this source. */
  private static SaleTerms.Builder charging(int percent, BidSource source) {
    var terms = live();
    terms.addPremiumBuilder().setBps(100 * percent);
    terms
        .addPlatformsBuilder()
        .setCode("mart")
        .setTitle("Mart")
        .setFirstPaddle(5000)
        .setLastPaddle(5999);
    terms
        .addChargesBuilder()
        .setCode("fee")
        .setTitle("Fee")
        .setEveryLot(true)
        .addSources(source)
        .setFlat(pounds(5));
    return terms;
  }

  private void saveLater(SaleTerms.Builder terms) {
    room.now++;
    accepted(room.send(room.staff().setPutSale(terms)));
    room.now++;
  }

  private long total(String lot) {
    return room.settlement(lot).getAmounts().getTotal();
  }

  @Test
  void aCommissionFromFormat5PaysNoOnlineFeeAtTheCloseOrInAnAdjustment() {
    room = Saleroom.inFormat(5);
    var terms = live();
    terms.addPremiumBuilder().setBps(3_000);
    open(terms);
    enter(maximum("ben", "1", 100));
    enter(maximum("ada", "1", 300));
    room.upgrade();
    saveLater(charging(20, BidSource.INTERNET));
    act("1", Action.OPEN, Action.HAMMER, Action.CONFIRM);
    assertThat(total("1")).isEqualTo(pounds(132));
    accepted(room.send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setBidder("ben"))));
    assertThat(total("1")).isEqualTo(pounds(132));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, AuctionMachine.FORMAT})
  void aPlatformsBuyerKeepsTheTermsOfItsPaddlesBid(int namedIn) {
    room = Saleroom.inFormat(namedIn);
    open(charging(20, BidSource.INTERNET));
    enter(maximum("", "1", 300).setPaddle(5017));
    saveLater(charging(25, BidSource.INTERNET));
    act("1", Action.OPEN, Action.HAMMER, Action.CONFIRM);
    var results = PlatformResults.newBuilder().setPlatform("mart");
    results.addRowsBuilder().setLot("1").setHammer(pounds(100)).setBuyer("882");
    assertThat(room.send(room.staff().setPlatformResults(results)).getPlaced().getAccepted())
        .isOne();
    accepted(
        room.upgrade()
            .send(room.staff().setAdjust(Adjust.newBuilder().setLot("1").setHammer(pounds(90)))));
    assertThat(total("1")).isEqualTo(pounds(108));
    var paddle = query(Query.Kind.REGISTRATION).setBidder("platform:mart:paddle:5017");
    assertThat(room.ask(paddle).getRegistration().getCommitted()).isEqualTo(pounds(90));
  }

  @Test
  void aCommissionThatWasEnteredUnderAPlatformsPaddleIsStillOne() {
    open(charging(20, BidSource.COMMISSION));
    enter(maximum("", "1", 300).setPaddle(5001));
    accepted(
        reoffer(
            carry("1")
                .addPaddles(
                    Reoffer.Paddle.newBuilder().setSequence(bids("1").getLast()).setPaddle(1))));
    act("1-R", Action.OPEN, Action.HAMMER, Action.CONFIRM);
    assertThat(total("1-R")).isEqualTo(pounds(125));
  }

  @Test
  void aBidThatARowFreesComesBeforeTheNextRow() {
    room.open(terms(), Saleroom.lot("1"), Saleroom.lot("2"));
    List.of("ada", "ben", "cy").forEach(id -> accepted(room.put(bidder(id))));
    List.of("1", "2").forEach(lot -> enter(maximum("ada", lot, 300).setEitherOr("chairs")));
    var rows =
        ClientBids.newBuilder().addBids(maximum("ben", "1", 500)).addBids(maximum("cy", "2", 300));
    accepted(room.send(room.staff().setClientBids(rows)));
    assertLeads("2", "ada", 300);
  }

  @Test
  void aSealedBidThatALimitCutsToAnEarlierOneLosesTheTie() {
    open(live().setSealedBook(true));
    room.max("ben", "1", 240);
    room.max("ada", "1", 500);
    room.put(bidder("ada").setLimit(pounds(250)));
    assertThat(
            room.ask(query(Query.Kind.BOOK).addLots("1"))
                .getBook()
                .getLines(0)
                .getView()
                .getLeader())
        .isEqualTo("ben");
    act("1", Action.OPEN);
    assertLeads("1", "ben", 240);
  }

  @Test
  void aLongBookIsCarriedInTheOrderOfEntry() {
    open(live().setSealedBook(true));
    List<String> bidders = IntStream.range(0, 1_500).mapToObj(n -> "b" + n).toList();
    var random = new Random(1);
    bidders.forEach(id -> accepted(room.max(id, "1", 500 + 50L * random.nextInt(10))));
    reoffer(carry("1"));
    while (room.machine.isStriking(Saleroom.SALE)) {
      room.entry(OwnerCommands.carryOn(Saleroom.SALE));
    }
    assertThat(
            room.history("1-R").stream()
                .filter(it -> it.getType() == Event.Type.BID_HELD)
                .map(Event::getBidder)
                .limit(90))
        .isEqualTo(bidders.subList(0, 90));
    assertThat(room.ask(query(Query.Kind.BOOK).addLots("1-R")).getBook().getLines(0))
        .extracting(BookLine::getSealedBids, BookLine::getMaximum)
        .containsExactly(1_500, pounds(950));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectedPlusOneTakesTheIncrementThatTheWrongLimitDenied(boolean hammered) {
    open(live());
    room.put(bidder("cy").setLimit(pounds(500)));
    room.max("ben", "1", 500);
    enter(maximum("cy", "1", 500).setPlusOne(true));
    act("1", hammered ? new Action[] {Action.OPEN, Action.HAMMER} : new Action[] {Action.OPEN});
    accepted(
        reoffer(
            carry("1")
                .addPaddles(
                    Reoffer.Paddle.newBuilder().setSequence(bids("1").getLast()).setPaddle(1))));
    if (hammered) {
      assertLeads("1-R", "ben", 500);
      act("1-R", Action.REOPEN);
    }
    assertLeads(hammered ? "1-R-R" : "1-R", "ada", 550);
  }

  @Test
  void aRaiseThatFormat5LoweredIsStruckOnlyWithTheMaximumBeforeIt() {
    room = Saleroom.inFormat(5);
    open(live());
    enter(maximum("ada", "1", 500));
    enter(maximum("ada", "1", 900));
    accepted(
        room.send(
            room.staff()
                .setLowerMaximum(LowerMaximum.newBuilder().setLot("1").setAmount(pounds(200)))));
    room.upgrade();
    assertThat(code(reoffer(carry("1").addStrike(bids("1").getLast())))).isEqualTo("lot_conflict");
    accepted(reoffer(carry("1").addAllStrike(bids("1"))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRaiseIsStruckOnlyWithAMaximumThatWasLoweredOver25000MovesBack(boolean carriedFirst) {
    var terms = live();
    terms.addIncrementsBuilder().setStep(1);
    open(terms);
    enter(maximum("ada", "1", 900));
    for (int n = 1; n <= Moves.MAX_READ; n++) {
      room.send(room.bid("b" + n % 50, "1", pounds(100) + 2L * n, BidKind.MAX));
    }
    enter(maximum("ada", "1", 5_000));
    accepted(
        room.send(
            room.staff()
                .setLowerMaximum(LowerMaximum.newBuilder().setLot("1").setAmount(pounds(700)))));
    if (carriedFirst) {
      reoffer(carry("1").setBidsAStep(Moves.A_STEP));
      while (room.machine.isStriking(Saleroom.SALE)) {
        room.entry(OwnerCommands.carryOn(Saleroom.SALE));
      }
    }
    String lot = carriedFirst ? "1-R" : "1";
    long raise =
        room.ask(query(Query.Kind.BIDS).setLot(lot)).getHistory().getEvents(0).getSequence();
    Result refused = reoffer(carry(lot).addStrike(raise).setBidsAStep(Moves.A_STEP));
    assertThat(code(refused)).isEqualTo("lot_conflict");
    assertThat(refused.getRefusal().getDetail()).containsPattern("strike bids \\d, " + raise);
  }

  @Test
  void aWaitingBidCountsThoughItsLotEndsDuringALongStrike() {
    long end = room.now + 3_000;
    room.open(
        terms().setSoftCloseMs(0),
        Saleroom.lot("1"),
        Saleroom.lot("2").setEndsAt(end),
        Saleroom.lot("3"));
    room.put(bidder("ada"));
    List.of("1", "2").forEach(lot -> enter(maximum("ada", lot, 300).setEitherOr("chairs")));
    IntStream.range(0, 8).forEach(n -> accepted(room.exact("b" + n, "3", 100 + 10L * n)));
    room.entry(
        room.bid("ben", "1", pounds(500), BidKind.MAX).build().toByteString(),
        room.staff().setReoffer(carry("3").setBidsAStep(1)).build().toByteString());
    while (room.machine.isStriking(Saleroom.SALE)) {
      room.now += 500;
      room.entry(OwnerCommands.carryOn(Saleroom.SALE));
    }
    room.closeDue();
    assertThat(room.view("1").getLeader()).isEqualTo("ben");
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.SOLD);
    assertLeads("2", "ada", 100);
  }

  /** An open bug: nothing counts the second offers that were made before format 6. */
  @Test
  @Tag("known-limit")
  void aSecondOfferFromFormat5IsStillNotCounted() {
    room = Saleroom.inFormat(5);
    open(live());
    act("1", Action.OPEN, Action.PASS);
    accepted(reoffer(carry("1")));
    assertThat(room.upgrade().ask(query(Query.Kind.SALE)).getSale().getSecondOffers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, AuctionMachine.FORMAT})
  void outbiddingAnEitherOrClientReadsNoChainOfReoffers(int offeredIn) {
    var store = new CountingStore();
    room = new Saleroom(store, new Cache(0));
    room.entry(OwnerCommands.upgrade(offeredIn));
    room.open(
        terms(),
        IntStream.range(0, 20)
            .mapToObj(n -> Saleroom.lot(n + "-0"))
            .toArray(LotSpec.Builder[]::new));
    room.put(bidder("ada"));
    for (int n = 0; n < 20; n++) {
      for (int offer = 0; offer < 50; offer++) {
        accepted(
            reoffer(Reoffer.newBuilder().setLot(n + "-" + offer).setNewLot(n + "-" + (offer + 1))));
      }
      enter(maximum("ada", n + "-50", 300).setEitherOr("chairs"));
    }
    room.upgrade().max("ben", "0-50", 500);
    store.reset();
    room.max("ben", "1-50", 500);
    assertThat(store.reads).isLessThan(1_000);
    assertLeads("2-50", "ada", 100);
  }
}
