package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.ports.MemoryStore;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Withdraw;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Either/or and "plus one" bids, as docs/rules.md has them. */
class EitherOrTest {
  private Saleroom room = Saleroom.of(terms(), lot("1"), lot("2"), lot("3"));
  private int actions;

  private void goLive(boolean sealed) {
    room =
        Saleroom.of(
            terms().setKind(SaleTerms.Kind.LIVE).setSealedBook(sealed),
            lot("1").clearEndsAt(),
            lot("2").clearEndsAt());
  }

  private Result leave(
      String client, String lot, long pounds, UnaryOperator<ClientBid.Builder> how) {
    room.put(BidderSpec.newBuilder().setBidder(client));
    var bid =
        ClientBid.newBuilder()
            .setLot(lot)
            .setBidder(client)
            .setAmount(pounds(pounds))
            .setKind(BidKind.MAX);
    return room.send(room.staff().setClientBid(how.apply(bid)));
  }

  private Result either(String client, String lot, long pounds) {
    return leave(client, lot, pounds, it -> it.setEitherOr("g"));
  }

  private Result plusOne(String client, long pounds) {
    return leave(client, "1", pounds, it -> it.setPlusOne(true));
  }

  private Result rostrum(String lot, Rostrum.Action action, UnaryOperator<Rostrum.Builder> how) {
    return room.send(
        room.staff()
            .setKey("action " + actions++)
            .setRostrum(
                how.apply(
                    Rostrum.newBuilder()
                        .setLot(lot)
                        .setAction(action)
                        .setVersion(room.view(lot).getVersion()))));
  }

  private List<String> leaders(String... lots) {
    return Stream.of(lots).map(lot -> room.view(lot).getLeader()).toList();
  }

  private void assertLeads(String lot, String leader, long pounds) {
    assertThat(room.view(lot))
        .extracting(LotView::getLeader, LotView::getPrice)
        .containsExactly(leader, pounds(pounds));
  }

  private Event lastBid(String lot) {
    return room.ask(query(Query.Kind.BIDS).setLot(lot)).getHistory().getEvents(0);
  }

  private Result giveLastBidTo(BidderSpec.Builder right) {
    accepted(room.put(right.setPaddle(77)));
    var paddle = Reoffer.Paddle.newBuilder().setSequence(lastBid("1").getSequence()).setPaddle(77);
    return room.send(
        room.staff()
            .setReoffer(Reoffer.newBuilder().setLot("1").setCarryBids(true).addPaddles(paddle)));
  }

  /** Restores a backup in which Ada is about to buy lot 1, with books in which she bought lot 2. */
  private void recoverAfter(Runnable lostHistory) {
    var restored = new Saleroom(((MemoryStore) room.store).copy(), AuctionMachine.Listener.NONE);
    lostHistory.run();
    restored.now = room.now + Saleroom.MINUTE;
    restored.entry(OwnerCommands.restored(1));
    room.machine.pendingSettlements(0, 10).stream()
        .filter(it -> it.getLot().equals("2"))
        .forEach(it -> restored.entry(OwnerCommands.booked(it)));
    room = restored;
    accepted(room.send(room.staff().setKey("r").setResume(Resume.getDefaultInstance())));
    assertThat(leaders("1", "2")).containsExactly("ada", "ada");
  }

  private void strikeLast(String lot) {
    Event last = lastBid(lot);
    accepted(
        room.send(
            room.staff()
                .setReoffer(
                    Reoffer.newBuilder()
                        .setLot(lot)
                        .setCarryBids(true)
                        .addStrike(last.getSequence()))));
  }

  @Test
  void ofThreeLotsThatCloseTogetherOneIsBought() {
    List.of("1", "2", "3").forEach(lot -> accepted(either("ada", lot, 300)));
    assertThat(leaders("1", "2", "3")).containsExactly("ada", "", "");
    room.tickUntil(at("19:59:30"));
    room.max("ben", "1", 500);
    assertThat(leaders("1", "2", "3")).containsExactly("ben", "ada", "");
    assertThat(room.end("2")).isEqualTo(at("20:01:30"));
    assertThat(code(room.max("ada", "1", 900))).isEqualTo("either_or");
    room.runUntil(at("20:05:00"));
    assertThat(Stream.of("1", "2", "3").map(lot -> room.settlement(lot).getBuyer()))
        .containsExactly("ben", "ada", "");
  }

