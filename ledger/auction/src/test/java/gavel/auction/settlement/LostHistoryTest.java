package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.auction.state.Editions;
import gavel.ports.MemoryStore;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.Withdraw;
import gavel.protocol.disk.Batch;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A copy of a shard has lots 1 and 9. In the history that it lacks, the sale gets a premium and lot
 * 2, and Ann wins lots 1 and 2.
 */
class LostHistoryTest {
  private static final long EPOCH = 7;
  private static final long VOUCHED_TOKEN = (EPOCH << 32) + (1L << 31);

  private final Saleroom copy;
  private final List<Settlement> booked;
  private int keys;

  LostHistoryTest() {
    var store = new MemoryStore();
    var lost =
        new Saleroom(store, AuctionMachine.Listener.NONE)
            .open(terms(), lot("1"), lot("9").setEndsAt(at("23:00:00")));
    copy = new Saleroom(store.copy(), AuctionMachine.Listener.NONE);
    lost.open(withPremium(), lot("2"));
    lost.max("ann", "1", 200);
    lost.max("ann", "2", 200);
    lost.runUntil(at("20:00:00"));
    booked = lost.machine.pendingSettlements(0, 10);
  }

  @Test
  void afterAVouchNothingClosesUntilTheBooksHaveBeenRead() {
    vouch(copy);
    var resume = staff(copy).setResume(Resume.getDefaultInstance());
    assertThat(code(copy.send(resume))).isEqualTo("recovering");
    assertThat(code(copy.send(staff(copy).setWithdraw(Withdraw.newBuilder().setLot("1")))))
        .isEqualTo("recovering");
    assertThat(code(copy.max("bob", "1", 300))).isEqualTo("paused");
    copy.runUntil(at("21:00:00"));
    copy.entry(OwnerCommands.booksRead(EPOCH - 1));
    assertThat(code(copy.send(resume))).isEqualTo("recovering");

    readBooks(copy);
    accepted(copy.send(resume));

    assertIsAnns(copy, "1");
    assertThat(copy.end("9")).isEqualTo(at("23:00:00") + 120 * Saleroom.MINUTE);
    accepted(copy.send(copy.bid("ann", "9", pounds(100), BidKind.MAX).setKey("again")));
  }

  @Test
  void aRestoredShardIsHeldUntilTheReceiverHasConfirmedTheBooks() {
    copy.entry(OwnerCommands.restored(EPOCH));
    var given = BooksGiven.newBuilder().setEpoch(EPOCH).setBookings(1);
    copy.entry(OwnerCommands.booksGiven(given.clone().setRestored(true).build()));
    var resume = staff(copy).setResume(Resume.getDefaultInstance());
    assertThat(code(copy.send(resume))).isEqualTo("recovering");

    ByteString fresher = OwnerCommands.booksGiven(given.setBookings(2).build());
    copy.entry(fresher);
    assertThat(copy.machine.unconfirmedBooks()).isEqualTo(given.setRestored(true).build());

    copy.entry(OwnerCommands.booksRead(EPOCH), fresher);
    accepted(copy.send(resume));
  }

  @Test
  void aHeldRestoreShowsNoLotAndDecidesNoNewBid() {
    var early = copy.bid("bob", "9", pounds(100), BidKind.MAX).setKey("early");
    Result receipt = accepted(copy.send(early));
    var given = BooksGiven.newBuilder().setEpoch(EPOCH).setRestored(true).setHoldsBids(true);
    copy.entry(OwnerCommands.restored(EPOCH), OwnerCommands.booksGiven(given.build()));
    var read = Saleroom.query(Query.Kind.LOT).setLot("1");
    var late = copy.bid("bob", "1", pounds(100), BidKind.MAX).setKey("late");

    assertThat(code(copy.ask(read))).isEqualTo("recovering");
    assertThat(code(copy.ask(Saleroom.query(Query.Kind.SALE).addSales(Saleroom.SALE))))
        .isEqualTo("recovering");
    assertThat(code(copy.send(late))).isEqualTo("recovering");
    assertThat(copy.send(early)).isEqualTo(receipt);

    copy.entry(OwnerCommands.booksRead(EPOCH));
    accepted(copy.send(staff(copy).setResume(Resume.getDefaultInstance())));
    accepted(copy.ask(read));
    accepted(copy.send(late));
  }

