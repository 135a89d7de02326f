package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.Editions;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.Epoch;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Edition;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each bidder learns their own standing, and nobody else's. */
class StreamNoticeTest extends GatewayFixture {
  @Test
  void aLeaderWhoIsNotWatchingHearsOfBeingOutbidAndTheOtherOfWinning() throws IOException {
    BlockingStream a = bidder("a");
    BlockingStream b = bidder("b");
    a.send(bid("1", 20));
    expect(a, "receipt 1 v2");
    b.send(bid("1", 30));
    expect(b, "receipt 1 v3");
    expect(a, "outbid 1 v3");
    owner.change(lot("1", 4).setLeader("b").setStatus(LotStatus.SOLD));
    expect(b, "won 1 v4");
    expectNothing(a);
    expectNothing(b);
  }

  @Test
  void aLeadingReceiptKeepsItsLotFollowedThoughOutbidOvertookIt() throws Exception {
    BlockingStream a = watching(bidder("a"), "1");
    owner.hold();
    a.send(bid("1", 20));
    owner.heldRequests.acquire();
    owner.push(lot("1", 2).setLeader("a"));
    expect(a, "lot 1 v2", "leading 1 v2");
    owner.push(lot("1", 3).setLeader("b"));
    expect(a, "lot 1 v3", "outbid 1 v3");
    owner.answerHeld();
    expect(a, "receipt 1 v2");
    a.send(json("{'type':'unwatch','sale':'s','lot':'1'}"));
    expectNothing(a);
    owner.change(lot("1", 4).setLeader("a").setStatus(LotStatus.SOLD));
    expect(a, "won 1 v4");
  }

