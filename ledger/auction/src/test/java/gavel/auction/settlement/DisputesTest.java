package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.auction.settlement.Histories.adjust;
import static gavel.auction.settlement.Histories.books;
import static gavel.auction.settlement.Histories.charged;
import static gavel.auction.settlement.Histories.history;
import static gavel.auction.settlement.Histories.laterVoid;
import static gavel.auction.settlement.Histories.reoffer;
import static gavel.auction.settlement.Histories.reofferedAs9000;
import static gavel.auction.settlement.Histories.sell;
import static gavel.auction.settlement.Histories.sendable;
import static gavel.auction.settlement.SettlementCommands.CLUSTERS_RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Dispute;
import gavel.protocol.auction.Dispute.Kind;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Hold;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Release;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ledgers have one history of lot 1, and meet books that have another. */
class DisputesTest {
  private final List<Settlement> toBob = books(sell(history(), "1", "bob"));
  private Saleroom room = new Saleroom();

  @Test
  void twoVoidsOfOneLotHoldTheChargesUntilStaffWithdrawAReoffer() {
    sell(reoffer(room.open(terms(), lot("1")), "1", "9000"), "9000", "ann");

    give(laterVoid());

    assertThat(sendable(room)).isEmpty();
    assertThat(room.ask(query(Query.Kind.SUMMARY)).getSummary().getChargesHeld()).isTrue();
    assertThat(room.machine.deliveryHolds().disputes()).isEqualTo(hold().getDisputesList());
    assertThat(hold().getDisputes(0).getReofferedAs()).isEqualTo("9000");
    assertThat(hold().getLostLotsList()).extracting(Settlement::getBuyer).containsExactly("bob");

    accepted(release("9000"));

    assertThat(books(room)).extracting(Settlement::getOutcome).containsExactly(LotStatus.WITHDRAWN);
    assertThat(room.ask(query(Query.Kind.SUMMARY)).getSummary().getTotals().getTotal()).isZero();
    assertThat(room.ask(query(Query.Kind.HISTORY)).getHistory().getEventsList().getLast().getType())
        .isEqualTo(Event.Type.CHARGES_RELEASED);
  }

  @ParameterizedTest
  @CsvSource({"1,", "1,1-R", "1,9000", ",", ",1", ",1-R 9000", ",1 1-R 9000", ",9000 1-R 1"})
  void aLotThatIsOnlyNamedLikeAReofferKeepsItsBuyer(String inBackup, String enteredAgain) {
    Saleroom lost = reoffer(Saleroom.of(terms(), lot("1"), lot("1-R")), "1", "9000");
    accepted(lost.max("cy", "1-R", 200));
    enter(inBackup);
    restore(books(sell(lost, "9000", "ann")));
    enter(enteredAgain);
    resend();
    assertThat(charged(sendable(room))).isEmpty();

    give(toBob);

    assertThat(sendable(room)).isEmpty();
    enter("other");
    accepted(release("9000"));
    assertThat(charged(books(room))).extracting(Settlement::getBuyer).containsExactly("cy");
    resend();
    assertThat(charged(books(room)))
        .extracting(Settlement::getBuyer)
        .containsExactlyInAnyOrder("bob", "cy");
  }

  @Test
  void aReofferThatWaitedByItsNameStillWaitsAfterTheUpgrade() {
    room = Saleroom.withFirstRules();
    room.entry(OwnerCommands.upgrade(3), OwnerCommands.overruleFully());
    restore(laterVoid());
    resend();

    room.upgrade();

    assertThat(sendable(room)).extracting(Settlement::getOutcome).containsExactly(LotStatus.VOID);
  }

  @Test
  void booksThatAgreeHoldNothing() {
    List<Settlement> all = reofferedAs9000();
    enter("1");
    restore(all);
    give(all);
    resend();

    assertThat(kinds()).isEmpty();
    assertThat(books(room)).containsExactlyInAnyOrderElementsOf(all);
    assertThat(code(release())).isEqualTo("not_held");
  }

