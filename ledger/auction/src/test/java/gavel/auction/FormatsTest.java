package gavel.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.ImportStep;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import org.junit.jupiter.api.Test;

class FormatsTest {
  @Test
  void aPlainBidFitsTheFirstFormat() {
    assertThat(needed(Command.newBuilder().setBid(Bid.newBuilder().setLot("1").setAmount(5))))
        .isEqualTo(1);
  }

  @Test
  void aBidsTotalDoesNotMakeItWaitForAnUpgrade() {
    assertThat(
            needed(
                Command.newBuilder()
                    .setBid(Bid.getDefaultInstance())
                    .setMaxTotal(5)
                    .setMadeAt(5)
                    .setMadeAgo(5)))
        .isOne();
  }

  @Test
  void aNewerFieldCountsAtAnyDepth() {
    var file = PutLots.newBuilder().setFile(CatalogueFile.getDefaultInstance());
    var seller = PutBidders.newBuilder().addBidders(BidderSpec.newBuilder().setConsignor(""));
    assertThat(needed(Command.newBuilder().setImportStep(ImportStep.newBuilder().setLots(file))))
        .isEqualTo(2);
    assertThat(needed(Command.newBuilder().setPutBidders(seller))).isEqualTo(2);
    assertThat(needed(Command.newBuilder().setUseLink("phone"))).isEqualTo(2);
    assertThat(needed(Command.newBuilder().setBid(Bid.newBuilder().setAbandon(true)))).isEqualTo(2);
  }

  @Test
  void newerFieldsThatAnOlderOwnerLoggedAreSkippedAsItSkippedThem() {
    Saleroom room = Saleroom.withFirstRules();
    room.entry(AuctionMachine.upgrade(2));
    room.open(Saleroom.terms());
    var create = room.staff().setPutSale(Saleroom.terms().setTitle("Renamed")).setBasedOn(0);
    assertThat(room.send(create).getSale().getTerms().getTitle()).isEqualTo("Renamed");

    room.put(BidderSpec.newBuilder().setBidder("ann").setName("Ann"));
    var cleared = BidderSpec.newBuilder().setBidder("ann").setClearName(true);
    assertThat(room.put(cleared).getRegistration().getName()).isEqualTo("Ann");
  }

  /** Expected to fail: an older member would apply the edit, so every member must. */
  @Test
  void crossingEditsAreStillNotRefusedUntilTheUpgradeIsComplete() {
    Saleroom room = Saleroom.withFirstRules();
    room.entry(AuctionMachine.upgrade(2));
    room.open(Saleroom.terms());
    String before = secondOfTwoCrossingEdits(room);
    assertThatThrownBy(() -> assertThat(before).isEqualTo("edited_meanwhile"))
        .isInstanceOf(AssertionError.class);
    assertThat(before).isEmpty();
    assertThat(secondOfTwoCrossingEdits(room.upgrade())).isEqualTo("edited_meanwhile");
  }

  /** Its refusal's code, if any. */
  private static String secondOfTwoCrossingEdits(Saleroom room) {
    long seen = room.ask(Saleroom.query(Query.Kind.SUMMARY)).getSummary().getSale().getRevision();
    room.send(room.staff().setPutSale(Saleroom.terms().setTitle("First")).setBasedOn(seen));
    var second = room.staff().setPutSale(Saleroom.terms().setTitle("Second")).setBasedOn(seen);
    return room.send(second).getRefusal().getCode();
  }

  @Test
  void skippedFieldsKeepTheirBytesForDigests() {
    var list = PutBidders.newBuilder().addBidders(BidderSpec.newBuilder().setClearEmail(true));
    Command sent = Command.newBuilder().setPutBidders(list).setBasedOn(7).build();
    Command read = Formats.beforeThird(sent, 2);
    assertThat(read.hasBasedOn() || read.getPutBidders().getBidders(0).getClearEmail()).isFalse();
    assertThat(read.toByteString()).isEqualTo(sent.toByteString());
  }

  @Test
  void onlyAnUpgradeIsAStep() {
    assertThat(Formats.stepOf(AuctionMachine.upgrade())).isEqualTo(AuctionMachine.FORMAT);
    assertThat(Formats.stepOf(AuctionMachine.takeOver(true))).isZero();
  }

  private static int needed(Command.Builder command) {
    return Formats.neededBy(command.build().toByteString());
  }
}
