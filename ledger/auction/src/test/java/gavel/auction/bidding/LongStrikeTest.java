package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.CountingStore;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.Moves;
import gavel.auction.state.Records;
import gavel.auction.state.Wait;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.Withdraw;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A strike that takes many entries. */
class LongStrikeTest {
  private static final int BIDS = 30_000;

  private final CountingStore store = new CountingStore();
  private Saleroom room = new Saleroom(store, AuctionMachine.Listener.NONE);

  private void open() {
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)), lot("1"), lot("2"));
  }

  private void bid(int from, int to) {
    room.entry(
        IntStream.range(from, to)
            .mapToObj(n -> room.bid("b" + n % 100, "1", pounds(100) + n, BidKind.EXACT))
            .map(bid -> bid.build().toByteString())
            .toArray(ByteString[]::new));
  }

  private Command.Builder strike(long... sequences) {
    var reoffer = Reoffer.newBuilder().setLot("1").setCarryBids(true).setBidsAStep(Moves.A_STEP);
    for (long sequence : sequences) {
      reoffer.addStrike(sequence);
    }
    return room.staff().setReoffer(reoffer);
  }

  @Test
  void noEntryReplaysMoreThanAStepAndNothingShowsUntilTheLast() {
    open();
    bid(0, BIDS);
    List<LotView> before = List.of(room.view("1"), room.view(""));
    Command.Builder strike = strike(2, BIDS + 1);
    int entries = 0;
    while (room.send(strike).toByteString().equals(Wait.OWN_STRIKE.bytes())) {
      assertThat(List.of(room.view("1"), room.view(""))).isEqualTo(before);
      assertThat(room.machine.view(Saleroom.SALE, "1-R")).isNull();
      room.entry(OwnerCommands.closeDue(200));
      entries++;
    }
    assertThat(entries).isBetween(BIDS / Moves.A_STEP, 2 * BIDS / Moves.A_STEP);
    assertThat(room.send(strike).getLot().getCarried().getBids()).isEqualTo(BIDS - 2);
    assertThat(room.view("1-R").getPrice()).isEqualTo(pounds(100) + BIDS - 2);
    assertThat(room.view("1").getDroppedBidsList()).hasSize(2);
  }

  @Test
  void onlyWhatCouldSeeOrChangeTheOutcomeWaits() {
    open();
    accepted(room.put(BidderSpec.newBuilder().setBidder("limited").setLimit(pounds(500))));
    accepted(room.put(BidderSpec.newBuilder().setBidder("elsewhere").setLimit(pounds(500))));
    bid(0, 2000);
    accepted(room.exact("limited", "1", 130));
    room.send(strike());
    accepted(room.exact("free", "2", 100));
    accepted(room.exact("elsewhere", "2", 110));
    assertThat(
            List.of(
                room.exact("free", "1", 900),
                room.exact("free", "1-R", 900),
                room.exact("limited", "2", 200),
                room.pause()))
        .allMatch(result -> result.toByteString().equals(Wait.STRIKE.bytes()));
    assertThat(code(room.ask(query(Query.Kind.LOT).setLot("1-R")))).isEqualTo("importing");
    room.closeDue();
    accepted(room.exact("limited", "2", 200));
    accepted(room.exact("free", "1-R", 900));
  }

  @Test
  void aBidWithNoLimitWaitsIfTheStrikeMayUseTheLeaders() {
    open();
    accepted(room.put(BidderSpec.newBuilder().setBidder("limited").setLimit(pounds(1000))));
    accepted(room.exact("limited", "1", 100));
    bid(1, 2000);
    accepted(room.send(room.bid("limited", "2", pounds(950), BidKind.MAX)));
    room.send(strike());
    assertThat(room.exact("free", "2", 940).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.closeDue();
    accepted(room.exact("free", "2", 940));
    assertThat(room.view("2").getPrice()).isEqualTo(pounds(940) + 1);
  }

  /** An open bug. It is the strike's last step that decides this bid, so the bid waits for all. */
  @ParameterizedTest
  @Tag("known-limit")
  @CsvSource({"2,''", "2003,over_limit"})
  void aBidWhoseLimitTheStrikeMayUseStillWaits(long struck, String refusal) {
    open();
    accepted(room.put(BidderSpec.newBuilder().setBidder("limited").setLimit(pounds(500))));
    bid(0, 2000);
    accepted(room.exact("limited", "1", 400));
    accepted(room.exact("rival", "1", 450));
    room.send(strike(struck));
    assertThat(room.exact("limited", "2", 400).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.closeDue();
    assertThat(room.exact("limited", "2", 400).getRefusal().getCode()).isEqualTo(refusal);
  }

  @ParameterizedTest
  @CsvSource({"nothing,SOLD", "limit,SOLD", "rival,OPEN", "bid,OPEN", "staff,OPEN", "group,OPEN"})
  void anotherLotClosesUnlessTheStrikeOrWhatWaitsForItCouldTell(String twist, LotStatus status) {
    long end = room.now + 10 * Saleroom.MINUTE;
    String group = twist.equals("group") ? "pair" : "";
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)),
        lot("1").setClosingGroup(group),
        lot("2").setClosingGroup(group).setEndsAt(end));
    accepted(room.put(BidderSpec.newBuilder().setBidder("limit").setLimit(pounds(500))));
    accepted(room.put(BidderSpec.newBuilder().setBidder("b7").setLimit(pounds(500))));
    bid(0, 3000);
    accepted(room.max(twist.equals("rival") ? "b7" : twist, "2", 200));
    room.runUntil(end - 1);
    Command.Builder strike = strike();
    room.send(strike);
    room.send(strike);
    room.exact("late", "1", 900);
    if (twist.equals("bid")) {
      room.exact("b7", "2", 300);
    } else if (twist.equals("staff")) {
      room.pause();
    }
    room.tickUntil(end + 1);
    room.entry(OwnerCommands.closeDue(200));
    assertThat(room.machine.isStriking(Saleroom.SALE)).isTrue();
    assertThat(room.view("2").getStatus()).isEqualTo(status);
    room.closeDue();
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.SOLD);
    assertThat(room.view("").getLot()).isEqualTo("1-R");
  }

  /** Begins a strike of lot 1 just before the end of lot 2, and returns that end. */
  private long strikeAtAnothersEnd() {
    long end = room.now + 10 * Saleroom.MINUTE;
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)),
        lot("1"),
        lot("2").setEndsAt(end));
    bid(0, 3000);
    room.runUntil(end - 1);
    room.send(strike());
    return end;
  }

  private void finishStrike() {
    while (room.machine.isStriking(Saleroom.SALE)) {
      room.entry(OwnerCommands.closeDue(10));
    }
    // The owner has logged one more before it learns of the end.
    room.entry(OwnerCommands.closeDue(10));
  }

  private Command.Builder pause() {
    Command.Builder pause = room.staff();
    pause.getPauseBuilder();
    return pause;
  }

  @Test
  void aPauseThatWaitsPastALotsEndStopsTheClocksWhenItCame() {
    long end = room.now + 10 * Saleroom.MINUTE;
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)),
        lot("1"),
        lot("2").setEndsAt(end - 1),
        lot("3").setEndsAt(end),
        lot("4").setEndsAt(end + 900));
    bid(0, 3000);
    accepted(room.exact("ada", "3", 100));
    room.runUntil(end - 2);
    room.send(strike());
    room.tickUntil(end - 1);
    Command.Builder pause = pause();
    assertThat(room.send(pause).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.tickUntil(end + 500);
    accepted(room.exact("ben", "4", 100));
    room.tickUntil(end + 1000);
    finishStrike();
    accepted(room.sendReadAt(end - 1, pause));
    room.runUntil(end + Saleroom.MINUTE);
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(room.view("3").getStatus()).isEqualTo(LotStatus.OPEN);

    accepted(room.resume());
    assertThat(room.view("3").getEndsAt()).isEqualTo(room.now + Saleroom.MINUTE + 1);
    accepted(room.exact("cy", "3", 110));
    room.runUntil(end + 10 * Saleroom.MINUTE);
    assertThat(room.settlement("3").getBuyer()).isEqualTo("cy");
    assertThat(room.settlement("4").getBuyer()).isEqualTo("ben");
  }

  @Test
  void aPauseGoesBackNoFurtherThanAClose() {
    long end = strikeAtAnothersEnd();
    room.runUntil(end + 1000);
    assertThat(room.sendReadAt(end - 1, pause()).getSale().getPausedAt()).isEqualTo(end);
  }

  @Test
  void aReofferThatWaitsPastItsLotsEndTakesItsGroupAlong() {
    long end = room.now + 10 * Saleroom.MINUTE;
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)),
        lot("1"),
        lot("2").setClosingGroup("pair").setEndsAt(end),
        lot("3").setClosingGroup("pair").setEndsAt(end));
    bid(0, 3000);
    accepted(room.exact("ada", "2", 100));
    room.runUntil(end - 1);
    room.send(strike());
    var reoffer = room.staff().setReoffer(Reoffer.newBuilder().setLot("2").setCarryBids(true));
    assertThat(room.send(reoffer).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.tickUntil(end + 1000);
    finishStrike();
    accepted(room.sendReadAt(end - 1, reoffer));
    room.closeDue();
    assertThat(room.view("2-R").getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(room.view("3").getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(room.view("3").getEndsAt()).isEqualTo(room.view("2-R").getEndsAt());
  }

  @Test
  void aSaveThatWaitedDoesNotMakeTheNextOneLate() {
    long end = strikeAtAnothersEnd();
    var first = room.staff().setPutLot(lot("2").setEndsAt(end).setCondition("Chipped"));
    var later = room.staff().setPutLot(lot("2").setEndsAt(end + Saleroom.MINUTE));
    room.send(first);
    room.send(later);
    room.tickUntil(end + 1);
    finishStrike();
    accepted(room.sendReadAt(end - 1, first));
    accepted(room.sendReadAt(end - 1, later));
    room.closeDue();
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.OPEN);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHDRAWN", "VOID", "OPEN"})
  void aCommandThatWaitsPastItsLotsEndCountsFromWhenItCame(LotStatus outcome) {
    long end = strikeAtAnothersEnd();
    Command.Builder command =
        switch (outcome) {
          case WITHDRAWN -> room.staff().setWithdraw(Withdraw.newBuilder().setLot("2"));
          case VOID -> room.staff().setReoffer(Reoffer.newBuilder().setLot("2"));
          default -> room.staff().setPutLot(lot("2").setEndsAt(end + Saleroom.MINUTE));
        };
    assertThat(room.send(command).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.tickUntil(end + 1);
    finishStrike();
    var late = room.staff().setWithdraw(Withdraw.newBuilder().setLot("2"));
    assertThat(code(room.sendReadAt(end, late))).isEqualTo("closed");
    accepted(room.sendReadAt(end - 1, command));
    room.closeDue();
    assertThat(room.view("2").getStatus()).isEqualTo(outcome);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noBidIsToldOfAnEndThatThenMoves(boolean commandsAreSlow) {
    long end = strikeAtAnothersEnd();
    var later = room.staff().setPutLot(lot("2").setEndsAt(end + Saleroom.MINUTE));
    room.send(later);
    room.tickUntil(end + 1);
    var bid = room.bid("ada", "2", pounds(100), BidKind.EXACT);
    assertThat(room.send(bid).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    finishStrike();
    assertThat(room.send(bid).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    if (commandsAreSlow) {
      room.tickUntil(room.now + 1000);
      assertThat(code(room.send(bid))).isEqualTo("closed");
      assertThat(room.sendReadAt(end - 1, later).hasRefusal()).isTrue();
      accepted(room.sendReadAt(end - 1, pause()));
      room.closeDue();
      assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.PASSED);
    } else {
      accepted(room.sendReadAt(end - 1, later));
      accepted(room.send(bid));
    }
  }

  private List<Command.Builder> fileThatEndsLot2At(long end) {
    var file =
        Saleroom.list(lot("2").setEndsAt(end))
            .setFile(CatalogueFile.newBuilder().setOnEdits(OnEdits.REPLACE_EDITS));
    return ImportSteps.of(room.staff().setPutLots(file).build()).stream()
        .map(step -> Records.parse(step.toByteArray(), Command.parser()).toBuilder())
        .toList();
  }

  /** That step comes half a second before this end of lot 2, and waits until a second after it. */
  private void holdUp(List<Command.Builder> steps, int held, long end) {
    room.open(
        terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1)),
        lot("1"),
        lot("2").setEndsAt(end));
    bid(0, 3000);
    room.runUntil(end - 500);
    steps.subList(0, held).forEach(room::send);
    room.send(strike());
    assertThat(room.send(steps.get(held)).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.tickUntil(end + 1000);
    finishStrike();
    accepted(room.sendReadAt(end - 500, steps.get(held)));
  }

  private void closeAfter(long millis) {
    room.tickUntil(room.now + millis);
    room.entry(OwnerCommands.closeDue(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFileGetsBackTheTimeThatItWaited(int held) {
    long end = room.now + 10 * Saleroom.MINUTE;
    List<Command.Builder> steps = fileThatEndsLot2At(end + Saleroom.MINUTE);
    holdUp(steps, held, end);
    var bid = room.bid("ada", "2", pounds(100), BidKind.EXACT);
    for (Command.Builder step : steps.subList(held + 1, steps.size())) {
      closeAfter(200);
      assertThat(room.send(bid).toByteString()).isEqualTo(Wait.STRIKE.bytes());
      accepted(room.send(step));
    }
    room.closeDue();
    assertThat(room.end("2")).isEqualTo(end + Saleroom.MINUTE);
    accepted(room.send(bid));
  }

  @Test
  void andNoMoreThanThat() {
    long end = room.now + 10 * Saleroom.MINUTE;
    List<Command.Builder> steps = fileThatEndsLot2At(end + Saleroom.MINUTE);
    holdUp(steps, 1, end);
    closeAfter(499);
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.OPEN);
    closeAfter(1);
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.PASSED);
    assertThat(code(room.send(steps.getLast()))).isEqualTo("lot_conflict");
  }

  /** Its gateway's hold keeps the end from becoming final, unless that gateway is lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatNoGatewayHoldsLosesToARefusalJustAfterAStrike(boolean byAClerk) {
    long end = strikeAtAnothersEnd();
    var later = room.staff().setPutLots(Saleroom.list(lot("2").setEndsAt(end + Saleroom.MINUTE)));
    room.send(later);
    room.tickUntil(end + 1);
    finishStrike();
    room.tickUntil(room.now + (byAClerk ? 0 : 250));
    var forClient = ClientBid.newBuilder().setLot("2").setBidder("b7").setAmount(pounds(100));
    Result late =
        byAClerk ? room.send(room.staff().setClientBid(forClient)) : room.exact("ada", "2", 100);
    assertThat(code(late)).isEqualTo("closed");
    assertThat(code(room.sendReadAt(end - 1, later))).isEqualTo("lot_conflict");
  }

  @Test
  void aLateBidThatWaitsJustAfterAStrikeHoldsNoClose() {
    long end = strikeAtAnothersEnd();
    room.send(pause());
    room.tickUntil(end + 1);
    finishStrike();
    assertThat(room.exact("ada", "2", 100).toByteString()).isEqualTo(Wait.STRIKE.bytes());
    room.entry(OwnerCommands.closeDue(10));
    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.PASSED);
  }

  @Test
  void goodsAreOfferedOnlySoManyTimes() {
    open();
    String lot = "1";
    for (int offering = 2; offering <= 201; offering++) {
      Command.Builder again = strike();
      again.getReofferBuilder().setLot(lot).setNewLot("1-" + offering);
      assertThat(room.send(again).hasRefusal()).isEqualTo(offering == 201);
      lot = "1-" + offering;
    }
  }

  @Test
  void aBarComesBeforeAStrikeOrAfterIt() {
    open();
    bid(0, 2000);
    var word = HouseBidder.newBuilder().setBidder("b99").setStatus(HouseBidder.Status.BARRED);
    var change = HouseChange.newBuilder().setHouse("north").setRevision(1).setBidder(word);
    var copy = HouseCommand.Copy.newBuilder().addChanges(change);
    var bar = HouseDesk.command(HouseCommand.newBuilder().setCopy(copy));
    Command.Builder strike = strike();
    room.send(strike);
    while (room.machine.isStriking(Saleroom.SALE)) {
      room.entry(OwnerCommands.closeDue(1), bar);
    }
    assertThat(room.send(strike).getLot().getCarried().getBids()).isEqualTo(2000);
    assertThat(code(room.exact("b99", "2", 100))).isEqualTo("not_approved");
  }

  @Test
  void theVoidIsNeitherBookedNorInAFeedUntilTheLastStep() {
    open();
    bid(0, 2000);
    var start = room.ask(query(Query.Kind.EVENTS).setFromNow(true)).getFeed().getNext();
    Supplier<List<FeedPage>> feeds =
        () ->
            List.of(
                room.ask(query(Query.Kind.EVENTS).setPosition(start)).getFeed(),
                room.ask(query(Query.Kind.HOUSE_EVENTS).setPosition(start)).getFeed(),
                room.machine.houses().events("north", start, 1, _ -> true));
    room.send(strike());
    Settlement voided = room.machine.pendingSettlements(0, 1).getFirst();
    while (room.machine.isStriking(Saleroom.SALE)) {
      assertThat(room.machine.lastSettlement()).isLessThan(voided.getSequence());
      assertThat(feeds.get()).containsOnly(FeedPage.newBuilder().setNext(start).build());
      room.entry(OwnerCommands.closeDue(1));
    }
    assertThat(room.machine.lastSettlement()).isEqualTo(voided.getSequence());
    assertThat(feeds.get())
        .allMatch(page -> page.getEvents(0).getEvent().getType() == Event.Type.CLOSED);
  }

  @Test
  void theNewLotClosesOnlyOnceItHasEveryBid() {
    open();
    bid(0, 2000);
    room.send(strike());
    room.runUntil(at("20:00:01"));
    assertThat(room.settlement("1-R").getBuyer()).isEqualTo("b99");
    assertThat(room.settlement("1-R").getAmounts().getHammer()).isEqualTo(pounds(100) + 1999);
  }

  @Test
  void aBadSequenceFarBackChangesNothing() {
    open();
    room.exact("low", "1", 1);
    bid(0, 2000);
    LotView before = room.view("1");
    for (long sequence : new long[] {-1, 0, 1, 2, 9999}) {
      assertThat(code(room.send(strike(sequence)))).isEqualTo("invalid");
    }
    assertThat(room.view("1")).isEqualTo(before);
    assertThat(room.machine.isStriking(Saleroom.SALE)).isFalse();
  }

  @Test
  void unlinkedBidsAreFoundAcrossARecoverysJumpInSequences() {
    room = Saleroom.inFormat(3);
    open();
    bid(0, 700);
    room.entry(OwnerCommands.restored(5), OwnerCommands.booksRead(5));
    accepted(room.resume());
    bid(700, 1400);
    room.upgrade();
    bid(1400, 2100);
    Command.Builder strike = strike(2);
    room.send(strike);
    room.closeDue();
    assertThat(room.send(strike).getLot().getCarried().getBids()).isEqualTo(2099);
  }

  @Test
  void aMaximumIsCorrectedHoweverFarBackItIs() {
    open();
    accepted(room.put(BidderSpec.newBuilder().setBidder("ada").setPaddle(901)));
    accepted(room.put(BidderSpec.newBuilder().setBidder("ben").setPaddle(902)));
    var slip = ClientBid.newBuilder().setLot("1").setBidder("ada").setKind(BidKind.MAX);
    accepted(room.send(room.staff().setClientBid(slip.setAmount(pounds(100)))));
    bid(1, BIDS);
    Command.Builder correction = strike();
    correction.getReofferBuilder().addPaddlesBuilder().setSequence(2).setPaddle(902);
    room.send(correction);
    room.closeDue();
    assertThat(accepted(room.send(correction)).getLot().getCarried().getBids()).isEqualTo(BIDS);
  }

  @Test
  void theOldestOfManyBidsCanBeListed() {
    open();
    bid(0, BIDS);
    var page = accepted(room.ask(query(Query.Kind.BIDS).setLot("1").setAfter("4"))).getHistory();
    assertThat(page.getEventsList()).map(Event::getSequence).containsExactly(3L, 2L);
  }
}