  @Test
  void aRefusalHoldsTheOtherChargesUntilItIsTaken() {
    Settlement first = sellTwoLotsToAnn();

    room.entry(SettlementCommands.refused(first.getSequence()));

    assertThat(kinds()).containsExactly(Kind.REFUSED);
    assertThat(sendable(room)).containsExactly(first);
    assertThat(books(room)).hasSize(2);
    assertThat(kinds()).isEmpty();
  }

  @Test
  void readingTheBooksShowsTheOtherSideOfARefusal() {
    room.entry(SettlementCommands.refused(sellTwoLotsToAnn().getSequence()));
    Command.Builder unaware = releaseOf();

    give(toBob);

    assertThat(kinds()).containsExactly(Kind.OVERRULED);
    assertThat(hold().getDisputes(0).getLedgers().getBuyer()).isEqualTo("ann");
    assertThat(hold().getDisputes(0).getBooks()).isEqualTo(toBob.getFirst());
    assertThat(code(room.send(unaware))).isEqualTo("stale_version");
    assertThat(sendable(room)).isEmpty();
    accepted(release());
    assertThat(books(room)).extracting(Settlement::getLot).containsExactly("2");
  }

  @Test
  void whatStaffHaveDecidedIsNotRaisedAgain() {
    sellTwoLotsToAnn();
    books(room);
    give(toBob);
    assertThat(kinds()).containsExactly(Kind.BOOKED_TWICE);
    Command.Builder release = releaseOf();
    Result first = accepted(room.send(release));

    give(toBob);

    assertThat(kinds()).isEmpty();
    assertThat(room.send(release)).isEqualTo(first);
    assertThat(room.settlement("1").getBuyer()).isEqualTo("ann");
  }

  @Test
  void aKeptAdjustmentThatDiffersIsDisputed() {
    give(books(adjust(sell(history(), "1", "ann"), 80)));
    resend();

    give(books(adjust(sell(history(), "1", "ann"), 70)));

    assertThat(room.machine.deliveryHolds().disputes())
        .singleElement()
        .extracting(it -> it.getLedgers().getHammer(), it -> it.getBooks().getHammer())
        .containsExactly(pounds(80), pounds(70));
  }

  @ParameterizedTest
  @CsvSource({"1,closed", "7,no_such_lot", "'',no_such_lot", "'\t',no_such_lot"})
  void aReleaseThatNamesAWrongLotChangesNothing(String lot, String code) {
    sellTwoLotsToAnn();
    give(toBob);

    assertThat(code(release("2", lot))).isEqualTo(code);

    assertThat(room.view("2").getStatus()).isEqualTo(LotStatus.SOLD);
    assertThat(sendable(room)).isEmpty();
  }

  @Test
  void onlyTheHousesStaffSeeAHoldAndOnlyItsAdminsReleaseIt() {
    sellTwoLotsToAnn();
    give(toBob);
    Actor stranger = Saleroom.ADMIN.toBuilder().setHouse("south").build();

    for (Actor actor : List.of(stranger, Saleroom.actor("cy", Actor.Role.CLERK))) {
      assertThat(room.send(releaseOf().setActor(actor)).hasRefusal()).isTrue();
    }
    for (Actor actor : List.of(stranger, Saleroom.actor("ann", Actor.Role.BIDDER))) {
      assertThat(room.ask(query(Query.Kind.HOLD).setActor(actor)).hasRefusal()).isTrue();
    }
    assertThat(kinds()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"bob,0", "ann,1"})
  void aCopyWhoseSequenceWasLostIsJudgedByTheBooks(String buyer, int disputes) {
    room = Saleroom.withFirstRules().open(terms(), lot("1"));
    restore(books(sell(history(), "1", buyer)));
    room.upgrade();
    resend();
    room.entry(SettlementCommands.refused(sendable(room).getFirst().getSequence()));

    give(toBob);

    assertThat(room.machine.unsettledLots()).isZero();
    assertThat(kinds()).hasSize(disputes).doesNotContain(Kind.REFUSED);
    release();
    resend();
    assertThat(books(room)).isEqualTo(toBob);
  }

