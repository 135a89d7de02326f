package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.actor;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.RegistrationStatus.APPROVED;
import static gavel.protocol.auction.RegistrationStatus.DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What becomes of a maximum whose bidder may no longer bid it, and of a seller's bids. */
class EligibilityTest {
  private Saleroom room =
      Saleroom.of(terms(), lot("1"), lot("2"), lot("3").setReserve(pounds(900)));

  @ParameterizedTest
  @EnumSource(names = {"DECLINED", "PENDING"})
  void theMaximumOfABidderWhoIsNoLongerApprovedDoesNotAnswer(RegistrationStatus status) {
    room.max("A", "1", 500);
    room.max("A", "2", 500);
    room.put(bidder("A").setStatus(status));
    assertThat(cut("A", 0)).isEqualTo("100 not_approved");

    room.max("B", "1", 300);

    assertThat(lead("1")).isEqualTo("B 110");
    assertThat(cut("A", 0)).isEqualTo("100 not_approved");
    assertThat(committed("A")).isEqualTo(pounds(500));
    assertThat(room.history("1").get(2))
        .extracting(Event::getType, Event::getBidder, Event::getAmount, Event::getCode)
        .containsExactly(Event.Type.MAXIMUM_CUT, "A", pounds(100), "not_approved");
  }

  @Test
  void aMaximumThatWouldBeCutToUnderTheAskIsCutToThePrice() {
    var step = SaleTerms.Increment.newBuilder().setStep(pounds(10));
    room = Saleroom.of(terms().addIncrements(step), lot("1"));
    room.max("A", "1", 500);
    room.put(bidder("A").setLimit(pounds(109)));
    room.max("B", "1", 300);
    assertThat(lead("1")).isEqualTo("B 110");
  }

  @Test
  void aSellerWhoseIdEndsInASpaceCannotBid() {
    room = Saleroom.of(terms(), lot("1").setConsignor("A "));
    assertThat(code(room.max("A ", "1", 500))).isEqualTo("own_lot");
  }

  @Test
  void theBidAtThePriceStandsAndWatchersSeeNothingOfTheDecision() {
    room.max("A", "1", 500);
    room.max("B", "1", 200);
    LotView before = room.view("1");
    room.put(bidder("A").setStatus(DECLINED));
    assertThat(code(room.max("B", "1", 200))).isEqualTo("too_low");
    assertThat(room.view("1")).isEqualTo(before);

    room.runUntil(at("20:00:00"));
    assertThat(room.settlement("1").getBuyer()).isEqualTo("A");
    assertThat(committed("A")).isEqualTo(pounds(220));
  }

  @Test
  void aLowerLimitCutsMaximumsToRungsUntilTheyFitIt() {
    room.max("A", "1", 600);
    room.max("A", "2", 400);
    room.put(bidder("A").setLimit(pounds(733)));

    room.max("B", "1", 200);
    assertThat(lead("1")).isEqualTo("A 220");
    assertThat(cut("A", 0)).isEqualTo("320 over_limit");
    assertThat(cut("A", 1)).isEmpty();
    assertThat(committed("A")).isEqualTo(pounds(720));

    room.max("B", "1", 500);
    room.max("B", "2", 380);
    assertThat(lead("1") + ", " + lead("2")).isEqualTo("B 350, A 400");
  }

  @Test
  void soDoALowerDefaultLimitAndAnAdjustmentThatUsesTheLimitUp() {
    accepted(room.send(room.staff().setPutLot(lot("2").setEndsAt(at("21:00:00")))));
    room.max("A", "2", 1000);
    room.exact("B", "1", 100);
    room.send(room.staff().setPutSale(terms().setDefaultLimit(pounds(600))));
    assertThat(cut("A", 0)).isEqualTo("600 over_limit");

    room.runUntil(at("20:00:00"));
    accepted(adjust("1", "A"));
    room.max("B", "2", 600);
    assertThat(lead("2")).isEqualTo("B 550");
  }

