package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.BidKind.MAX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.CountingStore;
import gavel.auction.Formats;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bid is bound to the goods and the charges that its bidder saw. */
class ConsentTest {
  private Saleroom room = Saleroom.of(premium(10), lot("1"), lot("2"));

  private static SaleTerms.Builder premium(int percent) {
    return terms()
        .addPremium(SaleTerms.PremiumTier.newBuilder().setBps(100 * percent))
        .addTaxCodes(SaleTerms.TaxCode.newBuilder().setCode("V").setHammerBps(2000));
  }

  private void setPremium(int percent) {
    accepted(room.send(room.staff().setPutSale(premium(percent))));
  }

  private long edition() {
    return room.ask(query(Query.Kind.SALE)).getSale().getEdition();
  }

  private Command.Builder bid(String lot) {
    return room.bid("A", lot, pounds(100), MAX);
  }

  private Result bid(String lot, long edition) {
    return room.send(bid(lot).setEdition(edition));
  }

  private Command.Builder retitle(String lot) {
    return room.staff().setPutLot(lot(lot).setTitle("Rug"));
  }

  private Command.Builder swapTitles() {
    return room.staff().setPutLots(list(lot("1").setTitle("Lot 2"), lot("2").setTitle("Lot 1")));
  }

  @Test
  void aBidThatNamesAnOldEditionReadsFewOfTheChangesSince() {
    var store = new CountingStore();
    room = new Saleroom(store, AuctionMachine.Listener.NONE);
    room.open(premium(10), lot("1"), lot("2"));
    long[] editions = new long[1000];
    for (int change = 0; change < editions.length; change++) {
      setPremium(20 + change % 2);
      editions[change] = edition();
    }
    store.reset();
    assertThat(code(bid("1", editions[100]))).isEqualTo("charges_changed");
    assertThat(code(bid("1", editions[102]))).isEqualTo("charges_changed");
    accepted(bid("1", editions[101]));
    assertThat(store.reads).isLessThan(150);
  }

  @Test
  void aRiseRefusesEarlierEditionsAndNotItsOwnThoughNoTimeHasPassed() {
    long seen = edition();
    setPremium(30);
    assertThat(code(bid("1", seen))).isEqualTo("charges_changed");
    accepted(bid("1", edition()));
  }

  @Test
  void anEditionOutranksDatesThatErrEarly() {
    room.now += 500;
    setPremium(30);
    accepted(room.send(retitle("1")));
    accepted(room.sendReadAt(room.now - 100, bid("1").setEdition(edition()).setMadeAt(1)));
    room.runUntil(at("20:00:00"));
    assertThat(room.settlement("1").getAmounts().getTotal()).isEqualTo(pounds(130));
  }

  @Test
  void changesThatCostTheBidderNothingRefuseNoBid() {
    long seen = edition();
    setPremium(30);
    setPremium(5);
    accepted(room.send(retitle("2")));
    accepted(room.send(room.staff().setPutLot(lot("3"))));
    accepted(room.send(room.staff().setPutLot(lot("1").setLowEstimate(5))));
    accepted(bid("1", seen));
    accepted(bid("3", seen));
  }

  @Test
  void aRiseBeforeTheFirstLotCountsToo() {
    room = new Saleroom();
    setPremium(10);
    long seen = edition();
    setPremium(30);
    accepted(room.send(room.staff().setPutLot(lot("1"))));
    assertThat(code(bid("1", seen))).isEqualTo("charges_changed");
  }

  @Test
  void soDoesANewTaxCode() {
    long seen = edition();
    accepted(room.send(room.staff().setPutLot(lot("1").setTaxCode("V"))));
    assertThat(code(bid("1", seen))).isEqualTo("charges_changed");
    long taxed = edition();
    accepted(room.send(room.staff().setPutLot(lot("1"))));
    accepted(bid("1", taxed));
  }

  @Test
  void aNewTitleRefusesTheBidsThatWereOnTheirWay() {
    long seen = edition();
    room.now += 500;
    accepted(room.send(retitle("1")));
    assertThat(code(bid("1", seen))).isEqualTo("lot_changed");
    assertThat(code(room.send(bid("1").setMadeAgo(100)))).isEqualTo("lot_changed");
    assertThat(code(room.sendReadAt(room.now - 100, bid("1")))).isEqualTo("lot_changed");
    accepted(room.send(bid("1")));
  }

  @Test
  void soDoesASaleroomNoticeWhichLeavesEarlierBidsStanding() {
    accepted(room.send(bid("1")));
    for (String notice : new String[] {"Tiny chip", "Broken in two", ""}) {
      long seen = edition();
      accepted(room.send(room.staff().setPutLot(lot("1").setNotice(notice))));
      assertThat(code(bid("1", seen))).isEqualTo("lot_changed");
      assertThat(code(bid("1", edition()))).isEqualTo("already_leading");
    }
  }