  @Test
  void aStrikeDoesNotGiveBackALotThatTheClientHasMovedOnFrom() {
    either("ada", "1", 300);
    either("ada", "2", 300);
    room.exact("ben", "1", 5_000);
    strikeLast("1");
    assertThat(leaders("1-R", "2")).containsExactly("", "ada");
    assertThat(room.view("1").getDroppedBidsList())
        .extracting(DroppedBid::getCode)
        .contains("either_or");
  }

  @Test
  void aLimitNeedCoverOnlyOneOfTheBids() {
    room.put(BidderSpec.newBuilder().setBidder("ada").setLimit(pounds(1_000)));
    accepted(either("ada", "1", 800));
    assertThat(accepted(either("ada", "2", 800)).getReceipt().getPrice()).isZero();
    accepted(room.send(room.staff().setWithdraw(Withdraw.newBuilder().setLot("1"))));
    assertLeads("2", "ada", 100);
  }

  @Test
  void aLongChainOfClientsTakesSeveralEntriesThatTheOwnerIsWokenFor() {
    int clients = 200;
    room =
        Saleroom.of(
            terms(),
            IntStream.rangeClosed(0, clients)
                .mapToObj(n -> lot("" + n))
                .toArray(LotSpec.Builder[]::new));
    for (int n = 0; n < clients; n++) {
      accepted(either("c" + n, "" + n, 100));
      accepted(either("c" + n, "" + (n + 1), 200));
    }
    room.max("ben", "0", 500);
    assertThat(leaders("1", "" + clients)).containsExactly("c0", "");
    room.failOver(100);
    room.closeDue();
    assertLeads("" + clients, "c" + (clients - 1), 100);
    assertThat(room.machine.nextDeadline()).isEqualTo(at("20:00:00"));
  }

  @Test
  void aLiveSaleDropsTheRestAndRefusesTheHammerUntilTheGroupIsEnded() {
    goLive(true);
    either("ada", "1", 300);
    either("ada", "2", 300);
    accepted(rostrum("1", Rostrum.Action.OPEN, it -> it));
    accepted(rostrum("1", Rostrum.Action.HAMMER, it -> it));
    accepted(rostrum("2", Rostrum.Action.OPEN, it -> it));
    assertLeads("2", "", 0);
    accepted(rostrum("2", Rostrum.Action.BID, it -> it.setAmount(pounds(100))));
    assertThat(code(rostrum("2", Rostrum.Action.HAMMER, it -> it.setBidder("ada"))))
        .isEqualTo("either_or");
    accepted(
        room.send(
            room.staff().setEndEitherOr(EndEitherOr.newBuilder().setBidder("ada").setName("g"))));
    accepted(rostrum("2", Rostrum.Action.HAMMER, it -> it.setBidder("ada")));
  }

  @Test
  void anOpenBookTakesNone() {
    goLive(false);
    assertThat(either("ada", "1", 300).getRefusal().getDetail())
        .contains("only if its book is sealed");
  }

  @Test
  void plusOneBreaksOnlyATie() {
    room.max("ben", "1", 500);
    plusOne("cy", 480);
    assertLeads("1", "ben", 500);
    assertThat(plusOne("ada", 500).getReceipt().getAmount()).isEqualTo(pounds(500));
    assertLeads("1", "ada", 550);
    room.exact("dee", "1", 600);
    strikeLast("1");
    assertLeads("1-R", "ada", 550);
  }

  @Test
  void ofTwoEqualPlusOnesTheEarlierWins() {
    plusOne("ada", 500);
    plusOne("ben", 500);
    assertLeads("1", "ada", 550);
  }

  /** Each bidder's letter says how they bid 500: plainly, plus one, or that with a limit of 500. */
  @ParameterizedTest
  @CsvSource({"ap,1", "pp,0", "aap,2", "app,1", "al,0", "lp,1", "alp,2", "aa,0"})
  void aSealedBookShowsWhoLeadsAtTheOpening(String bids, int leader) {
    goLive(true);
    plusOne("lower", 480);
    for (int i = 0; i < bids.length(); i++) {
      char how = bids.charAt(i);
      accepted(leave("b" + i, "1", 500, it -> it.setPlusOne(how != 'a')));
      if (how == 'l') {
        room.put(BidderSpec.newBuilder().setBidder("b" + i).setLimit(pounds(500)));
      }
    }
    assertBookShowsTheLeader("b" + leader);
  }

