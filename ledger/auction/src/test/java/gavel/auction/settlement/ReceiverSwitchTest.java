package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.AccountsAddresses;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.Replaced;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A house gives its own receiver at 19:10, and a recovery loses the shard's copy of that. */
class ReceiverSwitchTest {
  private static final String HOUSE = Saleroom.ADMIN.getHouse();

  @Test
  void aCloseThatSurvivesFromBeforeTheCopyStaysWithTheClustersReceiver() {
    Saleroom room = until("19:21:00");
    assertThat(receiverOf(room, "2")).isEmpty();
    room.entry(OwnerCommands.restored(1));
    copy(room);
    assertThat(receiverOf(room, "2")).isEmpty();
  }

  @Test
  void aCloseThatTheHouseBookedStaysWithItThoughTheBackupIsOlderThanTheSwitch() {
    Saleroom lost = until("19:11:00");
    copy(lost);
    lost.runUntil(at("19:21:00"));
    assertThat(receiverOf(lost, "2")).isEqualTo(HOUSE);

    Saleroom room = until("19:09:00");
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(close(lost, "2")));
    room.now = at("19:30:00");
    copy(room);
    assertThat(receiverOf(room, "1")).isEmpty();
    assertThat(receiverOf(room, "2")).isEqualTo(HOUSE);
  }

  @Test
  void aRecoveredCloseStaysWithTheReceiverThatBookedItWhateverItsTime() {
    Saleroom lost = until("19:21:00");
    Saleroom room = until("19:01:00");
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(close(lost, "1").toBuilder().setBookedByHouse(true).build()));
    room.entry(OwnerCommands.booked(close(lost, "2").toBuilder().setBookedByHouse(false).build()));
    room.now = at("19:30:00");
    copy(room);
    assertThat(receiverOf(room, "1")).isEqualTo(HOUSE);
    assertThat(receiverOf(room, "2")).isEmpty();
  }

  @Test
  void aCloseThatTheHouseBookedIsNotTheClustersWhileItsShardHasYetToCopyTheHouse() {
    Settlement booked = close(until("19:21:00"), "2").toBuilder().setBookedByHouse(true).build();
    var room = new Saleroom();
    room.entry(OwnerCommands.booked(booked), OwnerCommands.resend(Saleroom.SALE, ""));
    assertThat(room.machine.pendingSettlements(0, 10)).isEmpty();
    room.entry(OwnerCommands.resend(resend().setHouse(HOUSE)));
    assertThat(room.machine.pendingSettlements(0, 10))
        .map(room.machine.houses()::receiverOf)
        .containsExactly(HOUSE);
  }

  @Test
  void aResendConcernsOneReceiver() {
    Saleroom room = until("19:11:00");
    copy(room);
    room.runUntil(at("19:21:00"));
    Histories.books(room);

    assertThat(resent(room, resend())).containsExactly("1");
    assertThat(resent(room, resend().setHouse(HOUSE))).containsExactly("2");
    assertThat(resent(room, resend().setHouse(HOUSE).setSince(at("19:21:30")))).isEmpty();
  }

  @Test
  void theClustersReceiverIsSentTheHandOversAgain() {
    Saleroom room = until("19:11:00");
    copy(room);
    Histories.books(room);
    var made = HouseCommand.newBuilder();
    made.getHandedOverBuilder().setHouse(HOUSE);
    room.entry(HouseDesk.command(made));
    var mark = Settlement.newBuilder().setId("rcv_to_0").setHouse(HOUSE).setSale("recovery");
    mark.setLot(HOUSE).setOutcome(LotStatus.VOID).setClosedAt(at("19:10:30"));

    room.entry(SettlementCommands.resending(true, List.of(mark.build(), mark.build())));

    assertThat(Histories.sendable(room)).map(room.machine.houses()::receiverOf).containsExactly("");
    assertThat(room.machine.houses().of(HOUSE).getEarlierHandOversList()).containsExactly(0L);
  }

  @Test
  void chargesLeaveAnAddressThatWasNeverUsedAndAResendFollowsThem() {
    Saleroom room = until("19:01:00");
    move(room, "mistyped", "19:01:00");
    room.runUntil(at("19:10:00"));
    move(room, "right", "19:10:00");
    assertThat(addressOf(room, "1")).isEqualTo("right");

    Histories.books(room);
    assertThat(resent(room, resend().setHouse(HOUSE).setSince(at("19:10:00"))))
        .containsExactly("1");
  }

  @Test
  void aRecoveryMayHaveLostThatAnAddressWasUsed() {
    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    room.runUntil(at("19:10:00"));
    room.entry(OwnerCommands.restored(1));
    move(room, "second", "19:10:00");
    assertThat(addressOf(room, "1")).isEqualTo("first");
  }

  @Test
  void aShardThatIsNewToAHouseKeepsARecoveredCloseWithTheAddressOfItsTime() {
    Settlement booked = close(until("19:06:00"), "1").toBuilder().setBookedByHouse(true).build();
    Saleroom room = until("19:01:00");
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(booked));
    room.now = at("19:30:00");
    move(room, "first", "19:02:00");
    move(room, "second", "19:10:00");
    assertThat(addressOf(room, "1")).isEqualTo("first");
    assertThat(resent(room, resend().setHouse(HOUSE).setSince(at("19:10:00")))).isEmpty();
  }

  @Test
  void aCloseBetweenAMoveAndItsCopyIsNotResentToTheNewSystem() {
    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    var made = HouseCommand.newBuilder();
    made.getHandedOverBuilder().setHouse(HOUSE).setRevision(at("19:01:00"));
    room.entry(HouseDesk.command(made));
    room.runUntil(at("19:10:00"));
    move(room, "second", "19:04:00");
    room.runUntil(at("19:21:00"));
    Histories.books(room);

    assertThat(addressOf(room, "1")).isEqualTo("first");
    assertThat(resent(room, resend().setHouse(HOUSE).setSince(at("19:04:00"))))
        .containsExactly("2");
  }

  @Test
  void aRecoveredCloseFromBeforeALostMoveStaysWithItsSystem() {
    assertThat(addressOf(afterALostMoveFrom("first", "19:10:00"), "1")).isEqualTo("first");
  }

  @Test
  void itWaitsForAnAdminIfThatSystemsAddressWasLostToo() {
    Saleroom room = afterALostMoveFrom("", "19:10:00");
    assertThat(addressOf(room, "1")).isEmpty();

    move(room, "second", "19:31:00");
    assertThat(addressOf(room, "1")).isEmpty();

    move(room, "first", "19:32:00", Replaced.newBuilder().setUrl(LostAddress.name(at("19:01:00"))));
    move(room, "second", "19:33:00");
    assertThat(addressOf(room, "1")).isEqualTo("first");
  }

  @Test
  void aRecoveredCloseFromBetweenALostMoveAndItsCopyStaysWithItsSystem() {
    assertThat(addressOf(afterALostMoveFrom("first", "19:04:00"), "1")).isEqualTo("first");
  }

  @Test
  void aCloseThatIsRecoveredAfterTheCopiesStaysWithAnAddressThatSeemedUnused() {
    Saleroom room = until("19:01:00");
    room.entry(OwnerCommands.restored(1));
    room.now = at("19:30:00");
    move(room, "first", "19:02:00");
    move(room, "second", "19:10:00");
    room.entry(OwnerCommands.booked(bookedUnder("19:02:00")));

    assertThat(addressOf(room, "1")).isEqualTo("first");
  }

  @Test
  void aPendingCloseThatALostMoveTookAlongStaysWithTheSystemThatBookedIt() {
    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    room.runUntil(at("19:06:00"));
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(bookedUnder("19:10:00")));
    room.now = at("19:30:00");
    move(room, "", "19:10:00");
    move(room, "second", "19:30:00");

    assertThat(addressOf(room, "1")).isEqualTo("second");
  }

  @Test
  void aUrlThatWasWronglyTakenForTheLostOneIsCorrectedByTheLostOnesName() {
    Saleroom room = until("19:01:00");
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(bookedUnder("19:02:00")));
    move(room, "", "19:02:00");
    move(room, "second", "19:30:00");
    move(room, "first", "19:31:00", Replaced.newBuilder().setUrl(LostAddress.name(at("19:02:00"))));
    move(room, "second", "19:32:00");

    assertThat(addressOf(room, "1")).isEqualTo("first");
  }

  @Test
  void noUrlIsTakenForALostOneThatIsSetAside() {
    Saleroom room = until("19:01:00");
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(bookedUnder("19:02:00")));
    move(room, "", "19:02:00");
    move(room, "another system", "19:30:00");
    var waiver = change("another system", "19:31:00");
    var lost = waiver.getSetAsideBuilder().setAccounts(change("", "19:02:00").getAccounts());
    lost.setGivenAt(at("19:02:00")).setLeftAt(at("19:30:00")).setUntil(at("19:30:00"));
    var copy = HouseCommand.Copy.newBuilder().addChanges(waiver);
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)));

    assertThat(addressOf(room, "1")).isEmpty();
  }

  @Test
  void aUrlThatWasTakenForALostOneBeforeFormat5GetsItsLotsOnlyOnAnAdminsWord() {
    Saleroom room = restoredInFormat4();
    move(room, "another", "19:30:00");
    room.entry(OwnerCommands.upgrade());
    var moves = List.of(change("", "19:02:00").build(), change("another", "19:30:00").build());
    room.entry(SettlementCommands.earlierMoves(HOUSE, moves));

    assertThat(addressOf(room, "1")).isEmpty();
    Settlement later = close(room, "1").toBuilder().setClosedAt(at("19:30:00")).build();
    assertThat(room.machine.houses().addressOf(later).getUrl()).isEqualTo("another");

    var lost = Replaced.newBuilder().setUrl(LostAddress.name(at("19:02:00")));
    move(room, "found", "19:40:00", lost);
    assertThat(addressOf(room, "1")).isEqualTo("found");
    assertThat(room.machine.houses().addressOf(later).getUrl()).isEqualTo("another");
  }

  /** If format 4 waived the house's marks, none will check this URL. */
  @Test
  void aUrlIsNotTakenForAnAddressThatStayedLostUntilFormat5() {
    Saleroom room = restoredInFormat4();
    room.entry(OwnerCommands.upgrade());
    room.entry(SettlementCommands.earlierMoves(HOUSE, List.of(change("", "19:02:00").build())));
    move(room, "another", "19:30:00");
    assertThat(resent(room, resend().setHouse(HOUSE))).isEmpty();
    assertThat(choices(room)).containsExactly("another");

    move(room, "found", "19:31:00");
    move(room, "another", "19:32:00");
    assertThat(adjustedIn(room, "found")).containsExactly("found");
  }

  /** Format 4 sent this lot's charge to the URL that came after its close. */
  @Test
  void aLotThatClosedAfterARecoveryInFormat4IsNotTakenForTheLostSystems() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1"));
    move(room, "", "19:02:00");
    Histories.sell(room, "1", "ann");
    room.runUntil(at("20:10:00"));
    move(room, "another", "20:10:00");
    assertThat(addressOf(room, "1")).isEqualTo("another");
    Histories.books(room);
    room.entry(OwnerCommands.upgrade());
    var moves = List.of(change("", "19:02:00").build(), change("another", "20:10:00").build());
    room.entry(SettlementCommands.earlierMoves(HOUSE, moves));

    assertThat(choices(room)).containsExactly(LostAddress.name(at("19:02:00")), "another");
    assertThat(adjustedIn(room, "another")).containsExactly("another");
  }

  private static Saleroom restoredInFormat4() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1").setEndsAt(at("19:05:00")));
    room.entry(OwnerCommands.restored(1));
    room.entry(
        OwnerCommands.booked(bookedUnder("19:02:00").toBuilder().clearAddressGivenAt().build()));
    room.now = at("19:30:00");
    move(room, "", "19:02:00");
    return room;
  }

  /** Format 4 logged that a charge was booked, but not where or when. */
  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void aLotFromBeforeAMoveInFormat4IsAdjustedWhereAnAdminSays(String system) {
    Saleroom room = afterAChargeFollowedAMove();
    assertThat(choices(room)).containsExactly("first", "second");
    assertThat(code(adjust(room, "unheard of"))).isEqualTo("accounts_unknown");
    var cancel = Adjust.newBuilder().setLot("1").setCancel(true);
    assertThat(code(room.send(room.staff().setAdjust(cancel)))).isEqualTo("accounts_unknown");
    assertThat(room.machine.unsettledLots()).isZero();

    assertThat(adjustedIn(room, system)).containsExactly(system);
    move(room, "third", "20:03:00");
    assertThat(code(adjust(room, "third"))).isEqualTo("lot_conflict");
    assertThat(adjustedIn(room, "")).containsExactly(system);
    room.entry(OwnerCommands.resend(resend().setHouse(HOUSE)));
    assertThat(pendingAddresses(room)).containsExactly(system, system, system);
  }

  @Test
  void aResendListsSuchALotAndSendsItOnlyOnTheOperatorsWord() throws Exception {
    Saleroom room = afterAChargeFollowedAMove();
    Result step =
        Result.parseFrom(room.entry(OwnerCommands.resend(resend().setHouse(HOUSE))).getFirst());
    assertThat(step.getLots().getDoubtfulList()).containsExactly("1");
    assertThat(room.machine.unsettledLots()).isZero();

    room.entry(OwnerCommands.resend(resend().setHouse(HOUSE).setIncludeDoubtful(true)));
    assertThat(pendingAddresses(room)).containsExactly("first");
    assertThat(code(adjust(room, "second"))).isEqualTo("lot_conflict");
  }

  @Test
  void aHouseThatHadOneAddressInFormat4IsNotAsked() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1").setEndsAt(at("19:05:00")));
    move(room, "first", "19:01:00");
    Histories.books(Histories.sell(room, "1", "ann"));
    room.entry(OwnerCommands.upgrade());
    HouseChange first = change("first", "19:01:00").build();
    room.entry(SettlementCommands.earlierMoves(HOUSE, List.of(first)));
    room.runUntil(at("20:10:00"));
    move(room, "second", "20:10:00");
    var house = room.machine.houses().of(HOUSE);
    HouseChange lost = change("", "19:02:00").build();
    assertThat(AccountsAddresses.hadOneAddress(house, List.of(lost))).isFalse();
    assertThat(AccountsAddresses.hadOneAddress(house, List.of(first, lost))).isFalse();
    assertThat(
            AccountsAddresses.hadOneAddress(
                house, List.of(first, change("second", "20:10:00").build())))
        .isTrue();

    room.entry(HouseDesk.command(HouseCommand.newBuilder().setHadOneAddress(HOUSE)));
    assertThat(adjustedIn(room, "")).containsExactly("first");
  }

  private static Result adjust(Saleroom room, String system) {
    var adjust = Adjust.newBuilder().setLot("1").setHammer(9000).setPremium(0).setTax(0);
    var buyer = BidderSpec.newBuilder().setBidder("cy");
    accepted(room.put(buyer));
    return room.send(room.staff().setAdjust(adjust.setBidder("cy").setChargedIn(system)));
  }

  private static List<String> choices(Saleroom room) {
    Result refused = adjust(room, "");
    assertThat(code(refused)).isEqualTo("accounts_unknown");
    return refused.getRefusal().getAccountsList();
  }

  /** Returns where the adjustment is delivered. */
  private static List<String> adjustedIn(Saleroom room, String system) {
    accepted(adjust(room, system));
    List<String> addresses = pendingAddresses(room);
    Histories.books(room);
    return addresses;
  }

  private static List<String> pendingAddresses(Saleroom room) {
    return room.machine.pendingSettlements(0, 10).stream()
        .map(it -> room.machine.houses().addressOf(it).getUrl())
        .toList();
  }

  private static Saleroom afterAChargeFollowedAMove() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1").setEndsAt(at("19:05:00")));
    move(room, "first", "19:01:00");
    Histories.sell(room, "1", "ann");
    move(room, "second", "20:00:30");
    room.runUntil(at("20:01:00"));
    assertThat(addressOf(room, "1")).isEqualTo("second");
    assertThat(Histories.books(room)).hasSize(1);

    room.entry(OwnerCommands.upgrade());
    var moves = List.of(change("first", "19:01:00").build(), change("second", "20:00:30").build());
    room.entry(SettlementCommands.earlierMoves(HOUSE, moves));
    room.runUntil(at("20:02:00"));
    return room;
  }

  @Test
  void aMoveFromBeforeFormat5KeepsSettledLotsWithTheFormerSystemAndPendingOnesWhereTheyAre() {
    Saleroom room = Saleroom.inFormat(4);
    room.open(terms(), lot("1").setEndsAt(at("19:05:00")), lot("2").setEndsAt(at("19:20:00")));
    move(room, "first", "19:01:00");
    room.runUntil(at("19:06:00"));
    Histories.books(room);
    room.runUntil(at("19:22:00"));
    move(room, "second", "19:22:00");

    room.entry(OwnerCommands.upgrade());
    var moves = List.of(change("first", "19:01:00").build(), change("second", "19:22:00").build());
    room.entry(SettlementCommands.earlierMoves(HOUSE, moves));

    assertThat(addressOf(room, "1")).isEqualTo("first");
    assertThat(addressOf(room, "2")).isEqualTo("second");
    move(room, "third", "19:23:00", Replaced.newBuilder().setUrl("first"));
    assertThat(addressOf(room, "1")).isEqualTo("third");
    assertThat(addressOf(room, "2")).isEqualTo("second");
  }

  @Test
  void inFormat5ALotThatWasAdjustedAfterSuchAMoveStaysWithTheSystemThatHasTheAdjustment() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1").setEndsAt(at("19:05:00")));
    move(room, "first", "19:01:00");
    Histories.books(Histories.sell(room, "1", "ann"));
    move(room, "second", "20:00:30");
    room.runUntil(at("20:01:00"));
    Histories.books(Histories.adjust(room, 90));
    room.runUntil(at("20:02:00"));
    room.entry(OwnerCommands.upgrade(5));
    var moves = List.of(change("first", "19:01:00").build(), change("second", "20:00:30").build());
    room.entry(SettlementCommands.earlierMoves(HOUSE, moves));
    room.entry(OwnerCommands.resend(resend().setHouse(HOUSE).setSince(at("20:00:30"))));
    Histories.adjust(room, 80);

    assertThat(room.machine.pendingSettlements(0, 10))
        .map(it -> room.machine.houses().addressOf(it).getUrl())
        .containsExactly("second", "second");
  }

  @Test
  void aRecoveredLotStaysWithItsLastAdjustmentThoughTheHouseHasReturnedToAnEarlierOnesSystem() {
    Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1").setEndsAt(at("19:05:00")));
    move(room, "first", "19:01:00");
    Histories.books(Histories.sell(room, "1", "ann"));
    var inFirst = Histories.books(Histories.adjust(room, 95)).getFirst().toBuilder();
    move(room, "second", "20:00:30");
    room.runUntil(at("20:01:00"));
    var inSecond = Histories.books(Histories.adjust(room, 90)).getFirst().toBuilder();
    room.runUntil(at("20:02:00"));
    room.entry(OwnerCommands.upgrade());
    var moves = List.of(change("first", "19:01:00").build(), change("second", "20:00:30").build());
    room.entry(SettlementCommands.earlierMoves(HOUSE, moves));
    move(room, "first", "20:02:00");

    room.entry(OwnerCommands.restored(1));
    inFirst.setBookedByHouse(true).setAddressGivenAt(at("20:02:00"));
    inSecond.setBookedByHouse(true).setAddressGivenAt(at("20:00:30"));
    // A later vouch may bring one export alone.
    for (Settlement.Builder each : List.of(inFirst, inSecond, inFirst)) {
      room.entry(OwnerCommands.booked(each.build()));
    }
    Histories.adjust(room, 80);

    assertThat(room.machine.pendingSettlements(0, 10))
        .map(it -> room.machine.houses().addressOf(it).getUrl())
        .containsExactly("second");
  }

  @ParameterizedTest
  @CsvSource({"19:01:00, 0", "19:03:00, 1"})
  void booksThatAHouseReturnedToStayLostUntilTheirFirstSpellIsResent(String since, int awaited) {
    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    room.entry(OwnerCommands.restored(1));
    move(room, "second", "19:02:00");
    move(room, "first", "19:03:00");
    var books = OwnerCommand.HouseReceiver.newBuilder().setHouse(HOUSE).setUrl("first").build();
    var position = BooksPosition.newBuilder().setRun(1).setBookings(1).build();
    room.entry(SettlementCommands.settled(books, List.of(), List.of(position), List.of()));

    var to = books.toBuilder().setSince(at(since)).build();
    room.entry(SettlementCommands.resendingTo(to, true), SettlementCommands.resendingTo(to, false));

    assertThat(room.machine.deliveryHolds().booksPositions(books)).hasSize(awaited);
  }

  @Test
  void theHandOversOfLostAndFormerAddressesAreKeptForTheClustersResend() {
    Saleroom room = until("19:01:00");
    var copy = HouseCommand.Copy.newBuilder();
    var lost = copy.addChangesBuilder().setHouse(HOUSE).setRevision(3);
    lost.addHandOvers(1).addHandOvers(2).getAccountsBuilder().setSince(at("19:01:00"));
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)));
    move(room, "first", "19:02:00");
    move(room, "second", "19:03:00");
    var made = HouseCommand.newBuilder();
    made.getHandedOverBuilder().setHouse(HOUSE).setRevision(at("19:02:00"));
    room.entry(HouseDesk.command(made));

    assertThat(room.machine.houses().of(HOUSE).getEarlierHandOversList())
        .containsExactly(1L, 2L, at("19:02:00"));
  }

  private static Settlement bookedUnder(String givenAt) {
    return close(until("19:06:00"), "1").toBuilder()
        .setBookedByHouse(true)
        .setAddressGivenAt(at(givenAt))
        .build();
  }

  private static Saleroom afterALostMoveFrom(String url, String movedAt) {
    Saleroom room = until("19:01:00");
    move(room, url, "19:01:00");
    room.entry(OwnerCommands.restored(1));
    room.entry(OwnerCommands.booked(bookedUnder("19:01:00")));
    room.now = at("19:30:00");
    move(room, "", movedAt);
    move(room, "second", "19:30:00");
    return room;
  }

  @Test
  void aRecoveredAdjustmentFromAfterAReplacementIsResent() {
    Saleroom lost = afterAReplacement();
    Settlement booked = Histories.books(Histories.adjust(lost, 90)).getFirst();
    Saleroom room = afterAReplacement();
    room.entry(OwnerCommands.booked(booked.toBuilder().setBookedByHouse(true).build()));

    assertThat(resent(room, resend().setHouse(HOUSE).setSince(at("20:00:00")))).hasSize(1);
  }

  @Test
  void aRecoveredAdjustmentShowsThatALostMoveTookItsLotAlong() {
    Saleroom lost = afterAReplacement();
    Settlement booked = Histories.books(Histories.adjust(lost, 90)).getFirst();

    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    Histories.books(Histories.sell(room, "1", "ann"));
    room.entry(OwnerCommands.restored(2));
    room.entry(
        OwnerCommands.booked(
            booked.toBuilder().setBookedByHouse(true).setAddressGivenAt(at("20:00:00")).build()));
    move(room, "", "20:00:00");
    move(room, "second", "20:10:00");

    room.entry(OwnerCommands.resend(resend().setHouse(HOUSE).setSince(at("20:00:00"))));
    Histories.adjust(room, 80);
    assertThat(room.machine.pendingSettlements(0, 10))
        .noneMatch(it -> it.getAdjusts().isEmpty())
        .map(it -> room.machine.houses().addressOf(it).getUrl())
        .containsExactly("second", "second");
  }

  private static Saleroom afterAReplacement() {
    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    Histories.books(Histories.sell(room, "1", "ann"));
    room.entry(OwnerCommands.restored(1));
    move(room, "second", "20:00:00", Replaced.newBuilder().setUrl("first"));
    return room;
  }

  @Test
  void aReplacementCanBeCorrected() {
    Saleroom room = until("19:01:00");
    move(room, "first", "19:01:00");
    room.runUntil(at("19:10:00"));
    room.entry(OwnerCommands.restored(1));
    var replaced = Replaced.newBuilder().setUrl("first");
    move(room, "mistyped", "19:07:00", replaced);
    move(room, "second", "19:08:00", replaced);
    move(room, "second", "19:09:00", replaced.addBooked(close(room, "1").getId()));

    assertThat(addressOf(room, "1")).isEqualTo("second");
    assertThat(room.machine.houses().isBookedElsewhere(close(room, "1"))).isTrue();
  }

  private static void move(Saleroom room, String url, String time) {
    move(room, url, time, Replaced.newBuilder());
  }

  private static void move(Saleroom room, String url, String time, Replaced.Builder replaced) {
    var copy = HouseCommand.Copy.newBuilder().addChanges(change(url, time).setReplaced(replaced));
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)));
  }

  private static HouseChange.Builder change(String url, String time) {
    var change = HouseChange.newBuilder().setHouse(HOUSE).setRevision(at(time)).setAt(at(time));
    change.getAccountsBuilder().setUrl(url).setSince(at("19:01:00")).setRevision(at(time));
    return change;
  }

  private static String addressOf(Saleroom room, String lot) {
    return room.machine.houses().addressOf(close(room, lot)).getUrl();
  }

  private static OwnerCommand.Resend.Builder resend() {
    return OwnerCommand.Resend.newBuilder().setSale(Saleroom.SALE);
  }

  private static List<String> resent(Saleroom room, OwnerCommand.Resend.Builder resend) {
    room.entry(OwnerCommands.resend(resend));
    return Histories.books(room).stream().map(Settlement::getLot).toList();
  }

  private static Saleroom until(String time) {
    Saleroom room =
        Saleroom.of(
            terms(), lot("1").setEndsAt(at("19:05:00")), lot("2").setEndsAt(at("19:20:00")));
    room.runUntil(at(time));
    return room;
  }

  private static void copy(Saleroom room) {
    var copy = HouseCommand.Copy.newBuilder();
    var change = copy.addChangesBuilder().setHouse(HOUSE).setRevision(1);
    change.getAccountsBuilder().setUrl("https://books.example/").setSince(at("19:10:00"));
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)));
  }

  private static Settlement close(Saleroom room, String lot) {
    return room.settlement(lot).getSettlement();
  }

  private static String receiverOf(Saleroom room, String lot) {
    return room.machine.houses().receiverOf(close(room, lot));
  }
}
