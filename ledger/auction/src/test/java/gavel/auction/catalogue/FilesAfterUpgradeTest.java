package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.Moves;
import gavel.auction.state.Wait;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.house.HouseCommand;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that an older format took are imported again. */
class FilesAfterUpgradeTest {
  private final Saleroom room = Saleroom.inFormat(4).open(terms(), lot("1"));

  private Result inSteps(Command.Builder command) {
    var answers =
        ImportSteps.of(command.build()).stream()
            .map(step -> parse(room.entry(step).getFirst()))
            .toList();
    room.runUntil(room.now + 1_000);
    return answers.getLast();
  }

  private Result lots(CatalogueFile.Builder file, LotSpec.Builder... lots) {
    return inSteps(room.staff().setPutLots(Saleroom.list(lots).setFile(file)));
  }

  private Result lots(LotSpec.Builder... lots) {
    return lots(CatalogueFile.newBuilder(), lots);
  }

  private Result bidders(BidderSpec.Builder row) {
    return inSteps(
        room.staff().setPutBidders(PutBidders.newBuilder().setFromFile(true).addBidders(row)));
  }

  private static BidderSpec.Builder ada(String id) {
    return BidderSpec.newBuilder().setBidder(id).setName("Ada");
  }

  /** Returns how many of a list of ada's bids were accepted. */
  private long bids(long... amounts) {
    var list = room.staff();
    for (long amount : amounts) {
      list.getClientBidsBuilder()
          .addBidsBuilder()
          .setLot("1")
          .setBidder("ada")
          .setKind(BidKind.MAX)
          .setAmount(pounds(amount));
    }
    Result answer = room.send(list);
    for (int tries = 0; tries < 3 && answer.equals(Wait.IMPORT.result()); tries++) {
      answer = room.send(list);
    }
    return accepted(answer).getPlaced().getAccepted();
  }

  @Test
  void aCancelledBuyerStaysOffTheReoffer() {
    accepted(bidders(ada("ada")));
    assertThat(bids(1000, 2000)).isEqualTo(2);
    room.upgrade();
    room.runUntil(room.end("1") + Saleroom.MINUTE);
    var cancel = room.staff();
    cancel.getAdjustBuilder().setLot("1").setCancel(true);
    accepted(room.send(cancel));
    var reoffer = room.staff();
    reoffer
        .getReofferBuilder()
        .setLot("1")
        .setCarryBids(true)
        .setEndsAt(room.now + 60 * Saleroom.MINUTE);
    accepted(room.send(reoffer));
    assertThat(bids(1000, 2000)).isZero();
  }

