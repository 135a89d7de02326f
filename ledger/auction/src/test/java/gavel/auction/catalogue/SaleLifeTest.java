package gavel.auction.catalogue;

import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.DeleteLot;
import gavel.protocol.auction.EndSale;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.RenumberLot;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the API's tests cannot arrange: commands in one entry, long catalogues and outages. */
class SaleLifeTest {
  @Test
  void aLongSaleRefusesBidsAtOnceAndClosesInSteps() {
    LotSpec.Builder[] lots =
        IntStream.rangeClosed(1, 1_700)
            .mapToObj(n -> lot("" + n).clearEndsAt())
            .toArray(LotSpec.Builder[]::new);
    Saleroom room = Saleroom.of(terms().setKind(SaleTerms.Kind.LIVE), lots);
    accepted(room.send(room.staff().setEndSale(EndSale.getDefaultInstance())));
    assertThat(room.machine.openLots()).isEqualTo(1_200);
    assertThat(code(room.max("ada", "1700", 100))).isEqualTo("closed");
    assertThat(code(room.send(room.staff().setPutLot(lot("0").clearEndsAt()))))
        .isEqualTo("importing");

    var successor = new Saleroom(room.store, AuctionMachine.Listener.NONE);
    successor.closeDue();
    assertThat(successor.ask(query(Query.Kind.SUMMARY)).getSummary().getPassed()).isEqualTo(1_700);
    assertThat(successor.machine.pendingSettlements(0, 2_000)).hasSize(1_700);
  }

  @Test
  void lotsAreMadeDeletedAndMadeAgainInOneEntry() {
    for (SaleTerms.Kind kind : List.of(SaleTerms.Kind.LIVE, SaleTerms.Kind.TIMED)) {
      long end = kind == SaleTerms.Kind.LIVE ? 0 : at("20:00:00");
      Saleroom room = Saleroom.of(draft().setKind(kind));
      room.entry(
              Stream.of(
                      room.staff()
                          .setPutLots(
                              list(
                                  lot("1").setEndsAt(end),
                                  lot("2").setEndsAt(end),
                                  lot("3").setEndsAt(end))),
                      room.staff().setDeleteLot(DeleteLot.newBuilder().setLot("1")),
                      room.staff().setDeleteLot(DeleteLot.newBuilder().setLot("2")),
                      room.staff()
                          .setRenumberLot(RenumberLot.newBuilder().setLot("3").setNewLot("2")))
                  .map(it -> it.build().toByteString())
                  .toArray(ByteString[]::new))
          .forEach(answer -> accepted(parse(answer)));

      var cold = new Saleroom(room.store, AuctionMachine.Listener.NONE);
      assertThat(cold.ask(query(Query.Kind.LOTS)).getLots().getLotsList())
          .extracting(it -> it.getView().getLot() + " " + it.getView().getTitle())
          .containsExactly("2 Lot 3");
      assertThat(cold.ask(query(Query.Kind.SALE)).getSale().getCurrentLot()).isEqualTo("2");
      assertThat(cold.history("2")).extracting(Event::getSequence).containsExactly(1L, 2L, 3L);
      assertThat(cold.machine.openLots()).isEqualTo(1);
    }
  }

  @Test
  void noOutageOrRestoreMovesOrPausesADraft() {
    Saleroom room = Saleroom.of(draft(), lot("1").setEndsAt(at("19:01:00")));
    room.failOver(59_000);
    room.entry(OwnerCommands.restored(1));
    assertThat(room.machine.view(SALE, "1")).isNull();
    accepted(
        room.send(room.staff().setPutSale(terms().setVisibility(SaleTerms.Visibility.PUBLIC))));
    assertThat(room.end("1")).isEqualTo(at("19:01:00"));
    accepted(room.max("ada", "1", 100));
  }

  @Test
  void aLotIsNotDeletedUnderAnImportThatHasCheckedIt() {
    Saleroom room = Saleroom.of(draft(), lot("1"), lot("2"));
    var whole = room.staff().setPutLots(list(lot("1").setTitle("Jug"), lot("2").setTitle("Mug")));
    List<ByteString> steps = ImportSteps.of(whole.build(), 1);
    room.entry(steps.get(0), steps.get(1));
    assertThat(code(room.send(room.staff().setDeleteLot(DeleteLot.newBuilder().setLot("1")))))
        .isEqualTo("importing");
  }

  private static SaleTerms.Builder draft() {
    return terms().setVisibility(SaleTerms.Visibility.DRAFT);
  }
}
