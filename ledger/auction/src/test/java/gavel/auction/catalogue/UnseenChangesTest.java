package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DeleteLot;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RenumberLot;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Withdraw;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No command acts on something newer than its sender saw. */
class UnseenChangesTest {
  private Saleroom room = Saleroom.of(terms(), lot("1").setDescription("3 carats"), lot("2"));

  private long revision() {
    return room.ask(query(Query.Kind.SUMMARY)).getSummary().getSale().getRevision();
  }

  private long edition() {
    return room.ask(query(Query.Kind.SALE)).getSale().getEdition();
  }

  private Command.Builder erase(String how, long version) {
    var lower = LowerMaximum.newBuilder().setLot("1").setAmount(pounds(300));
    return switch (how) {
      case "lower" -> room.staff().setLowerMaximum(lower.setVersion(version));
      case "void" -> room.staff().setReoffer(Reoffer.newBuilder().setLot("1").setVersion(version));
      default -> room.staff().setWithdraw(Withdraw.newBuilder().setLot("1").setVersion(version));
    };
  }

  private void draft() {
    room = Saleroom.of(terms().setVisibility(SaleTerms.Visibility.DRAFT), lot("1"), lot("2"));
  }

  private void removeBoth() {
    var renumber = RenumberLot.newBuilder().setLot("1").setNewLot("7");
    accepted(room.send(room.staff().setRenumberLot(renumber)));
    accepted(room.send(room.staff().setDeleteLot(DeleteLot.newBuilder().setLot("2"))));
  }

  @ParameterizedTest
  @CsvSource({"lower,ada", "void,ada", "withdraw,ada", "lower,ben", "void,ben", "withdraw,ben"})
  void aCorrectionThatABidOvertookKeepsItsLotAndGroupOpen(String how, String bidder) {
    room =
        Saleroom.of(
            terms(), lot("1").setClosingGroup("g"), lot("2").setClosingGroup("g"), lot("3"));
    room.max("ada", "1", 320);
    long seen = room.view("1").getVersion();
    room.max(bidder, "1", 500);
    room.send(erase(how, seen));
    assertThat(room.end("1")).as("there is time enough").isEqualTo(at("20:00:00"));

    room.tickUntil(at("19:59:59"));
    assertThat(code(room.send(erase(how, seen))))
        .isEqualTo(bidder.equals("ada") ? "edited_meanwhile" : "stale_version");
    assertThat(List.of(room.end("1"), room.end("2"), room.end("3")))
        .containsExactly(at("20:01:59"), at("20:01:59"), at("20:00:00"));

    room.tickUntil(at("20:01:58"));
    room.failOver(2 * Saleroom.SECOND);
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.OPEN);
    room.runUntil(room.end("1") + 1);
    assertThat(room.view("1").getStatus()).isEqualTo(LotStatus.SOLD);
  }

  @Test
  void refusedWithdrawalsOfLinkedLotsDoNotSpoilEachOthersRepeats() {
    room = Saleroom.of(terms(), lot("1").setClosingGroup("g"), lot("2").setClosingGroup("g"));
    long seen = room.view("1").getVersion();
    room.max("ada", "1", 320);
    room.max("ada", "2", 320);
    room.tickUntil(at("19:59:58"));
    long named = room.send(erase("withdraw", seen)).getRefusal().getVersion();
    room.tickUntil(at("19:59:59"));
    var second = room.staff().setWithdraw(Withdraw.newBuilder().setLot("2").setVersion(seen));
    assertThat(code(room.send(second))).isEqualTo("stale_version");

    room.tickUntil(at("20:00:30"));
    assertThat(code(room.send(second))).as("a copy").isEqualTo("stale_version");
    assertThat(room.end("1")).isEqualTo(at("20:01:59"));
    accepted(room.send(erase("withdraw", named)));
  }

  @Test
  void inFormat5ARefusedCorrectionMovesNoEnd() {
    room = Saleroom.inFormat(5).open(terms(), lot("1"));
    long seen = room.view("1").getVersion();
    room.max("ada", "1", 320);
    room.tickUntil(at("19:59:59"));
    assertThat(code(room.send(erase("withdraw", seen)))).isEqualTo("stale_version");
    assertThat(room.end("1")).isEqualTo(at("20:00:00"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lower", "void", "withdraw"})
  void aRaiseThatStaffHadNotSeenIsNotErased(String how) {
    room.max("ada", "1", 320);
    long seen = revision();
    long version = room.view("1").getVersion();
    accepted(room.max("ada", "1", 900));

    assertThat(code(room.send(erase(how, version).setBasedOn(seen)))).isEqualTo("edited_meanwhile");
    assertThat(code(room.send(erase(how, 0).setBasedOn(seen)))).isEqualTo("edited_meanwhile");
    assertThat(code(room.send(erase(how, version)))).isEqualTo("edited_meanwhile");
    accepted(room.send(erase(how, version).setBasedOn(revision())));
  }

  @Test
  void aRaiseHoldsUpNothingThatKeepsIt() {
    room.max("ada", "1", 320);
    long seen = revision();
    accepted(room.max("ada", "1", 900));
    accepted(room.send(room.staff().setPutLot(lot("2").setTitle("Rug")).setBasedOn(seen)));
    var carry = Reoffer.newBuilder().setLot("1").setCarryBids(true);
    accepted(room.send(room.staff().setReoffer(carry).setBasedOn(seen)));
    assertThat(room.max("ben", "1-R", 350).getReceipt().getLeading()).isFalse();
  }

  @Test
  void anOutdatedSaveRevivesNoRemovedLot() {
    draft();
    long seen = revision();
    removeBoth();
    for (String id : List.of("1", "2")) {
      assertThat(code(room.send(room.staff().setPutLot(lot(id)).setBasedOn(seen))))
          .isEqualTo("edited_meanwhile");
      accepted(room.send(room.staff().setPutLot(lot(id)).setBasedOn(revision())));
    }
  }

  @Test
  void anIdThatIsUsedAgainGoesOnFromItsLastVersion() {
    draft();
    var last = room.send(room.staff().setPutLot(lot("1").setTitle("Vase"))).getLot().getView();
    removeBoth();
    var next = room.send(room.staff().setPutLot(lot("1"))).getLot().getView();
    assertThat(next.getVersion()).isGreaterThan(last.getVersion());
  }

  @Test
  void aDescriptionIsReplacedUnderABidOnlyForTheSameGoods() {
    room.max("ada", "1", 900);
    long seen = edition();
    accepted(room.send(room.staff().setPutLot(lot("1").setDescription("3 carats, boxed"))));
    accepted(room.send(room.bid("ben", "1", pounds(200), BidKind.MAX).setEdition(seen)));

    var other = lot("1").setDescription("0.2 carats");
    assertThat(code(room.send(room.staff().setPutLot(other)))).isEqualTo("lot_conflict");
    accepted(room.send(room.staff().setPutLot(other).setSameGoods(true)));
    assertThat(code(room.send(room.bid("ben", "1", pounds(400), BidKind.MAX).setEdition(seen))))
        .isEqualTo("lot_changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReofferRemembersThatItsGoodsChanged(boolean byQuantity) {
    long seen = edition();
    accepted(
        room.send(
            room.staff()
                .setPutLot(byQuantity ? lot("2").setQuantity(12) : lot("2").setTitle("Rug"))));
    accepted(
        room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("2").setCarryBids(true))));
    assertThat(code(room.send(room.bid("ada", "2-R", pounds(200), BidKind.MAX).setEdition(seen))))
        .isEqualTo("lot_changed");
  }
}
