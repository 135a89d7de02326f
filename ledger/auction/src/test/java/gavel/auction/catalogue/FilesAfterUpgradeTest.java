package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.auction.Saleroom;
import gavel.auction.house.HouseDesk;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.house.HouseCommand;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Files that format 4 took are imported again in format 5. */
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
    return accepted(room.send(list)).getPlaced().getAccepted();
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

  /** Pins a limit: only a row's own stored code is compared with and without its apostrophe. */
  @Test
  @Tag("known-limit")
  void aSellerWhoseCodeKeptItsApostropheMayBidOnANewLot() {
    accepted(bidders(ada("ada").setConsignor("'100")));
    room.upgrade();
    accepted(lots(lot("2").setConsignor("100")));
    String answer = code(room.max("ada", "2", 200));
    assertThat(answer).isIn("", "own_lot");
    assertThatThrownBy(() -> assertThat(answer).isEqualTo("own_lot"))
        .isInstanceOf(AssertionError.class);
  }

  /** Pins a limit: a file of bids does not look for an id with its apostrophe. */
  @Test
  @Tag("known-limit")
  void aFileOfBidsMissesALotThatKeptItsApostrophe() {
    accepted(lots(lot("'100")));
    accepted(bidders(ada("ada")));
    room.upgrade();
    var list = room.staff();
    var bid = list.getClientBidsBuilder().addBidsBuilder().setLot("100").setBidder("ada");
    bid.setKind(BidKind.MAX).setAmount(pounds(200));
    Result answer = room.send(list);
    assertThatThrownBy(() -> accepted(answer)).hasMessageContaining("is not in the sale");
  }

  /** Pins a limit: a history that is too long to read counts as one that holds a lowering. */
  @Test
  @Tag("known-limit")
  void aBusyLotRefusesARowThoughNothingWasCorrected() {
    room.upgrade();
    accepted(room.send(room.staff().setPutLot(lot("1").setTitle("Urn"))));
    accepted(room.max("ada", "1", 200));
    for (int rival = 0; rival < 500; rival++) {
      room.exact("rival" + rival, "1", 100);
    }
    long placed = bids(1000);
    assertThatThrownBy(() -> assertThat(placed).isOne()).isInstanceOf(AssertionError.class);
  }

  /** Pins a limit: a program's list that goes in steps is taken for a file of format 4. */
  @Test
  @Tag("known-limit")
  void aFileApprovesABidderWhomALongListMadePending() {
    room.upgrade();
    accepted(room.put(ada("ada").setStatus(RegistrationStatus.APPROVED)));
    var list = PutBidders.newBuilder().addBidders(ada("ada").setStatus(RegistrationStatus.PENDING));
    for (int other = 0; other < 300; other++) {
      list.addBidders(ada("other" + other));
    }
    accepted(inSteps(room.staff().setPutBidders(list)));
    Result answer = bidders(ada("ada").setStatus(RegistrationStatus.APPROVED));
    assertThatThrownBy(() -> assertThat(answer.hasRefusal()).isTrue())
        .isInstanceOf(AssertionError.class);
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

  /** Pins a limit: format 4 kept no base for it, so the blank looks as if it was never filled. */
  @Test
  @Tag("known-limit")
  void aFieldThatWasClearedBeforeTheUpgradeIsFilledAgain() {
    accepted(lots(lot("2").setCondition("Mint")));
    accepted(room.send(room.staff().setPutLot(lot("2"))));
    room.upgrade();
    long updated = lots(lot("2").setCondition("Mint")).getImported().getUpdated();
    assertThatThrownBy(() -> assertThat(updated).isZero()).isInstanceOf(AssertionError.class);
  }

  /** Pins a limit: rows that were checked before the step keep the turns of format 4. */
  @Test
  @Tag("known-limit")
  void aFileUnderWayAtTheUpgradeIsLaidOutByBothRules() {
    var file =
        CatalogueFile.newBuilder()
            .setHasClosingGroups(true)
            .setFirstClose(room.end("1") + Saleroom.MINUTE)
            .setGapMs(Saleroom.MINUTE);
    var list = Saleroom.list().setFile(file);
    for (int i = 2; i < 2_000; i++) {
      list.addLots(lot("" + i).clearEndsAt().setClosingGroup("pair " + i / 2));
    }
    var steps = ImportSteps.of(room.staff().setPutLots(list).build());
    steps.subList(0, 2).forEach(room::entry);
    room.upgrade();
    steps.subList(2, steps.size()).forEach(room::entry);
    room.runUntil(room.now + 10_000);
    assertThat(room.end("1998")).isPositive().isEqualTo(room.end("1999"));
    long apart = room.end("3") - room.end("2");
    assertThatThrownBy(() -> assertThat(apart).isZero()).isInstanceOf(AssertionError.class);
  }

  /** Pins a limit: format 4 left no mark of an erasure. */
  @Test
  @Tag("known-limit")
  void aNameThatWasErasedBeforeTheUpgradeIsRestored() {
    accepted(bidders(ada("ada")));
    var copy = HouseCommand.Copy.newBuilder();
    var erasure = copy.addChangesBuilder().setHouse(Saleroom.ADMIN.getHouse()).setRevision(1);
    erasure.getBidderBuilder().setBidder("ada").setErases(true);
    room.entry(
        HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)),
        HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1000)));
    room.upgrade();
    long updated = bidders(ada("ada")).getImported().getUpdated();
    assertThatThrownBy(() -> assertThat(updated).isZero()).isInstanceOf(AssertionError.class);
  }
}