  @Test
  void norDoesItDecideOneAfterAVouch() {
    var given = BooksGiven.newBuilder().setEpoch(EPOCH - 1).setId(1);
    copy.entry(OwnerCommands.restored(EPOCH - 1), OwnerCommands.restoreHeld(given.build()));
    var late = copy.bid("bob", "1", pounds(100), BidKind.MAX).setKey("late");

    vouch(copy);
    assertThat(code(copy.send(late))).isEqualTo("recovering");
    copy.entry(OwnerCommands.booksGiven(BooksGiven.newBuilder().setEpoch(EPOCH).setId(2).build()));
    assertThat(code(copy.send(late))).isEqualTo("recovering");

    copy.entry(OwnerCommands.booksRead(EPOCH));
    accepted(copy.send(staff(copy).setResume(Resume.getDefaultInstance())));
    accepted(copy.send(late));
  }

  /** Expected to fail: only the bidder has it. */
  @Test
  @Tag("known-limit")
  void aRecoveryBringsBackAReceiptOfTheLostHistory() {
    var lost = Saleroom.of(terms(), lot("9").setEndsAt(at("23:00:00")));
    var bid = lost.bid("bob", "9", pounds(100), BidKind.MAX).setKey("lost");
    Result receipt = accepted(lost.send(bid));

    restore(copy);

    assertThat(code(copy.send(bid))).isEqualTo("paused");
    assertThatThrownBy(() -> assertThat(copy.send(bid)).isEqualTo(receipt))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aVouchShowsNoLotThatTheBooksMayHaveClosed() {
    vouch(copy);

    assertThat(code(copy.ask(Saleroom.query(Query.Kind.LOT).setLot("1")))).isEqualTo("recovering");
  }

  @Test
  void aRestoreIsStillToBeConfirmedAfterVouches() {
    var restore = BooksGiven.newBuilder().setEpoch(EPOCH).setId(1).setRestored(true).build();
    copy.entry(OwnerCommands.restored(EPOCH), OwnerCommands.booksGiven(restore));

    for (long epoch = EPOCH + 1; epoch <= EPOCH + 2; epoch++) {
      copy.machine.apply((epoch << 32) + (1L << 31), copy.now, List.of());
      var vouch = BooksGiven.newBuilder().setEpoch(epoch).setId(epoch);
      copy.entry(OwnerCommands.booksGiven(vouch.build()));

      assertThat(copy.machine.unconfirmedBooks()).isEqualTo(vouch.setRestore(restore).build());
    }
  }

  @Test
  void aKeptAdjustmentIsSentAgainThoughItsSaleIsGone() {
    var empty = new Saleroom();
    restore(empty);
    String id = booked.getFirst().getId();
    empty.entry(
        OwnerCommands.booked(
            booked.getFirst().toBuilder().setAdjusts(id).setId(id + "_1").build()));

    empty.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    List<Settlement> pending = empty.machine.pendingSettlements(0, 10);
    List<Settlement> closes = pending.stream().filter(it -> it.getAdjusts().isEmpty()).toList();
    assertThat(pending).hasSize(3);
    assertThat(closes).hasSize(2).noneMatch(empty::mustWait);
    empty.entry(OwnerCommands.settled(closes.stream().map(Settlement::getSequence).toList()));
    assertThat(empty.machine.pendingSettlements(0, 10)).hasSize(1).noneMatch(empty::mustWait);
  }

  @Test
  void aVouchHoldsAShardThatIsStillInTheFirstFormat() {
    var room = Saleroom.withFirstRules().open(terms(), lot("1"));

    vouch(room);

    assertThat(room.view("1").getVersion()).isGreaterThan(EPOCH << 32);
    assertThat(code(room.resume())).isEqualTo("recovering");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBookedLotThatIsEnteredAgainClosesAsBooked(boolean inSteps) {
    restore(copy);
    Command put =
        staff(copy).setPutLots(list(lot("2").setEndsAt(at("22:00:00")), lot("3"))).build();

    for (ByteString step : inSteps ? ImportSteps.of(put, 1) : List.of(put.toByteString())) {
      accepted(parse(copy.entry(step).getFirst()));
    }
    copy.closeDue();

    assertIsAnns(copy, "2");
    assertThat(copy.machine.openLots()).isEqualTo(2);
  }

  @Test
  void aLostSaleIsEnteredAgainOnlyByItsHouseAndInItsCurrency() {
    var empty = new Saleroom();
    restore(empty);

    var stranger = Saleroom.ADMIN.toBuilder().setHouse("south");
    assertThat(code(empty.send(empty.staff().setActor(stranger).setPutSale(terms()))))
        .isEqualTo("sale_id_taken");
    assertThat(code(empty.send(empty.staff().setPutSale(terms().setCurrency("EUR")))))
        .isEqualTo("terms_fixed");
    empty.open(terms(), lot("1"), lot("2"));

    assertIsAnns(empty, "1");
    assertIsAnns(empty, "2");
  }

  @Test
  void aRecoveredCloseIsDatedAsItWasBooked() {
    restore(copy);

    assertThat(copy.history("1").getLast().getAt()).isEqualTo(booked.getFirst().getClosedAt());
  }

  @Test
  void anAdjustmentNeverGuessesTheTermsOfARecoveredClose() {
    restore(copy);
    copy.now = at("21:00:00");
    accepted(copy.send(staff(copy).setResume(Resume.getDefaultInstance())));
    accepted(copy.send(copy.bid("bob", "9", pounds(100), BidKind.MAX).setKey("bob")));

    Result moved = accepted(adjust(Adjust.newBuilder().setBidder("bob")));
    assertThat(moved.getSettlement().getAmounts().getTotal()).isEqualTo(pounds(125));
    assertThat(code(adjust(Adjust.newBuilder().setHammer(pounds(80))))).isEqualTo("terms_unknown");

    accepted(copy.send(staff(copy).setPutSale(withPremium())));
    var lower = Adjust.newBuilder().setHammer(pounds(80));
    assertThat(code(adjust(lower)))
        .as("other terms may agree at the booked price")
        .isEqualTo("terms_unknown");
    Result lowered = accepted(adjust(lower.setPremium(pounds(20)).setTax(0)));
    assertThat(lowered.getSettlement().getAmounts().getTotal()).isEqualTo(pounds(100));
  }

  @Test
  void aVouchLeavesAFinishedSaleUnpaused() {
    var room = Saleroom.of(terms(), lot("1"));
    vouch(room);
    room.runUntil(at("20:30:00"));

    readBooks(room);

    assertThat(room.ask(query(Query.Kind.SALE)).getSale().getPaused()).isFalse();
  }

  @Test
  void editionsAndCursorsOutrankLostOnes() {
    restore(copy);

    assertThat(copy.ask(query(Query.Kind.SALE)).getSale().getEdition()).isGreaterThan(EPOCH << 32);
    var afterALostEvent = query(Query.Kind.HISTORY).setLot("1").setAfter("50");
    assertThat(copy.ask(afterALostEvent).getHistory().getEventsList())
        .extracting(Event::getType)
        .containsExactly(Event.Type.CLOSED);
  }

  @Test
  void aLinkFromBeforeARecoveryIsRefused() {
    var used = copy.bidder("ann").setKey("link 1").setUseLink("phone");
    accepted(copy.send(used));
    restore(copy);

    accepted(copy.send(used));
    var link = copy.bidder("ann").setKey("link 2").setUseLink("laptop");
    assertThat(code(copy.send(link))).isEqualTo("link_used");
    long epoch = Editions.epoch(copy.ask(query(Query.Kind.SALE)).getSale());
    accepted(copy.send(link.setKey("link 3").setLinkEpoch(epoch)));
  }

  @Test
  void aLinkOfALostSaleIsRefusedInAShardThatNeededNoVouch() {
    var room = new Saleroom();
    room.machine.apply(EPOCH << 32, room.now, List.of());
    room.open(terms(), lot("1"));

    var link = room.bidder("ann").setKey("link 1").setUseLink("laptop");
    assertThat(code(room.send(link))).isEqualTo("link_used");
    accepted(room.send(link.setKey("link 2").setLinkEpoch(EPOCH)));
  }

  @Test
  void whatWasSettledCanBeSentAgainAsItWas() {
    restore(copy);
    accepted(adjust(Adjust.newBuilder().setBidder("ann")));
    Settlement adjustment = copy.machine.pendingSettlements(0, 10).getFirst();
    copy.entry(OwnerCommands.settled(List.of(adjustment.getSequence())));

    copy.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    Settlement first = booked.getFirst();
    assertThat(copy.machine.pendingSettlements(0, 10))
        .map(it -> it.toBuilder().clearSequence().build())
        .containsExactly(
            booked.getLast().toBuilder().clearSequence().build(),
            first.toBuilder().clearSequence().build(),
            adjustment.toBuilder().clearSequence().build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBookingsOfALostSaleAreSentAgain(boolean enteredMeanwhile) {
    var empty = new Saleroom();
    restore(empty);

    empty.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    List<Settlement> pending = empty.machine.pendingSettlements(0, 10);
    assertThat(pending)
        .map(it -> it.toBuilder().clearSequence().build())
        .isEqualTo(booked.stream().map(it -> it.toBuilder().clearSequence().build()).toList());
    if (enteredMeanwhile) {
      empty.open(terms(), lot("1"));
    }
    empty.entry(OwnerCommands.settled(pending.stream().map(Settlement::getSequence).toList()));
    assertThat(empty.machine.unsettledLots()).isZero();
    assertThat(empty.machine.settledLots(Saleroom.SALE)).isEqualTo(enteredMeanwhile ? 1 : 0);
  }

  @Test
  void aResendInStepsSendsEachKeptBookingAndEachLotOnce() {
    restore(copy);
    for (int lot = 100; lot < 550; lot++) {
      var lost = booked.getFirst().toBuilder().setLot("" + lot);
      copy.entry(
          OwnerCommands.booked(lost.setId(SettlementIds.of(Saleroom.SALE, "" + lot)).build()));
    }

    String after = "";
    do {
      var step = copy.entry(OwnerCommands.resend(Saleroom.SALE, after));
      after = parse(step.getFirst()).getLots().getNext();
    } while (!after.isEmpty());

    assertThat(copy.machine.pendingSettlements(0, 1000))
        .extracting(Settlement::getLot)
        .hasSize(452)
        .doesNotHaveDuplicates();
  }

  @Test
  void sequencesCountWithinASale() {
    var room = Saleroom.of(terms(), lot("1"), lot("2").setEndsAt(at("21:00:00")));
    accepted(room.send(room.staff().setSale("other").setPutSale(terms())));
    accepted(room.send(room.staff().setSale("other").setPutLot(lot("1"))));

    room.runUntil(at("21:00:00"));

    assertThat(room.machine.pendingSettlements(0, 10))
        .filteredOn(it -> it.getSale().equals(Saleroom.SALE))
        .extracting(Settlement::getPublicSequence)
        .containsExactly(1L, 2L);
  }

  @Test
  void anImportThatIsUnderWayOutlastsANewEpoch() {
    List<ByteString> steps = ImportSteps.of(staff(copy).setPutLots(list(lot("3"))).build(), 1);
    copy.entry(steps.getFirst());

    copy.machine.apply(EPOCH << 32, copy.now, List.of());

    steps.stream().skip(1).forEach(step -> accepted(parse(copy.entry(step).getFirst())));
    assertThat(copy.machine.openLots()).isEqualTo(3);
  }

  @Test
  void aLotThatFellDueInAGapAtTheBackupGetsItsTimeBack() {
    var room = Saleroom.of(terms(), lot("1"));
    room.runUntil(at("19:59:59"));
    for (int second = 1; second <= 5; second++) {
      room.now += Saleroom.SECOND;
      var unheard =
          Batch.newBuilder().setStamp(room.now).setWatermarkLagMs(second * Saleroom.SECOND);
      room.machine.apply(1, unheard.build());
    }

    room.entry(OwnerCommands.restored(EPOCH));
    room.now = at("21:00:00");
    accepted(room.resume());
    room.closeDue();

    accepted(room.max("bob", "1", 500));
  }

  private static SaleTerms.Builder withPremium() {
    return terms().addPremium(SaleTerms.PremiumTier.newBuilder().setBps(2500));
  }

  private static void vouch(Saleroom room) {
    room.now = at("20:10:00");
    room.machine.apply(VOUCHED_TOKEN, room.now, List.of(OwnerCommands.takeOver(false)));
  }

  private void restore(Saleroom room) {
    room.entry(OwnerCommands.restored(EPOCH));
    readBooks(room);
  }

  private void readBooks(Saleroom room) {
    booked.forEach(booking -> room.entry(OwnerCommands.booked(booking)));
    room.entry(OwnerCommands.reconciled(Saleroom.SALE), OwnerCommands.booksRead(EPOCH));
  }

  /** Under a key that the copy has not met. */
  private Command.Builder staff(Saleroom room) {
    return room.staff().setKey("new " + ++keys);
  }

  private Result adjust(Adjust.Builder adjust) {
    return copy.send(staff(copy).setAdjust(adjust.setLot("1")));
  }

  private static void assertIsAnns(Saleroom room, String lot) {
    assertThat(room.view(lot))
        .extracting(LotView::getStatus, LotView::getLeader)
        .containsExactly(LotStatus.SOLD, "ann");
    assertThat(room.machine.pendingSettlements(0, 10)).isEmpty();
  }
}
