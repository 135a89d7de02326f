package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.auction.house.HouseDesk;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.house.HouseCommand;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class EditsDuringImportTest {
  private final Saleroom room =
      Saleroom.of(terms().setRegistration(SaleTerms.Admission.APPROVAL), lot("1"), lot("2"));

  /** Does something once the list's first row has been checked. */
  private Result importAround(Command.Builder list, Runnable meanwhile) {
    List<ByteString> steps = ImportSteps.of(list.build(), 1);
    room.entry(steps.get(0), steps.get(1));
    meanwhile.run();
    room.entry(steps.get(2));
    return parse(room.entry(steps.get(3)).getFirst());
  }

  private static BidderSpec.Builder limit(String bidder, long limit) {
    return BidderSpec.newBuilder().setBidder(bidder).setLimit(limit);
  }

  private Command.Builder limits() {
    return room.staff()
        .setPutBidders(PutBidders.newBuilder().addBidders(limit("a", 9)).addBidders(limit("b", 9)));
  }

  @Test
  void anEditToALotWhoseRowWasUnchangedRefusesTheList() {
    Result result =
        importAround(
            room.staff().setPutLots(list(lot("1"), lot("3"))),
            () -> accepted(room.send(room.staff().setPutLot(lot("1").setOpening(5)))));
    assertThat(code(result)).isEqualTo("edited_meanwhile");
  }

  @Test
  void anEditToAListedBidderRefusesTheList() {
    assertThat(code(importAround(limits(), () -> accepted(room.put(limit("a", 1))))))
        .isEqualTo("edited_meanwhile");
  }

  @Test
  void anErasureReachesARowThatHasYetToBeChecked() {
    var list = PutBidders.newBuilder().addBidders(limit("a", 9).setName("Ann"));
    list.addBidders(limit("b", 9).setName("Ben").setEmail("ben@example.com"));
    var copy = HouseCommand.Copy.newBuilder();
    var erasure = copy.addChangesBuilder().setHouse(Saleroom.ADMIN.getHouse()).setRevision(1);
    erasure.getBidderBuilder().setBidder("b").setErases(true);
    ByteString copied = HouseDesk.command(HouseCommand.newBuilder().setCopy(copy));
    ByteString erased = HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1000));

    accepted(importAround(room.staff().setPutBidders(list), () -> room.entry(copied, erased)));
    room.runUntil(room.now + 1000);

    assertThat(room.ask(query(Query.Kind.REGISTRATIONS)).toString())
        .contains("Ann", "bidder: \"b\"")
        .doesNotContain("Ben", "ben@");
  }

  @Test
  void anEditToSomeoneElseDoesNot() {
    accepted(importAround(limits(), () -> accepted(room.put(limit("c", 1)))));
  }

  @Test
  void theCountsFollowABidderWhoRegistersMeanwhile() {
    Command.Builder register = room.bidder("a").setRegister(Register.getDefaultInstance());
    assertThat(importAround(limits(), () -> accepted(room.send(register))).getImported())
        .isEqualTo(Imported.newBuilder().setCreated(1).setUpdated(1).setApproved(1).build());
  }

  @Test
  void aPauseDoesNotWaitForTheRowsToMove() {
    accepted(importAround(room.staff().setPutLots(list(lot("3"), lot("4"))), () -> {}));
    assertThat(accepted(room.pause()).getSale().getLots()).isEqualTo(4);
    assertThat(code(room.max("A", "4", 100))).isEqualTo("paused");
    room.runUntil(at("19:05:00"));
    accepted(room.resume());
    assertThat(room.end("3")).isEqualTo(room.end("4")).isEqualTo(at("20:05:00"));
  }

  private void commitAChangeToLot1() {
    var vase = lot("1").setReserve(Saleroom.pounds(500));
    accepted(importAround(room.staff().setPutLots(list(lot("3"), vase)), () -> {}));
  }

  @Test
  void aLotCanBeWithdrawnBeforeItsRowHasMoved() {
    commitAChangeToLot1();
    for (String lot : List.of("1", "3")) {
      var withdraw = room.staff();
      withdraw.getWithdrawBuilder().setLot(lot);
      accepted(room.send(withdraw));
    }
    room.runUntil(room.now + 1000);
    assertThat(room.machine.openLots()).isOne();
    assertThat(room.history("3"))
        .extracting(Event::getType)
        .containsExactly(Event.Type.LOT_CREATED, Event.Type.CLOSED);
  }

  @Test
  void aRowThatMovesLaterUndoesNoCorrection() {
    commitAChangeToLot1();
    accepted(room.put(limit("1", 1_000_000)));
    accepted(room.max("1", "1", 400));
    var maximum = room.staff();
    maximum.getLowerMaximumBuilder().setLot("1").setAmount(Saleroom.pounds(300));
    accepted(room.send(maximum));
    var reserve = room.staff();
    reserve.getLowerReserveBuilder().setLot("1").setReserve(Saleroom.pounds(300));
    accepted(room.send(reserve));
    room.runUntil(at("20:01:00"));
    assertThat(room.settlement("1").getAmounts().getHammer()).isEqualTo(Saleroom.pounds(300));
  }

  @Test
  void biddersDoNotWaitForAListOfLots() {
    commitAChangeToLot1();
    accepted(room.send(room.bidder("3").setRegister(Register.getDefaultInstance())));
    assertThat(room.ask(query(Query.Kind.REGISTRATIONS)).getRegistrations().getRegistrationsList())
        .hasSize(1);
  }

  @Test
  void lotsDoNotWaitForAListOfBiddersButObeyIt() {
    accepted(room.send(room.staff().setPutLot(lot("1").setReserve(Saleroom.pounds(500)))));
    accepted(room.put(limit("b", 1_000_000)));
    accepted(room.max("b", "1", 400));
    accepted(importAround(limits(), () -> {}));
    assertThat(room.ask(query(Query.Kind.LOTS)).getLots().getLotsList()).hasSize(2);
    var reserve = room.staff();
    reserve.getLowerReserveBuilder().setLot("1").setReserve(Saleroom.pounds(300));
    assertThat(accepted(room.send(reserve)).getLot().getView().getPrice())
        .isEqualTo(Saleroom.pounds(100));
  }

  /** Expected to fail, for this bug is open: it should be answered as the rows move. */
  @Test
  @Tag("known-limit")
  void listsStillWaitForTheRowsToMove() {
    accepted(importAround(room.staff().setPutLots(list(lot("3"), lot("4"))), () -> {}));
    Result answer = room.ask(query(Query.Kind.LOTS));
    assertThatThrownBy(() -> assertThat(code(answer)).isNotEqualTo("importing"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aResumeDoesNotWaitAndMovesTheLotsThatHaveYetToBeInstalled() {
    accepted(importAround(room.staff().setPutLots(list(lot("3"), lot("4"))), () -> {}));
    long end = room.end("4");
    accepted(room.pause());
    room.now += 700;

    accepted(room.resume());

    assertThat(code(room.ask(query(Query.Kind.LOTS)))).isEqualTo("importing");
    assertThat(room.end("4")).isEqualTo(end + 700);
    room.runUntil(end + 699);
    assertThat(room.machine.openLots()).isEqualTo(4);
    room.runUntil(end + 701);
    assertThat(room.machine.openLots()).isZero();
  }

  @Test
  void aLotThatABidHasExtendedDoesNotRefuseTheList() {
    accepted(room.put(limit("A", 1_000_000)));
    room.runUntil(at("19:59:58"));
    var later = lot("3").setEndsAt(at("21:00:00"));
    accepted(
        importAround(
            room.staff().setPutLots(list(lot("1").setTitle("Urn"), later)).setSameGoods(true),
            () -> {
              accepted(room.max("A", "1", 100));
              room.runUntil(at("20:00:01"));
            }));
  }

  @Test
  void whatWasReadByOtherTermsIsRefused() {
    long read = room.ask(query(Query.Kind.SUMMARY)).getSummary().getSale().getRevision();
    accepted(room.send(room.staff().setPutSale(terms().setTitle("Renamed"))));
    accepted(room.send(room.staff().setReadAt(read).setPutLot(lot("3"))));
    Runnable rezone =
        () -> accepted(room.send(room.staff().setPutSale(terms().setTimeZone("Asia/Tokyo"))));
    assertThat(code(importAround(limits(), rezone))).isEqualTo("sale_changed");
    assertThat(code(room.send(room.staff().setReadAt(read).setPutLot(lot("4")))))
        .isEqualTo("sale_changed");
  }

  @Test
  void theFirstListAfterFormatOneDoesNotUndoAnEditedName() {
    Saleroom old = Saleroom.withFirstRules();
    old.open(terms(), lot("1"));
    accepted(old.put(BidderSpec.newBuilder().setBidder("a").setName("Ann Smith").setEmail("s@x")));
    old.upgrade();
    var row = BidderSpec.newBuilder().setBidder("a");
    assertThat(
            importFile(old, row.setName("Ann Lee").setEmail("l@x")).getRefusal().getProblemsList())
        .map(problem -> problem.getField())
        .containsExactly("name", "email");
    accepted(importFile(old, row.setName("Ann Smith").clearEmail()));
    assertThat(importFile(old, row.setName("Ann Jones")).getImported().getUpdated()).isOne();
  }

  private static Result importFile(Saleroom room, BidderSpec.Builder row) {
    var file =
        room.staff().setPutBidders(PutBidders.newBuilder().addBidders(row).setFromFile(true));
    var answers = room.entry(ImportSteps.of(file.build()).toArray(ByteString[]::new));
    room.closeDue();
    return parse(answers.getLast());
  }
}
