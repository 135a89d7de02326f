package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.ports.MemoryStore;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Invoice;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.Withdraw;
import gavel.protocol.disk.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log forks before lot 1 closes. One branch is booked and lost; a survivor holds the other. */
class OverruledTailTest {
  private static final long EPOCH = 7;

  enum Branch {
    PASSED(room -> room.runUntil(at("20:00:00"))),
    TO_ANN(room -> sell(room, "ann")),
    TO_BOB(room -> sell(room, "bob")),
    WITHDRAWN(
        room ->
            accepted(
                room.send(
                    room.staff().setKey("w").setWithdraw(Withdraw.newBuilder().setLot("1"))))),
    ADJUSTED(room -> adjust(sell(room, "ann"), 80)),
    ADJUSTED_TWICE(room -> adjust(adjust(sell(room, "ann"), 70), 60)),
    VOIDED(
        room ->
            accepted(
                room.send(room.staff().setKey("v").setReoffer(Reoffer.newBuilder().setLot("1")))));

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<Saleroom> play;

    Branch(Consumer<Saleroom> play) {
      this.play = play;
    }
  }

  private final Saleroom real;
  private final Saleroom survivor;

  OverruledTailTest() {
    var store = new MemoryStore();
    real = new Saleroom(store, AuctionMachine.Listener.NONE).open(terms(), lot("1"));
    survivor = new Saleroom(store.copy(), AuctionMachine.Listener.NONE);
    survivor.entry(OwnerCommands.overruleFully());
  }

  /** All but those in which the tail only goes further than the books, and so stands. */
  static Stream<Arguments> forks() {
    return Stream.of(Branch.values())
        .flatMap(
            booked ->
                Stream.of(Branch.values())
                    .filter(tail -> booked != Branch.TO_ANN || !tail.name().startsWith("ADJUSTED"))
                    .map(tail -> Arguments.of(booked, tail)));
  }

  @ParameterizedTest
  @MethodSource("forks")
  void theBooksStand(Branch booked, Branch tail) {
    booked.play.accept(real);
    tail.play.accept(survivor);

    List<Settlement> books = settle(real);
    vouch();
    for (int round = 0; round < 2; round++) {
      books.forEach(booking -> accepted(book(booking)));
    }
    survivor.entry(OwnerCommands.booksRead(EPOCH));

    assertThat(survivor.view("1").getStatus()).isEqualTo(real.view("1").getStatus());
    assertThat(lines(survivor)).isEqualTo(lines(real));
    var sale = survivor.ask(query(Query.Kind.SUMMARY)).getSummary();
    var realSale = real.ask(query(Query.Kind.SUMMARY)).getSummary();
    assertThat(sale.getTotals()).isEqualTo(realSale.getTotals());
    assertThat(sale.getSold()).isEqualTo(realSale.getSold());
    assertThat(survivor.machine.openLots()).isEqualTo(booked == tail ? real.machine.openLots() : 0);
    assertThat(settle(survivor))
        .allMatch(it -> it.getLot().equals("1-R") && it.getOutcome() == LotStatus.WITHDRAWN);
    survivor.entry(OwnerCommands.resend(Saleroom.SALE, ""));
    assertThat(settle(survivor).stream().filter(it -> it.getLot().equals("1")))
        .map(it -> it.toBuilder().clearSequence().build())
        .isEqualTo(books.stream().map(it -> it.toBuilder().clearSequence().build()).toList());
  }

  /** One disk cannot tell a bid that was never committed from one that has a receipt. */
  @Test
  void aBidThatOnlyTheTailHeldIsMarkedUnconfirmed() {
    sell(real, "bob");
    accepted(survivor.max("ann", "1", 200));

    vouch();
    settle(real).forEach(booking -> accepted(book(booking)));
    survivor.entry(OwnerCommands.booksRead(EPOCH));

    assertThat(lines(survivor)).isEqualTo(lines(real));
    assertThat(unconfirmed())
        .filteredOn(event -> event.getType() == Event.Type.BID_ACCEPTED)
        .map(Event::getBidder)
        .containsExactly("ann");
  }