  @Test
  void approvalAgainKeepsAMaximumThatWasNeverCutAndRevivesNoOther() {
    room.max("A", "1", 500);
    room.max("A", "3", 500);
    room.put(bidder("A").setStatus(DECLINED));
    lowerReserve("3", 300);
    assertThat(lead("3")).isEqualTo("A 100");
    assertThat(room.view("3").getReserveMet()).isFalse();

    room.put(bidder("A").setStatus(APPROVED));
    lowerReserve("3", 200);
    room.max("B", "1", 300);
    assertThat(lead("1") + ", " + lead("3")).isEqualTo("A 320, A 100");
    assertThat(cut("A", 1)).isEqualTo("100 not_approved");

    accepted(room.max("A", "3", 240));
    assertThat(lead("3")).isEqualTo("A 200");
    assertThat(cut("A", 1)).isEmpty();
  }

  @Test
  void aLongListCountsFromItsCommitThoughItsRowsAreNotYetInPlace() {
    room.max("A", "1", 500);
    var list = PutBidders.newBuilder();
    IntStream.range(0, 5).forEach(n -> list.addBidders(bidder("b" + n)));
    list.addBidders(bidder("A").setStatus(DECLINED));
    ImportSteps.of(room.staff().setPutBidders(list).build(), 2).forEach(room::entry);
    assertThat(code(room.ask(query(Query.Kind.SUMMARY)))).isEqualTo("importing");

    room.max("B", "1", 300);
    assertThat(lead("1")).isEqualTo("B 110");
  }

  @Test
  void aDeclinedAbsenteeDoesNotAnswerTheRoom() {
    room = live("");
    room.max("A", "1", 500);
    room.put(bidder("A").setStatus(DECLINED));
    clerk(Rostrum.Action.OPEN, "", 0);
    accepted(clerk(Rostrum.Action.BID, "", 110));
    assertThat(lead("1")).isEqualTo(" 110");
    assertThat(committed("A")).isZero();
  }