  @Test
  void aMaximumThatFormat4LoweredStays() {
    accepted(bidders(ada("ada")));
    assertThat(bids(2000)).isOne();
    var lower = room.staff();
    lower.getLowerMaximumBuilder().setLot("1").setAmount(pounds(200));
    accepted(room.send(lower));
    room.upgrade();
    assertThat(bids(2000, 200, 2000)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutFromFormat4OutlastsTheClientsNextBidOnline(boolean upgradedFirst) {
    accepted(bidders(ada("ada")));
    assertThat(bids(2000)).isOne();
    accepted(room.put(ada("ada").setStatus(RegistrationStatus.DECLINED)));
    accepted(room.max("ben", "1", 1000));
    accepted(room.put(ada("ada").setStatus(RegistrationStatus.APPROVED)));
    if (upgradedFirst) {
      room.upgrade();
    }
    accepted(room.max("ada", "1", 900));
    room.upgrade();
    assertThat(bids(2000)).isZero();
    assertThat(bids(1500, 2000)).isOne();
  }

  @Test
  void aMaximumThatNobodyLoweredCanBeRaised() {
    accepted(bidders(ada("ada")));
    assertThat(bids(1000)).isOne();
    room.upgrade();
    assertThat(bids(1000, 2000)).isOne();
  }

  @Test
  void idsAndCodesThatKeptTheirApostropheAreTheSame() {
    accepted(lots(lot("'100").setTitle("Rug").setConsignor("'7")));
    accepted(bidders(ada("'100").setConsignor("'7")));
    room.upgrade();
    assertThat(lots(lot("100").setTitle("Rug").setConsignor("7")).getImported().getUnchanged())
        .isOne();
    assertThat(bidders(ada("100").setConsignor("7")).getImported().getUnchanged()).isOne();
    assertThat(code(lots(lot("100").setTitle("Mat")))).isEqualTo("invalid");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "ada,'100,100",
        "ada,100,'100",
        "ada,'v7,V7",
        "'100,,100",
        "100,,'100",
        "042,,42",
        "+44,,44",
        "ada,+44,44"
      })
  void aSellerIsKnownWithOrWithoutAnApostropheOrZeros(
      String id, @Nullable String code, String consignor) {
    accepted(lots(lot("2").setConsignor(consignor)));
    accepted(bidders(code == null ? ada(id) : ada(id).setConsignor(code)));
    room.upgrade();
    assertThat(code(room.max(id, "2", 200))).isEqualTo("own_lot");
  }

  @Test
  void aBidThatWasAcceptedStandsThoughItsBidderMayBeTheSeller() {
    accepted(lots(lot("2").setConsignor("42")));
    accepted(room.max("042", "2", 500));
    room.upgrade();
    accepted(room.max("ben", "2", 200));
    room.runUntil(room.end("2") + Saleroom.MINUTE);
    assertThat(room.settlement("2").getBuyer()).isEqualTo("042");
  }

  @Test
  void oneWhoMayBeTheSellerCannotBuyInAnAfterSale() {
    accepted(lots(lot("2").setConsignor("42")));
    accepted(room.put(ada("042")));
    room.upgrade();
    room.runUntil(room.end("2") + Saleroom.MINUTE);
    var sell = room.staff();
    sell.getAdjustBuilder().setLot("2").setBidder("042").setHammer(pounds(90));
    assertThat(code(room.send(sell))).isEqualTo("own_lot");
  }

  @Test
  void aBidderIsNotTheSellerIfAnotherHasThatVeryId() {
    accepted(lots(lot("2").setConsignor("42")));
    accepted(room.put(ada("42")));
    room.upgrade();
    accepted(room.max("042", "2", 200));
  }

  @Test
  void aFileOfBidsFindsALotAndAClientThatKeptTheirApostrophes() {
    accepted(lots(lot("'100")));
    accepted(bidders(ada("'7")));
    room.upgrade();
    var list = room.staff();
    var bid = list.getClientBidsBuilder().addBidsBuilder().setLot("100").setBidder("7");
    bid.setKind(BidKind.MAX).setAmount(pounds(200));
    accepted(room.send(list));
    assertThat(room.view("'100").getLeader()).isEqualTo("'7");
  }

  @Test
  void aBusyLotTakesARaiseIfNothingWasCorrected() {
    accepted(room.send(room.staff().setPutLot(lot("1").setTitle("Urn"))));
    accepted(room.max("ada", "1", 200));
    for (int rival = 0; rival < 500; rival++) {
      room.exact("rival" + rival, "1", 100);
    }
    room.upgrade();
    assertThat(bids(1000)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRaiseIsJudgedByAllOfAVeryLongHistory(boolean lowered) {
    var anyAmount = SaleTerms.Increment.newBuilder().setStep(1);
    accepted(room.send(room.staff().setPutSale(terms().addIncrements(anyAmount))));
    accepted(room.send(room.staff().setPutLot(lot("1").setTitle("Urn"))));
    accepted(room.max("ada", "1", lowered ? 90_000 : 100));
    if (lowered) {
      var lower = room.staff();
      lower.getLowerMaximumBuilder().setLot("1").setAmount(pounds(100));
      accepted(room.send(lower));
    }
    for (int bid = 1; bid <= Moves.MAX_READ; bid++) {
      accepted(room.exact("rival" + bid % 50, "1", 100 + bid));
    }
    room.upgrade();
    assertThat(bids(90_000)).isEqualTo(lowered ? 0 : 1);
  }

  private void longList(BidderSpec.Builder first) {
    var list = PutBidders.newBuilder().addBidders(first);
    for (int other = 0; other < 300; other++) {
      list.addBidders(ada("other" + other));
    }
    accepted(inSteps(room.staff().setPutBidders(list)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileDoesNotApproveABidderWhomALongListMadePending(boolean upgradedFirst) {
    if (upgradedFirst) {
      room.upgrade();
    }
    accepted(room.put(ada("ada").setStatus(RegistrationStatus.APPROVED)));
    longList(ada("ada").setStatus(RegistrationStatus.PENDING));
    room.upgrade();
    assertThat(code(bidders(ada("ada").setStatus(RegistrationStatus.APPROVED))))
        .isEqualTo("bidder_exists");
  }

  @Test
  void norDoesItTakeAPaddleThatALongListGave() {
    accepted(bidders(ada("ada")));
    room.upgrade();
    longList(ada("ada").setPaddle(707));
    assertThat(code(bidders(ada("ada").setPaddle(808)))).isEqualTo("bidder_exists");
  }

  @Test
  void aListMayAddPaddlesAndStatuses() {
    accepted(bidders(ada("ben")));
    accepted(bidders(ada("ada")));
    accepted(bidders(ada("ada").setEmail("ada@example.com")));
    room.upgrade();
    var row = ada("ada").setPaddle(707).setStatus(RegistrationStatus.PENDING);
    assertThat(accepted(bidders(row)).getImported().getUpdated()).isOne();
  }

  @Test
  void aPublishedGroupKeepsTheTurnsThatFormat4GaveIt() {
    var file =
        CatalogueFile.newBuilder()
            .setHasClosingGroups(true)
            .setFirstClose(room.end("1") + Saleroom.MINUTE)
            .setGapMs(Saleroom.MINUTE);
    LotSpec.Builder[] pair = {
      lot("2").clearEndsAt().setClosingGroup("A"), lot("3").clearEndsAt().setClosingGroup("A")
    };
    accepted(lots(file, pair));
    room.upgrade();
    assertThat(accepted(lots(file, pair)).getImported().getUnchanged()).isEqualTo(2);
  }

  @Test
  void aFieldThatIsClearedAfterTheUpgradeStaysClear() {
    accepted(lots(lot("2").setCondition("Mint")));
    room.upgrade();
    accepted(room.send(room.staff().setPutLot(lot("2"))));
    assertThat(lots(lot("2").setCondition("Mint")).getImported().getKeptEdits()).isOne();
  }

  @Test
  void aFieldThatWasClearedBeforeTheUpgradeIsInDoubtAndOneNeverFilledIsNot() {
    room.entry(OwnerCommands.command(OwnerCommand.newBuilder().setLevel(FormatFeatures.LEVEL)));
    accepted(lots(lot("2").setCondition("Mint").setConsignor("V7")));
    accepted(room.send(room.staff().setPutLot(lot("2"))));
    room.upgrade();
    var row = lot("2").setCondition("Mint").setConsignor("V7").setDescription("Blue");
    assertThat(lots(row).getRefusal().getProblemsList())
        .extracting(Refusal.Problem::getField)
        .containsExactlyInAnyOrder("condition", "consignor");
    var keep = CatalogueFile.newBuilder().setOnEdits(OnEdits.KEEP_EDITS);
    assertThat(lots(keep, row).getImported().getKeptEdits()).isEqualTo(2);
    assertThat(lots(row).getImported().getUnchanged()).isOne();
  }

  @Test
  void aFileUnderWayAtTheUpgradeIsCheckedAgainFromItsStart() {
    var file =
        CatalogueFile.newBuilder()
            .setHasClosingGroups(true)
            .setFirstClose(room.end("1") + Saleroom.MINUTE)
            .setGapMs(Saleroom.MINUTE);
    var list = Saleroom.list().setFile(file);
    for (int i = 2; i < 2_000; i++) {
      list.addLots(lot("" + i).clearEndsAt().setClosingGroup("pair " + i / 2));
    }
    var command = room.staff().setPutLots(list);
    ImportSteps.of(command.build()).subList(0, 2).forEach(room::entry);
    room.upgrade();
    Result next = parse(room.entry(ImportSteps.of(command.build()).get(2)).getFirst());
    assertThat(next.hasProgress()).isTrue();
    assertThat(next.getProgress().getNext()).isZero();
    room.closeDue();
    accepted(inSteps(command));
    assertThat(room.end("1998")).isPositive().isEqualTo(room.end("1999"));
    assertThat(room.end("3")).isEqualTo(room.end("2"));
  }

  @Test
  void aNameThatMayHaveBeenErasedBeforeTheUpgradeIsInDoubt() {
    accepted(bidders(ada("ada")));
    var copy = HouseCommand.Copy.newBuilder();
    var erasure = copy.addChangesBuilder().setHouse(Saleroom.ADMIN.getHouse()).setRevision(1);
    erasure.getBidderBuilder().setBidder("ada").setErases(true);
    room.entry(
        HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)),
        HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1000)));
    room.upgrade();
    assertThat(bidders(ada("ada")).getRefusal().getDetail()).contains("may have been erased");
    var keep = PutBidders.newBuilder().setFromFile(true).setOnEdits(OnEdits.KEEP_EDITS);
    accepted(inSteps(room.staff().setPutBidders(keep.addBidders(ada("ada")))));
    assertThat(bidders(ada("ada")).getImported().getKeptEdits()).isOne();
  }

  private LotSpec entry(String lot) {
    return room.ask(Saleroom.query(Query.Kind.LOT).setLot(lot)).getLot().getSpec();
  }

  /** In format 6, a file gives lot 2 its entry, and staff then save another. */
  private void editInFormat6(
      CatalogueFile.Builder file, LotSpec.Builder row, LotSpec.Builder edit) {
    room.entry(OwnerCommands.upgrade(6));
    accepted(lots(file, row));
    accepted(room.send(room.staff().setPutLots(Saleroom.list(edit))));
    room.upgrade();
  }

  private static LotSpec.Builder portrait(String medium) {
    return lot("2").addAttributes("Artist: Gwen John").addAttributes("Medium: " + medium);
  }

  @ParameterizedTest
  @CsvSource({"Oil, false", "Print, true"})
  void anAttributeThatWasRemovedInFormat6StaysAway(String medium, boolean inDoubt) {
    var file = CatalogueFile.newBuilder().addAttributeNames("Artist").addAttributeNames("Medium");
    editInFormat6(file, portrait("Oil"), lot("2").addAttributes("Medium: Oil"));
    assertThat(lots(file, portrait(medium)).hasRefusal()).isEqualTo(inDoubt);
    assertThat(entry("2").getAttributesList()).containsExactly("Medium: Oil");
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSE_FILE", "REPLACE_EDITS"})
  void aDashThatIsNowReadAsBlankIsStillAnOldCell(OnEdits told) {
    var file = CatalogueFile.newBuilder().setHasNotices(true);
    editInFormat6(file, lot("2").setNotice("-"), lot("2").setNotice("A copy"));
    accepted(lots(file.setOnEdits(told), lot("2")));
    assertThat(entry("2").getNotice()).isEqualTo("A copy");
  }
}