  @Test
  void theMarkReachesBackToTheLastKnownCommitAndNoFurther() {
    survivor.now += 100;
    accepted(survivor.max("ann", "1", 200));
    survivor.now += 100;
    accepted(survivor.max("bob", "1", 400));
    survivor.machine.apply(
        1, Batch.newBuilder().setStamp(survivor.now + 100).setUncommittedMs(100).build());

    vouch();
    survivor.entry(OwnerCommands.booksRead(EPOCH));
    accepted(survivor.resume());
    accepted(survivor.max("cat", "1", 800));

    assertThat(unconfirmed()).map(Event::getBidder).containsExactly("bob");
  }

  @Test
  void aReofferThatTheTailSoldIsWithdrawn() {
    Branch.TO_BOB.play.accept(real);
    Branch.VOIDED.play.accept(survivor);
    accepted(survivor.max("ann", "1-R", 200));
    survivor.runUntil(at("20:00:00"));

    vouch();
    settle(real).forEach(this::book);
    survivor.entry(OwnerCommands.booksRead(EPOCH));

    assertThat(survivor.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(lines(survivor)).isEqualTo(lines(real));
  }

  @Test
  void nobodyIsShownACloseThatTheBooksMayOverrule() {
    Branch.TO_ANN.play.accept(survivor);

    vouch();

    var read = query(Query.Kind.LOT).setLot("1");
    assertThat(Saleroom.code(survivor.ask(read))).isEqualTo("recovering");
    survivor.entry(OwnerCommands.booksRead(EPOCH));
    assertThat(survivor.ask(read).getLot().getView().getStatus()).isEqualTo(LotStatus.SOLD);
  }

  @Test
  void anAdjustmentBeyondTheBooksStands() {
    Branch.TO_ANN.play.accept(real);
    Branch.ADJUSTED.play.accept(survivor);

    vouch();
    settle(real).forEach(this::book);

    assertThat(settle(survivor)).extracting(Settlement::getHammer).containsExactly(pounds(80));
  }

  /** Pins a limit: each history has announced a close, and only one can stand. */
  @Test
  @Tag("known-limit")
  void aCloseThatWasShownIsStillReplacedByTheBookedOne() {
    Branch.PASSED.play.accept(real);
    Branch.TO_ANN.play.accept(survivor);
    assertThat(survivor.view("1").getStatus()).isEqualTo(LotStatus.SOLD);

    accepted(book(settle(real).getFirst()));

    assertThat(survivor.view("1").getStatus()).isEqualTo(LotStatus.PASSED);
  }

  @Test
  void aConflictIsClearedWithNoVouchAndTheLoserIsNamed() {
    Branch.TO_BOB.play.accept(real);
    Branch.TO_ANN.play.accept(survivor);
    long version = survivor.view("1").getVersion();

    Result result = book(settle(real).getFirst());

    assertThat(result.getSettlement().getBuyer()).isEqualTo("ann");
    assertThat(survivor.view("1").getVersion()).isGreaterThan(version);
    assertThat(survivor.machine.unsettledLots()).isZero();
    assertThat(lines(survivor)).isEqualTo(lines(real));
  }

  @Test
  void anAdjustmentOutranksACloseThatALaterEpochBooked() {
    Branch.TO_BOB.play.accept(real);
    Branch.TO_ANN.play.accept(survivor);
    long booked = EPOCH << 32;
    book(settle(real).getFirst().toBuilder().setSequence(booked).clearPublicSequence().build());

    adjust(survivor, 80);

    assertThat(PendingSettlements.told(settle(survivor).getFirst())).isGreaterThan(booked);
  }

  @Test
  void anAdjustmentOutranksOneThatALaterEpochBooked() {
    List<Settlement> books = new ArrayList<>(settle(adjust(sell(real, "bob"), 70)));
    Settlement.Builder later = books.removeLast().toBuilder().clearPublicSequence();
    books.add(later.setId(later.getAdjusts() + "_7_1").setSequence(EPOCH << 32).build());
    books.forEach(this::book);

    adjust(survivor, 80);
    books.forEach(this::book);

    assertThat(settle(survivor))
        .extracting(Settlement::getId)
        .containsExactly(later.getAdjusts() + "_7_2");
  }

  @Test
  void ofBookedAdjustmentsTheHighestSequenceStandsWhateverItsId() {
    List<Settlement> books = settle(adjust(adjust(sell(real, "bob"), 70), 60));
    Settlement first = books.get(1);

    book(books.getFirst());
    book(first.toBuilder().setId(first.getAdjusts() + "_7_1").build());
    book(books.getLast());

    assertThat(lines(survivor)).isEqualTo(lines(real));
  }

  @Test
  void aSoldReofferGoesWithItsVoidThoughNothingIsHeld() {
    Branch.TO_BOB.play.accept(real);
    Branch.VOIDED.play.accept(survivor);
    accepted(survivor.max("ann", "1-R", 200));
    survivor.runUntil(at("20:00:00"));

    settle(real).forEach(this::book);

    assertThat(survivor.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(lines(survivor)).isEqualTo(lines(real));
  }

  @ParameterizedTest
  @CsvSource({
    "TO_BOB, TO_ANN, 1",
    "TO_BOB, ADJUSTED, 1",
    "ADJUSTED_TWICE, ADJUSTED, 1",
    "TO_BOB, TO_ANN, 3",
    "TO_BOB, ADJUSTED, 3",
    "ADJUSTED_TWICE, ADJUSTED, 3"
  })
  void aConflictThatAResendMeetsIsCleared(Branch booked, Branch resent, int resends) {
    booked.play.accept(real);
    resent.play.accept(survivor);
    settle(survivor);
    for (int i = 0; i < resends; i++) {
      survivor.entry(OwnerCommands.resend(Saleroom.SALE, ""));
    }

    settle(real).forEach(booking -> accepted(book(booking)));

    assertThat(lines(survivor)).isEqualTo(lines(real));
    // Only a close that the books have too may still be sent.
    assertThat(settle(survivor)).hasSize(booked == Branch.TO_BOB ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-R", "0"})
  void aResentReofferWaitsForItsVoidAndGoesWithIt(String reoffer) {
    Branch.TO_BOB.play.accept(real);
    sellReofferAndSettle(reoffer);

    survivor.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    assertThat(sendable()).extracting(Settlement::getOutcome).containsExactly(LotStatus.VOID);
    settle(real).forEach(booking -> accepted(book(booking)));
    assertThat(lines(survivor)).isEqualTo(lines(real));
    assertThat(settle(survivor))
        .extracting(Settlement::getOutcome)
        .containsExactly(LotStatus.WITHDRAWN);
  }

  @Test
  void aResentVoidGoesFirstThoughALaterStepWouldReachIt() {
    var between = IntStream.range(0, 200).mapToObj(i -> lot("0-" + i));
    var lots = Saleroom.list(between.toArray(LotSpec.Builder[]::new));
    accepted(survivor.send(survivor.staff().setKey("more").setPutLots(lots)));
    sellReofferAndSettle("0");

    survivor.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    assertThat(sendable()).extracting(Settlement::getLot).contains("1").doesNotContain("0");
  }

  @Test
  void aStepOfAResendQueuesAVoidWithItsReoffer() {
    Branch.TO_BOB.play.accept(real);
    var between = PutLots.newBuilder();
    IntStream.range(200, 500).forEach(n -> between.addLots(lot("" + n)));
    accepted(survivor.send(survivor.staff().setKey("more").setPutLots(between)));
    sellReofferAndSettle("9000");

    survivor.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    assertThat(survivor.machine.pendingSettlements(0, 1000))
        .extracting(Settlement::getLot)
        .contains("1", "9000");
    settle(real).forEach(booking -> accepted(book(booking)));
    assertThat(survivor.view("9000").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(lines(survivor)).isEqualTo(lines(real));
  }

  @Test
  void resentCopiesFollowEachOtherAsTheOriginalsDid() {
    sellReofferAndSettle("1-R");

    survivor.entry(OwnerCommands.resend(Saleroom.SALE, ""));

    for (int left = 3; left > 0; left--) {
      assertThat(survivor.machine.unsettledLots()).isEqualTo(left);
      assertThat(sendable()).containsExactlyElementsOf(survivor.machine.pendingSettlements(0, 1));
      survivor.entry(OwnerCommands.settled(List.of(sendable().getFirst().getSequence())));
    }
  }

  @Test
  void aNewBidIsNotToldOfACloseThatTheBooksMayOverrule() {
    var early = survivor.bid("ann", "1", pounds(200), BidKind.MAX).setKey("early");
    Result receipt = accepted(survivor.send(early));
    survivor.runUntil(at("20:00:00"));
    var late = survivor.bid("bob", "1", pounds(300), BidKind.MAX).setKey("late");

    vouch();

    assertThat(Saleroom.code(survivor.send(late))).isEqualTo("paused");
    assertThat(survivor.send(early)).isEqualTo(receipt);
    survivor.entry(OwnerCommands.booksRead(EPOCH));
    assertThat(Saleroom.code(survivor.send(late.setKey("later")))).isEqualTo("closed");
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHDRAWN", "VOIDED", "ADJUSTED"})
  void aRetryOfAnOverruledCommandIsToldSo(Branch tail) {
    Branch.TO_BOB.play.accept(real);
    tail.play.accept(survivor);
    Command.Builder again =
        switch (tail) {
          case WITHDRAWN ->
              survivor.staff().setKey("w").setWithdraw(Withdraw.newBuilder().setLot("1"));
          case VOIDED -> survivor.staff().setKey("v").setReoffer(Reoffer.newBuilder().setLot("1"));
          default -> survivor.staff().setKey("to 80").setAdjust(adjustmentTo(80));
        };
    accepted(survivor.send(again));

    vouch();
    settle(real).forEach(this::book);
    survivor.entry(OwnerCommands.booksRead(EPOCH));

    assertThat(Saleroom.code(survivor.send(again))).isEqualTo("booking_differs");
  }

  private void sellReofferAndSettle(String id) {
    var reoffer = Reoffer.newBuilder().setLot("1").setNewLot(id);
    accepted(survivor.send(survivor.staff().setKey("v").setReoffer(reoffer)));
    accepted(survivor.max("ann", id, 200));
    survivor.runUntil(at("20:00:00"));
    var adjust = Adjust.newBuilder().setLot(id).setHammer(pounds(80));
    accepted(survivor.send(survivor.staff().setKey("a").setAdjust(adjust)));
    while (survivor.machine.unsettledLots() > 0) {
      settle(survivor);
    }
  }

  private List<Settlement> sendable() {
    return survivor.machine.pendingSettlements(0, 1000).stream()
        .filter(it -> !survivor.mustWait(it))
        .toList();
  }

  private List<Event> unconfirmed() {
    var page = survivor.ask(query(Query.Kind.HISTORY).setLot("1")).getHistory();
    return page.getEventsList().stream()
        .filter(it -> page.getUnconfirmedList().contains(it.getSequence()))
        .toList();
  }

  private void vouch() {
    survivor.now = at("20:10:00");
    survivor.machine.apply((EPOCH << 32) + (1L << 31), survivor.now, List.of());
  }

  private Result book(Settlement booking) {
    return parse(survivor.entry(OwnerCommands.booked(booking)).getFirst());
  }

  private static Saleroom sell(Saleroom room, String buyer) {
    accepted(room.max(buyer, "1", 200));
    room.runUntil(at("20:00:00"));
    return room;
  }

  private static Adjust.Builder adjustmentTo(long hammer) {
    return Adjust.newBuilder().setLot("1").setHammer(pounds(hammer)).setPremium(0).setTax(0);
  }

  private static Saleroom adjust(Saleroom room, long hammer) {
    var adjust = adjustmentTo(hammer);
    accepted(room.send(room.staff().setKey("to " + hammer).setAdjust(adjust)));
    return room;
  }

  private static List<Settlement> settle(Saleroom room) {
    List<Settlement> pending = room.machine.pendingSettlements(0, 10);
    room.entry(OwnerCommands.settled(pending.stream().map(Settlement::getSequence).toList()));
    return pending;
  }

  private static List<List<Object>> lines(Saleroom room) {
    return room.ask(query(Query.Kind.INVOICES)).getInvoices().getInvoicesList().stream()
        .map((Invoice it) -> List.<Object>of(it.getBuyer().getBidder(), it.getLinesList()))
        .toList();
  }
}