  @Test
  void aSealedPlusOneIsShownAheadOfAnEqualLeadOnALotThatWasPutBack() {
    goLive(true);
    rostrum("1", Rostrum.Action.OPEN, it -> it);
    room.max("ben", "1", 500);
    accepted(rostrum("1", Rostrum.Action.UNSPECIFIED, it -> it.setPutBack(true)));
    plusOne("ada", 500);
    assertBookShowsTheLeader("ada");
  }

  private void assertBookShowsTheLeader(String leader) {
    var line = room.ask(query(Query.Kind.BOOK).addLots("1")).getBook().getLines(0);
    accepted(rostrum("1", Rostrum.Action.OPEN, it -> it));
    assertThat(leaders("1")).containsExactly(leader);
    assertThat(line.getView().getLeader()).isEqualTo(leader);
  }

  @Test
  void plusOneKeepsALeadThatAHandWouldOverride() {
    goLive(true);
    plusOne("ada", 100);
    rostrum("1", Rostrum.Action.OPEN, it -> it);
    assertThat(code(rostrum("1", Rostrum.Action.BID, it -> it.setOverride(true))))
        .isEqualTo("too_low");
  }

  @Test
  void aLeadThatARecoveryBringsBackDoesNotBuyASecondLot() {
    room = Saleroom.of(terms(), lot("1").setEndsAt(at("21:00:00")), lot("2"));
    either("ada", "1", 300);
    either("ada", "2", 300);
    recoverAfter(
        () -> {
          room.max("ben", "1", 500);
          room.runUntil(at("20:01:00"));
        });
    room.runUntil(at("23:00:00"));
    assertThat(Stream.of("1", "2").map(lot -> room.settlement(lot).getBuyer()))
        .containsExactly("", "ada");
  }

  @Test
  void norIsItKnockedDownOrBidOn() {
    goLive(true);
    either("ada", "1", 300);
    either("ada", "2", 300);
    accepted(rostrum("1", Rostrum.Action.OPEN, it -> it));
    recoverAfter(
        () -> {
          room.max("ben", "1", 500);
          accepted(rostrum("1", Rostrum.Action.HAMMER, it -> it));
          Stream.of(Rostrum.Action.OPEN, Rostrum.Action.HAMMER, Rostrum.Action.CONFIRM)
              .forEach(action -> accepted(rostrum("2", action, it -> it)));
        });
    assertThat(code(rostrum("1", Rostrum.Action.HAMMER, it -> it))).isEqualTo("either_or");
    room.exact("cy", "1", 110);
    assertLeads("1", "cy", 110);
  }

  @Test
  void aCorrectedPaddleDoesNotShedTheInstruction() {
    either("ada", "2", 300);
    either("slip", "1", 300);
    assertThat(code(giveLastBidTo(BidderSpec.newBuilder().setBidder("ada"))))
        .isEqualTo("either_or");
    assertThat(leaders("1", "2")).containsExactly("slip", "ada");
  }

  @Test
  void aCorrectedPaddleMustAffordTheExtraIncrement() {
    goLive(true);
    room.max("ben", "1", 500);
    plusOne("slip", 500);
    accepted(rostrum("1", Rostrum.Action.OPEN, it -> it));
    accepted(rostrum("1", Rostrum.Action.HAMMER, it -> it));
    var ada = BidderSpec.newBuilder().setBidder("ada");
    assertThat(code(giveLastBidTo(ada.setLimit(pounds(500))))).isEqualTo("over_limit");
    accepted(giveLastBidTo(ada.setLimit(pounds(550))));
    accepted(rostrum("1-R", Rostrum.Action.CONFIRM, it -> it));
    assertLeads("1-R", "ada", 550);
  }

  @Test
  void anEntryExtendsOnlyAFewClosingGroupsForWaitingBids() {
    List<String> ids = IntStream.rangeClosed(0, 20).mapToObj(n -> "" + n).toList();
    room =
        Saleroom.of(
            terms(),
            ids.stream().map(id -> lot(id).setClosingGroup(id)).toArray(LotSpec.Builder[]::new));
    for (int n = 0; n < 20; n++) {
      accepted(either("c" + n, "" + n, 100));
      accepted(either("c" + n, "" + (n + 1), 200));
    }
    room.tickUntil(at("19:59:30"));
    room.max("ben", "0", 500);
    assertThat(ids.stream().filter(id -> room.end(id) > at("20:00:00"))).hasSize(3);
    room.runUntil(at("19:59:31"));
    assertLeads("20", "c19", 100);
  }
}