  @Test
  void aSellerIsKnownByTheirIdUnlessTheyHaveACode() {
    room = Saleroom.of(terms(), lot("1").setConsignor("1001"), lot("2").setConsignor(" v17"));
    assertThat(code(room.max("1001", "1", 200))).isEqualTo("own_lot");
    accepted(room.max("1001", "2", 200));

    room.put(bidder("1001").setConsignor("V17 "));
    room.put(bidder("1001").setName("Ann"));
    assertThat(code(room.max("1001", "2", 300))).isEqualTo("own_lot");
    accepted(room.max("1001", "1", 200));

    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("2"))));
    assertThat(code(room.max("1001", "2-R", 200))).isEqualTo("own_lot");
  }

  @Test
  void aLeaderWhoTurnsOutToBeTheSellerNeitherAnswersNorBuys() {
    room.max("A", "1", 500);
    room.max("A", "2", 500);
    accepted(room.send(room.staff().setPutLot(lot("1").setConsignor("A"))));
    accepted(room.send(room.staff().setPutLot(lot("2").setConsignor("A"))));
    room.max("B", "1", 300);
    room.runUntil(at("20:00:00"));

    assertThat(lead("1")).isEqualTo("B 110");
    assertThat(room.history("2").getLast())
        .extracting(Event::getStatus, Event::getCode)
        .containsExactly(LotStatus.PASSED, "own_lot");
    assertThat(committed("A")).isZero();
  }

  @Test
  void theClerkCannotNameTheSeller() {
    room = live("S");
    room.put(bidder("S"));
    room.put(bidder("B"));
    clerk(Rostrum.Action.OPEN, "", 0);
    assertThat(code(clerk(Rostrum.Action.BID, "S", 100))).isEqualTo("own_lot");
    clerk(Rostrum.Action.BID, "", 100);
    assertThat(code(clerk(Rostrum.Action.HAMMER, "S", 0))).isEqualTo("own_lot");
    clerk(Rostrum.Action.HAMMER, "B", 0);
    clerk(Rostrum.Action.CONFIRM, "", 0);
    assertThat(code(adjust("1", "S"))).isEqualTo("own_lot");
    assertThat(room.settlement("1").getBuyer()).isEqualTo("B");
  }

  @Test
  void aLiveLotThatItsSellerLeadsCanOnlyBePassed() {
    room = live("V17");
    room.max("A", "1", 500);
    clerk(Rostrum.Action.OPEN, "", 0);
    room.put(bidder("A").setConsignor("V17"));
    assertThat(code(clerk(Rostrum.Action.HAMMER, "", 0))).isEqualTo("own_lot");
    accepted(clerk(Rostrum.Action.PASS, "", 0));
  }

  @Test
  void aSellerWhoIsNamedAfterTheHammerDoesNotBuy() {
    room = live("V17");
    room.max("A", "1", 500);
    clerk(Rostrum.Action.OPEN, "", 0);
    accepted(clerk(Rostrum.Action.HAMMER, "", 0));
    room.put(bidder("A").setConsignor("V17"));
    accepted(clerk(Rostrum.Action.CONFIRM, "", 0));
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.PASSED);
  }

  @Test
  void theFirstRulesHoldUntilTheUpgradeWhichReachesWhatTheyLeft() {
    room = Saleroom.withFirstRules().open(terms(), lot("1").setConsignor("S"), lot("2"));
    accepted(room.max("S", "1", 500));
    room.max("A", "2", 500);
    room.put(bidder("A").setStatus(DECLINED));
    room.max("B", "2", 200);
    assertThat(lead("2")).isEqualTo("A 220");
    assertThat(cut("A", 0)).isEmpty();

    room.entry(OwnerCommands.upgrade());
    assertThat(cut("S", 0)).isEqualTo("100 own_lot");
    room.max("B", "1", 300);
    room.max("B", "2", 300);
    assertThat(lead("1") + ", " + lead("2")).isEqualTo("B 110, B 240");
  }

  private static Saleroom live(String consignor) {
    return Saleroom.of(
        terms().setKind(SaleTerms.Kind.LIVE), lot("1").clearEndsAt().setConsignor(consignor));
  }

  private static BidderSpec.Builder bidder(String id) {
    return BidderSpec.newBuilder().setBidder(id);
  }

  /** The leader and the price. */
  private String lead(String lot) {
    return room.view(lot).getLeader() + " " + room.view(lot).getPrice() / pounds(1);
  }

  /** What a bidder is told of one of their maximums: what is left and why, or "" if it stands. */
  private String cut(String bidder, int index) {
    var mine = query(Query.Kind.MY_BIDS).setActor(actor(bidder, Actor.Role.BIDDER));
    MaximumCut cut = room.ask(mine).getMyBids().getBids(index).getCut();
    return cut.getCode().isEmpty() ? "" : cut.getMaximum() / pounds(1) + " " + cut.getCode();
  }

  private long committed(String bidder) {
    return room.ask(query(Query.Kind.REGISTRATION).setBidder(bidder))
        .getRegistration()
        .getCommitted();
  }

  private void lowerReserve(String lot, long reserve) {
    var lower = LowerReserve.newBuilder().setLot(lot).setReserve(pounds(reserve));
    accepted(room.send(room.staff().setLowerReserve(lower)));
  }

  private Result adjust(String lot, String buyer) {
    return room.send(room.staff().setAdjust(Adjust.newBuilder().setLot(lot).setBidder(buyer)));
  }

  private Result clerk(Rostrum.Action action, String bidder, long amount) {
    var rostrum = Rostrum.newBuilder().setLot("1").setVersion(room.view("1").getVersion());
    rostrum.setAction(action).setBidder(bidder).setAmount(pounds(amount));
    return room.send(room.staff().setRostrum(rostrum));
  }
}