  @Test
  void aSaleThatIsMadeWhileTheFenceIsInDoubtWaitsUntilThatEnds() {
    room.entry(SettlementCommands.fenceDoubted(7));
    assertThat(room.machine.deliveryHolds().doubtedFence()).isNull();

    sellTwoLotsToAnn();

    assertThat(room.machine.deliveryHolds().doubtedFence()).isNotNull();
    room.entry(SettlementCommands.fenceShown(6));
    assertThat(kinds()).containsExactly(Kind.UNFENCED);
    assertThat(sendable(room)).isEmpty();
    room.entry(SettlementCommands.fenceShown(7));
    assertThat(books(room)).hasSize(2);
    assertThat(room.machine.deliveryHolds().doubtedFence()).isNull();
  }

  @Test
  void aReofferIsNotSentToBooksThatMayHaveLostItsVoid() {
    books(reoffer(room.open(terms(), lot("1")), "1", ""));

    BooksPosition withVoid = reach(1, 1);
    Settlement charge = sendable(sell(room, "1-R", "ann")).getFirst();

    assertThat(room.machine.deliveryHolds().presumedBy(charge, CLUSTERS_RECEIVER))
        .containsExactly(withVoid);
  }

  @Test
  void onlyAWholeResendForgetsWhereTheBooksStoodBeforeIt() {
    BooksPosition before = reach(1, 5);
    reach(1, 4);
    room.entry(SettlementCommands.resending(true, List.of()));
    BooksPosition during = reach(2, 1);
    assertThat(room.machine.deliveryHolds().booksPositions(CLUSTERS_RECEIVER))
        .containsExactly(before, during);

    room.entry(SettlementCommands.resending(false, List.of()));

    assertThat(room.machine.deliveryHolds().booksPositions(CLUSTERS_RECEIVER))
        .containsExactly(during);
  }

  @Test
  void aRestoreRemembersWhereTheBooksStood() {
    BooksPosition before = reach(1, 5);
    room.entry(OwnerCommands.restored(1));
    assertThat(room.machine.deliveryHolds().booksPositions(CLUSTERS_RECEIVER))
        .containsExactly(before);
  }

  private BooksPosition reach(long run, long bookings) {
    var position = BooksPosition.newBuilder().setRun(run).setBookings(bookings).build();
    room.entry(
        SettlementCommands.settled(CLUSTERS_RECEIVER, List.of(), List.of(position), List.of()));
    return position;
  }

  private Settlement sellTwoLotsToAnn() {
    accepted(room.open(terms(), lot("1"), lot("2")).max("ann", "2", 200));
    return sell(room, "1", "ann").settlement("1").getSettlement();
  }

  private Hold hold() {
    return accepted(room.ask(query(Query.Kind.HOLD))).getHold();
  }

  private List<Kind> kinds() {
    return hold().getDisputesList().stream().map(Dispute::getKind).toList();
  }

  private Command.Builder releaseOf(String... withdrawn) {
    var release = Release.newBuilder().setVersion(hold().getVersion());
    return room.staff().setRelease(release.addAllWithdraw(List.of(withdrawn)));
  }

  private Result release(String... withdrawn) {
    return room.send(releaseOf(withdrawn));
  }

  private void restore(List<Settlement> books) {
    room.entry(OwnerCommands.restored(1));
    give(books);
  }

  private void give(List<Settlement> books) {
    books.forEach(booking -> room.entry(OwnerCommands.booked(booking)));
  }

  private void resend() {
    room.entry(OwnerCommands.resend(Saleroom.SALE, ""));
  }

  private void enter(String lots) {
    for (String id : lots == null ? new String[0] : lots.split(" ")) {
      room.open(terms(), lot(id).setEndsAt(at("22:00:00")));
    }
  }
}
