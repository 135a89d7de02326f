package gavel.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.state.FormatFeatures;
import gavel.ports.Release;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.ShardRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FormatsTest {
  @Test
  void aBidNeverWaitsForAnUpgradeAndLosesItsNewFieldsUntilThen() throws Exception {
    var plain = Command.newBuilder().setBid(Bid.newBuilder().setLot("1")).setMaxTotal(5).build();
    Command sent = plain.toBuilder().setEdition(7).build();

    assertThat(needed(sent.toBuilder())).isEqualTo(3);
    assertThat(Formats.read(sent.toByteString(), 3)).isEqualTo(plain);
    assertThat(Formats.read(sent.toByteString(), 4)).isEqualTo(sent);
  }

  @Test
  void aNewFieldCountsAtAnyDepthAndIsUnknownUntilItsFormat() throws Exception {
    var adjust = Adjust.newBuilder().setLot("1");
    assertThat(needed(Command.newBuilder().setAdjust(adjust).setBasedOn(7))).isEqualTo(3);
    Command sent = Command.newBuilder().setAdjust(adjust.setPremium(0)).setBasedOn(7).build();
    assertThat(needed(sent.toBuilder())).isEqualTo(4);

    Command read = Formats.read(sent.toByteString(), 3);
    assertThat(read.getAdjust().hasPremium()).isFalse();
    assertThat(read.getBasedOn()).isEqualTo(7);
    assertThat(read.toByteString()).isEqualTo(sent.toByteString());
  }

  /** A replica of 0.4.0 would refuse such a bid, or read such a value unlike the others. */
  @Test
  void noCommandHasANewEnumValueAndNoBidANewField() {
    Set<Descriptor> types = new HashSet<>();
    collect(Command.getDescriptor(), types);
    assertThat(
            types.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getType() == FieldDescriptor.Type.ENUM)
                .flatMap(field -> field.getEnumType().getValues().stream()))
        .isNotEmpty()
        .allMatch(value -> value.getNumber() < Release.firstFieldAfter(3));
    assertThat(Bid.getDescriptor().getFields())
        .allMatch(field -> field.getNumber() < Release.firstFieldAfter(3));
  }

  private static void collect(Descriptor type, Set<Descriptor> types) {
    if (types.add(type)) {
      type.getFields().stream()
          .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
          .forEach(field -> collect(field.getMessageType(), types));
    }
  }

  @Test
  void theFourthFormatHasWhatCommandsSwitchOnInTheThird() {
    for (int format : List.of(3, 4)) {
      FormatFeatures features = FormatFeatures.of(ShardRecord.newBuilder().setFormat(format));
      assertThat(
              List.of(
                  features.overrulesFully(), features.followsLostLots(), features.listsReserves()))
          .containsOnly(format == 4);
    }
  }

  @Test
  void newerFieldsThatAnOlderOwnerLoggedAreSkippedAsItSkippedThem() {
    Saleroom room = Saleroom.withFirstRules();
    room.entry(OwnerCommands.upgrade(2));
    room.open(Saleroom.terms());
    var create = room.staff().setPutSale(Saleroom.terms().setTitle("Renamed")).setBasedOn(0);
    assertThat(room.send(create).getSale().getTerms().getTitle()).isEqualTo("Renamed");

    room.put(BidderSpec.newBuilder().setBidder("ann").setName("Ann"));
    var cleared = BidderSpec.newBuilder().setBidder("ann").setClearName(true);
    assertThat(room.put(cleared).getRegistration().getName()).isEqualTo("Ann");
  }

  @Test
  void crossingEditsInALogOfTheSecondFormatReplayAsTheyWereAnswered() {
    Saleroom room = Saleroom.withFirstRules();
    room.entry(OwnerCommands.upgrade(2));
    room.open(Saleroom.terms());
    assertThat(secondOfTwoCrossingEdits(room)).isEmpty();
    assertThat(secondOfTwoCrossingEdits(room.upgrade())).isEqualTo("edited_meanwhile");
  }

  /** Its refusal's code, if any. */
  private static String secondOfTwoCrossingEdits(Saleroom room) {
    long seen = room.ask(Saleroom.query(Query.Kind.SUMMARY)).getSummary().getSale().getRevision();
    room.send(room.staff().setPutSale(Saleroom.terms().setTitle("First")).setBasedOn(seen));
    var second = room.staff().setPutSale(Saleroom.terms().setTitle("Second")).setBasedOn(seen);
    return room.send(second).getRefusal().getCode();
  }

  /** A refusal is stored under its key, so one more problem would make replicas differ. */
  @Test
  void anOldShardsRefusalSaysNothingOfWhenBiddingOpens() {
    Saleroom room = Saleroom.inFormat(3).open(Saleroom.terms().setKind(SaleTerms.Kind.LIVE));
    var refusal = room.send(room.staff().setPutLot(Saleroom.lot("1").setEndsAt(-1))).getRefusal();
    assertThat(refusal.getProblemsList()).hasSize(1);
    assertThat(refusal.toString()).doesNotContain("bidding opens");
  }

  @Test
  void aSoldReofferThatABookingWithdrawsInAnOldLogTakesOneVersion() {
    Saleroom lost = Saleroom.of(Saleroom.terms(), Saleroom.lot("1"));
    lost.max("bob", "1", 200);
    lost.runUntil(Saleroom.at("20:00:00"));

    Saleroom room = Saleroom.inFormat(2).open(Saleroom.terms(), Saleroom.lot("1"));
    var reoffer = Reoffer.newBuilder().setLot("1").setEndsAt(Saleroom.at("20:00:00"));
    Saleroom.accepted(room.send(room.staff().setReoffer(reoffer)));
    room.max("ann", "1-R", 200);
    room.runUntil(Saleroom.at("20:00:00"));
    long vouched = (7L << 32) + (1L << 31);
    room.now = Saleroom.at("20:10:00");
    room.machine.apply(vouched, room.now, List.of(OwnerCommands.takeOver(false)));
    long version = room.view("1-R").getVersion();

    room.entry(OwnerCommands.booked(lost.machine.pendingSettlements(0, 1).getFirst()));
    assertThat(room.view("1-R").getStatus()).isEqualTo(LotStatus.WITHDRAWN);
    assertThat(room.view("1-R").getVersion()).isEqualTo(version + 1);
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
    assertThat(Formats.stepOf(OwnerCommands.upgrade())).isEqualTo(AuctionMachine.FORMAT);
    assertThat(Formats.stepOf(OwnerCommands.takeOver(true))).isZero();
  }

  private static int needed(Command.Builder command) {
    return Formats.neededBy(command.build().toByteString());
  }
}