  @Test
  void format6TakesABidPastANotice() {
    room = Saleroom.inFormat(6).open(premium(10), lot("1"));
    long seen = edition();
    accepted(room.send(room.staff().setPutLot(lot("1").setNotice("A reproduction"))));
    accepted(bid("1", seen));
  }

  @Test
  void anEditionThatARestoreMayHaveLostIsRefused() {
    long seen = edition();
    assertThat(code(bid("1", seen + 1))).isEqualTo("lot_changed");
    room.entry(OwnerCommands.restored(1));
    accepted(room.resume());
    assertThat(code(bid("1", seen))).isEqualTo("lot_changed");
    long restored = edition();
    accepted(bid("1", restored));
    setPremium(30);
    assertThat(code(bid("2", restored))).isEqualTo("charges_changed");
  }

  @Test
  void anEditionStandsWhenAHealthyShardEntersAnotherCellsEpoch() {
    long seen = edition();
    room.machine.apply(Epoch.start(2), room.now, List.of());
    assertThat(Epoch.of(edition())).isEqualTo(2);
    assertThat(code(bid("1", seen + 1))).isEqualTo("lot_changed");
    accepted(bid("1", seen));
    setPremium(30);
    assertThat(code(bid("2", seen))).isEqualTo("charges_changed");
  }

  @Test
  void anEditionOfALostSaleDoesNotStandForANewOneOfItsId() {
    long lost = edition();
    room = new Saleroom();
    room.machine.apply(Epoch.start(2), room.now, List.of());
    room.open(premium(10), lot("1"), lot("2"));
    assertThat(edition()).isEqualTo(Epoch.start(2) + lost);
    assertThat(code(bid("1", lost))).isEqualTo("lot_changed");
  }

  @Test
  void aRetryGetsTheFirstAnswerWhateverEditionItNames() {
    Command.Builder bid = bid("1").setEdition(edition());
    Result receipt = accepted(room.send(bid));
    setPremium(30);
    assertThat(room.send(bid)).isEqualTo(receipt);
    assertThat(room.send(bid.setEdition(edition()))).isEqualTo(receipt);
    assertThat(room.send(bid.clearEdition())).isEqualTo(receipt);
  }

  @Test
  void aRenumberedCatalogueDoesNotChangeTheGoodsUnderABid() {
    accepted(room.send(bid("1")));
    assertThat(room.send(swapTitles()).getRefusal().getProblemsList())
        .map(Refusal.Problem::getDetail)
        .singleElement()
        .asString()
        .startsWith("title cannot change from \"Lot 1\" to \"Lot 2\"");
    assertThat(room.view("2").getTitle()).isEqualTo("Lot 2");
    accepted(room.send(swapTitles().setSameGoods(true)));
    assertThat(room.view("1").getTitle()).isEqualTo("Lot 2");
    assertThat(room.view("1").getLeader()).isEqualTo("A");
  }

  @Test
  void aFirstBidWhileAnImportIsCheckedRefusesItsNewTitle() {
    Result result = importAround(swapTitles(), () -> accepted(room.send(bid("1"))));
    assertThat(code(result)).isEqualTo("lot_conflict");
  }

  @Test
  void unlessTheyAreTheSameGoods() {
    accepted(importAround(swapTitles().setSameGoods(true), () -> accepted(room.send(bid("1")))));
  }

  @Test
  void aCommittedImportRefusesABidBeforeItsRowHasMoved() {
    long seen = edition();
    accepted(importAround(swapTitles(), () -> {}));
    assertThat(code(bid("2", seen))).isEqualTo("lot_changed");
    assertThat(code(bid("1", seen + 1))).isEqualTo("lot_changed");
  }

  @Test
  void format3IgnoresEditionsAndLetsTitlesChange() {
    room = Saleroom.inFormat(3).open(premium(10), lot("1"), lot("2"));
    long seen = edition();
    setPremium(30);
    accepted(room.send(retitle("1")));
    assertThat(Formats.neededBy(bid("1").setEdition(seen).build().toByteString())).isLessThan(4);
    accepted(bid("1", seen));
    accepted(room.send(swapTitles()));
    seen = edition();
    room.upgrade();
    setPremium(40);
    assertThat(code(bid("2", seen))).isEqualTo("charges_changed");
  }

  /** Does something once the first of two rows has been checked. */
  private Result importAround(Command.Builder list, Runnable meanwhile) {
    List<ByteString> steps = ImportSteps.of(list.build(), 1);
    room.entry(steps.get(0), steps.get(1));
    meanwhile.run();
    room.entry(steps.get(2));
    return parse(room.entry(steps.get(3)).getFirst());
  }
}