  @Test
  void aWatcherIsToldOfALeadTakenElsewhereOnceAndOfItsLoss() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    owner.change(lot("1", 2).setLeader("a"));
    expect(a, "lot 1 v2", "leading 1 v2");
    owner.change(lot("1", 3).setLeader("a"));
    expect(a, "lot 1 v3");
    owner.change(lot("1", 4).setLeader("b"));
    expect(a, "lot 1 v4", "outbid 1 v4");
    expectNothing(a);
  }

  @Test
  void biddersHearWhatBecameOfTheirBidsAtAReoffer() throws IOException {
    BlockingStream a = bidder("a");
    BlockingStream b = bidder("b");
    a.send(bid("1", 20));
    expect(a, "receipt 1 v2");
    b.send(bid("1", 30));
    expect(b, "receipt 1 v3");
    expect(a, "outbid 1 v3");

    owner.change(lot("2", 2).setLeader("a"));
    owner.change(
        lot("1", 4)
            .setLeader("b")
            .setStatus(LotStatus.VOID)
            .setReofferedAs("2")
            .setBidsCarried(true)
            .addDroppedBids(
                DroppedBid.newBuilder().setBidder("b").setAmount(30).setCode("struck")));

    expect(a, "leading 2 v2");
    expect(b, "void 1 v4");
    assertThat(b.receive()).contains("bid_dropped", json("'amount':30"), json("'code':'struck'"));
    expectNothing(a);
    expectNothing(b);
  }

  @Test
  void aStrikeThatARecoveryLostIsToldAgainWhenItIsMadeAgain() throws IOException {
    BlockingStream b = watching(bidder("b"), "1");
    for (long version : new long[] {4, Epoch.lift(4, 1)}) {
      var struck = lot("1", version).setStatus(LotStatus.VOID).setReofferedAs("2");
      struck.addDroppedBidsBuilder().setBidder("b").setAmount(30).setCode("struck");
      owner.change(struck.setBidsCarried(true));
      expect(b, "lot 1 v" + version);
      assertThat(b.receive()).contains("bid_dropped");
      owner.change(struck.setVersion(version + 1));
      expect(b, "lot 1 v" + (version + 1));
      expectNothing(b);
    }
  }

  @Test
  void aWatcherWhoBidElsewhereHearsThatAStrikeGaveTheLeadBack() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    owner.change(lot("1", 2).setLeader("a"));
    expect(a, "lot 1 v2", "leading 1 v2");
    owner.change(lot("1", 3).setLeader("b"));
    expect(a, "lot 1 v3", "outbid 1 v3");

    owner.change(lot("2", 2).setLeader("a"));
    var struck = lot("1", 4).setLeader("b").setStatus(LotStatus.VOID);
    owner.change(struck.setReofferedAs("2").setBidsCarried(true));

    expect(a, "lot 1 v4", "leading 2 v2");
  }

  @Test
  void aPassedLotThatIsOfferedAgainIsNotAnnouncedTwice() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    var passed = lot("1", 2).setLeader("a").setStatus(LotStatus.PASSED);
    owner.change(passed);
    expect(a, "lot 1 v2", "passed 1 v2");
    owner.change(lot("2", 2).setLeader("a"));
    owner.change(passed.clone().setVersion(3).setReofferedAs("2").setBidsCarried(true));
    expect(a, "lot 1 v3", "leading 2 v2");
  }

  @Test
  void norIsOneThatIsOfferedAgainWithoutItsBids() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    var passed = lot("1", 2).setLeader("a").setStatus(LotStatus.PASSED);
    owner.change(passed);
    expect(a, "lot 1 v2", "passed 1 v2");
    owner.change(passed.clone().setVersion(3).setReofferedAs("2"));
    expect(a, "lot 1 v3");
    expectNothing(a);
  }

  @Test
  void onlyAPaddleThatReopeningTakesBackIsGivenThatReason() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    owner.change(lot("1", 2).setLeader("a").setStatus(LotStatus.HAMMERED));
    expect(a, "lot 1 v2", "leading 1 v2");
    owner.change(lot("1", 3).addTakenBackFrom("a"));
    expect(a, "lot 1 v3");
    assertThat(a.receive()).contains(json("'type':'outbid'"), json("'reason':'reopened'"));
    a.send(json("{'type':'explicit'}"));
    assertThat(a.receive()).contains(json("'leads':false,'reason':'reopened'"));

    owner.change(lot("1", 4).setLeader("b"));
    assertThat(a.receive()).contains(json("'leads':false")).doesNotContain("reason");
    BlockingStream b = bidder("b");
    b.send(watch("1"));
    expect(b, "lot 1 v4", "leading 1 v4");
    owner.change(lot("1", 7).addTakenBackFrom("a"));
    expect(b, "lot 1 v7");
    assertThat(b.receive()).contains(json("'type':'outbid'")).doesNotContain("reason");
  }

  @Test
  void aLotThatWasMissingIsAskedForAgainForItsLeader() throws Exception {
    BlockingStream a = bidder("a");
    a.send(watch("3"));
    expect(a, "no_such_lot 3");
    owner.forgetWatches();
    owner.set(lot("3", 1));
    a.send(bid("3", 20));
    expect(a, "receipt 3 v2");
    owner.change(lot("3", 3).setLeader("b"));
    expect(a, "outbid 3 v3");
  }

  @Test
  void theLeaderOfALotThatPassesIsTold() throws IOException {
    BlockingStream a = bidder("a");
    a.send(bid("1", 20));
    expect(a, "receipt 1 v2");
    owner.change(lot("1", 3).setLeader("a").setStatus(LotStatus.PASSED));
    expect(a, "passed 1 v3");
  }

  @Test
  void aProvisionalHammerIsNotAWin() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    owner.change(lot("1", 2).setLeader("a").setStatus(LotStatus.HAMMERED));
    expect(a, "lot 1 v2", "leading 1 v2");
    expectNothing(a);
  }

  @Test
  void aWinnerWhoReconnectsAfterTheCloseIsTold() throws IOException {
    owner.set(lot("1", 4).setLeader("a").setStatus(LotStatus.SOLD));
    BlockingStream a = bidder("a");
    a.send(watch("1"));
    expect(a, "lot 1 v4", "won 1 v4");
  }

  @Test
  void anAdjustedLotIsWonByItsNewBuyerAtItsNewPrice() throws IOException {
    var sold = lot("1", 4).setLeader("a").setStatus(LotStatus.SOLD).setPrice(50);
    owner.set(sold);
    BlockingStream b = watching(bidder("b"), "1");
    owner.change(sold.setLeader("b").setAdjustments(1).setAdjustedHammer(40));
    assertThat(read(b).get("price").asLong()).isEqualTo(50);
    assertThat(b.receive()).contains(json("'type':'won'"), json("'price':40"));
    expectNothing(watching(bidder("a"), "1"));
  }

  @Test
  void aSalesEditionsGoOnlyToThoseWhoAskAndSpreadTheirReads() throws IOException {
    owner.set(edition(1, 0));
    BlockingStream lotOnly = watching(stream(), "1");
    List<BlockingStream> pages = List.of(stream(), stream(), stream());
    for (BlockingStream page : pages) {
      page.send(json("{'type':'watch_sale','sale':'s'}"));
      expect(page, "sale");
    }
    pages.getLast().send(json("{'type':'unwatch_sale','sale':'s'}"));
    expectNothing(pages.getLast());
    owner.change(edition(2, 2000));
    assertThat(pages.getFirst().receive())
        .contains(json("'tax_bps':2000"), json("'edition':2,'revised':['7'],'read_within_ms':10"));
    expectNothing(pages.getLast());
    expectNothing(lotOnly);
  }

  private static LotView.Builder edition(long number, int taxBps) {
    var sale =
        SaleView.newBuilder()
            .setSale("s")
            .setEdition(number)
            .setTerms(SaleTerms.newBuilder().setTaxBps(taxBps));
    return lot(Editions.TOPIC, number)
        .setEdition(Edition.newBuilder().setSale(sale).addRevised("7"));
  }

  @Test
  void theCurrentLotsLeaderHearsTheOutcomeAfterTheSaleMovesOn() throws IOException {
    owner.set(lot("1", 2).setLeader("a"));
    owner.set(lot("1", 2).setLeader("a").setTurn(1));
    BlockingStream a = bidder("a");
    a.send(watch(""));
    expect(a, "lot 1 v2", "leading 1 v2");
    owner.change(lot("2", 1).setTurn(2));
    expect(a, "lot 2 v1");
    owner.change(lot("1", 3).setLeader("a").setStatus(LotStatus.SOLD));
    expect(a, "won 1 v3");
  }

  @Test
  void theCurrentLotsWinnerIsToldOnceOfTheCloseAndOnceOfEachAdjustment() throws IOException {
    owner.set(lot("1", 2).setLeader("a"));
    owner.set(lot("1", 2).setLeader("a").setTurn(1));
    BlockingStream a = bidder("a");
    a.send(watch(""));
    expect(a, "lot 1 v2", "leading 1 v2");
    LotView.Builder sold = lot("1", 3).setLeader("a").setStatus(LotStatus.SOLD);
    owner.change(sold);
    expect(a, "won 1 v3");
    owner.change(sold.clone().setTurn(1));
    expect(a, "lot 1 v3");
    // A second notice would follow a question to the owner, and so come before this one's answer.
    watching(a, "2");
    expectNothing(a);

    owner.change(sold.setAdjustments(1).setAdjustedHammer(70));
    expect(a, "won 1 v3");
    owner.change(sold.clone().setTurn(1));
    expect(a, "lot 1 v3");
    owner.set(lot("3", 1));
    watching(a, "3");
    expectNothing(a);
  }

  @Test
  void theCurrentLotsWinnerHearsThatItHasGoneToAnotherBuyer() throws IOException {
    LotView.Builder sold = lot("1", 3).setLeader("a").setStatus(LotStatus.SOLD);
    BlockingStream a = winnerOfTheCurrentLot(sold);
    owner.change(sold.setLeader("b").setAdjustments(1).setAdjustedHammer(70));
    owner.change(sold.clone().setTurn(1));
    assertThat(List.of(next(a), next(a))).containsExactlyInAnyOrder("outbid 1 v3", "lot 1 v3");
    expectNothing(a);
  }

  @Test
  void aWinIsNotRepeatedAfterAnotherLotsClose() throws IOException {
    BlockingStream a = winnerOfTheCurrentLot(lot("1", 3).setLeader("a").setStatus(LotStatus.SOLD));
    a.send(bid("2", 20));
    expect(a, "receipt 2 v2");
    owner.change(lot("2", 3).setLeader("a").setStatus(LotStatus.SOLD));
    expect(a, "won 2 v3");
    a.send(authFor(Duration.ofHours(1)));
    expectNothing(a);
    owner.set(lot("3", 1));
    watching(a, "3");
    expectNothing(a);
  }

  private BlockingStream winnerOfTheCurrentLot(LotView.Builder sold) throws IOException {
    owner.set(sold);
    owner.set(sold.clone().setTurn(1));
    BlockingStream a = bidder("a");
    a.send(watch(""));
    expect(a, "lot 1 v3", "won 1 v3");
    return a;
  }

  @Test
  void aBuyerHearsOfACancellationThatComesWithItsReoffer() throws IOException {
    var sold = lot("1", 3).setLeader("a").setStatus(LotStatus.SOLD);
    owner.set(sold);
    BlockingStream a = watching(bidder("a"), "1");
    expect(a, "won 1 v3");
    sold.clearLeader().setAdjustments(1).setVersion(4);
    owner.change(sold.setReofferedAs("2").setBidsCarried(true));
    expect(a, "lot 1 v4", "outbid 1 v4");
  }

  @Test
  void theLeaderIsHiddenFromWatchersAndFromANamesakeInAnotherHouse() throws IOException {
    BlockingStream namesake = watching(bidder("elsewhere", "alice"), "1");
    owner.change(lot("1", 2).setLeader("alice"));
    assertThat(namesake.receive()).contains("\"version\":2").doesNotContain("alice");
    expectNothing(namesake);
  }

  @Test
  void anExpiredTokenNeitherBidsNorHearsNoticesUntilItIsRenewed() throws IOException {
    BlockingStream a = stream();
    a.send(authFor(Duration.ofSeconds(3)));
    watching(a, "1");
    time.passForStreams(Duration.ofSeconds(3));
    a.send(bid("1", 20));
    expect(a, "token_expired 1");
    owner.change(lot("1", 2).setLeader("a"));
    expect(a, "lot 1 v2", "token_expired");
    expectNothing(a);
    a.send(auth(TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1))));
    expect(a, "leading 1 v2");
  }

  @Test
  void aLeaderWhoIsOutbidUnderAnExpiredTokenHearsOfBoth() throws IOException {
    BlockingStream a = stream();
    a.send(authFor(Duration.ofSeconds(3)), bid("1", 20));
    expect(a, "receipt 1 v2");
    expectNothing(a);
    time.passForStreams(Duration.ofSeconds(3));
    owner.change(lot("1", 3).setLeader("b"));
    expect(a, "token_expired");
    expectNothing(a);
    a.send(authFor(Duration.ofHours(1)));
    expect(a, "outbid 1 v3");
  }

  @Test
  void eachTokensExpiryIsToldOnceAtTheNextPing() throws IOException {
    BlockingStream a = stream();
    for (int token = 0; token < 2; token++) {
      a.send(authFor(Duration.ofSeconds(3)));
      expectNothing(a);
      time.passForStreams(Duration.ofSeconds(3));
      a.send(json("{'type':'ping'}"));
      expect(a, "token_expired", "pong");
      expectNothing(a);
    }
  }

  private String authFor(Duration life) {
    var issuer = new Tokens(List.of(SECRET), List.of(), time::now);
    return auth(issuer.issue("h", "a", Role.BIDDER, life));
  }

  @Test
  void aRefusedTokenSignsTheStreamOut() throws IOException {
    BlockingStream a = bidder("a");
    a.send(auth("forged"), bid("1", 20));
    expect(a, "unauthorized", "unauthorized 1");
  }
}
