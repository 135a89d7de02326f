package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.PutLots;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What format 3 remembered of a file's reserve, before and after the step to format 4. */
class ReserveCellsTest {
  private final Saleroom room = Saleroom.inFormat(3).open(terms(), lot("1").setReserve(900));

  private Imported file(long reserve) {
    return file(reserve, OnEdits.REFUSE_FILE);
  }

  private Imported file(long reserve, OnEdits edits) {
    var list =
        PutLots.newBuilder()
            .addLots(lot("1").setReserve(reserve))
            .setFile(CatalogueFile.newBuilder().setOnEdits(edits));
    var answers =
        ImportSteps.of(room.staff().setPutLots(list).build()).stream()
            .map(step -> parse(room.entry(step).getFirst()))
            .toList();
    room.runUntil(room.now + 1_000);
    return accepted(answers.getLast()).getImported();
  }

  @ParameterizedTest
  @CsvSource({
    "500, false, 0",
    "500, true, 0",
    "0, false, 1",
    "0, true, 1",
    "1200, false, 1",
    "1200, true, 0"
  })
  void theSameFileMeetsAnEditOfFormat3(long edited, boolean upgraded, int updated) {
    room.entry(OwnerCommands.upgrade(3)); // As 0.4.0 logged it, with the listing of reserves.
    file(900);
    accepted(room.send(room.staff().setPutLot(lot("1").setReserve(edited))));
    if (upgraded) {
      room.upgrade();
    }
    assertThat(file(900).getUpdated()).isEqualTo(updated);
    assertThat(file(800, upgraded ? OnEdits.REPLACE_EDITS : OnEdits.REFUSE_FILE).getUpdated())
        .isOne();
  }

  @Test
  void aReofferedLotTakesItsExportAndItsCatalogueAndSaysWhereToEdit() {
    room.upgrade();
    file(900);
    var lower = room.staff();
    lower.getLowerReserveBuilder().setLot("1").setReserve(500);
    accepted(room.send(lower));
    var reoffer = room.staff();
    reoffer.getReofferBuilder().setLot("1").setCarryBids(true);
    accepted(room.send(reoffer));

    assertThat(file(500).getUnchanged()).isOne();
    assertThat(file(900).getUnchanged()).isOne();
    assertThat(room.send(room.staff().setPutLot(lot("1").setReserve(700))).getRefusal().getDetail())
        .endsWith("offered again as lot \"1-R\"");
  }

  @Test
  void anOlderLotThatNoFileIsKnownToHaveGivenKeepsItsLoweredReserve() {
    var lower = room.staff();
    lower.getLowerReserveBuilder().setLot("1").setReserve(500);
    accepted(room.send(lower));
    room.upgrade();
    assertThat(file(900).getUnchanged()).isOne();
    assertThat(file(900).getUnchanged()).isOne();
  }
}
