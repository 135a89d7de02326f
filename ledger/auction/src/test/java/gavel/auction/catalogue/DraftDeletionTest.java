package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.house.HouseDesk;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DraftDeletionTest {
  @Test
  void aLargeDraftGoesInStepsAndAnErasureWaitsForThem() {
    Saleroom room =
        Saleroom.of(
            Saleroom.terms().setVisibility(SaleTerms.Visibility.DRAFT),
            IntStream.range(0, 900)
                .mapToObj(n -> Saleroom.lot("" + n))
                .toArray(LotSpec.Builder[]::new));
    accepted(room.put(BidderSpec.newBuilder().setBidder("zeb").setName("Zebulon")));
    accepted(room.send(room.staff().setDeleteSale(true)));
    assertThat(code(room.ask(Saleroom.query(Query.Kind.LOTS)))).isEqualTo("sale_deleted");
    assertThat(room.machine.openLots()).isZero();
    assertThat(room.machine.needsTicks()).isFalse();

    var erase = HouseChange.newBuilder().setHouse("north").setRevision(1);
    erase.setBidder(HouseBidder.newBuilder().setBidder("zeb").setErases(true));
    var copy = HouseCommand.Copy.newBuilder().addChanges(erase);
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setCopy(copy)));
    HouseDesk desk = room.machine.houses();
    assertThat(desk.isEmptying()).isTrue();
    while (desk.isEmptying()) {
      room.entry(HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1000)));
      assertThat(desk.isErasing()).isTrue();
      room.entry(HouseDesk.command(HouseCommand.newBuilder().setRemoveRows(true)));
    }
    room.entry(HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1000)));
    assertThat(desk.isErasing()).isFalse();

    room.entry(OwnerCommands.restored(1), OwnerCommands.reconciled(Saleroom.SALE));
    room.entry(OwnerCommands.resend(Saleroom.SALE, ""));
    room.runUntil(Saleroom.at("20:00:01"));
    var tables = new StringBuilder();
    room.store.scan(
        new byte[] {0},
        new byte[] {(byte) 0xff},
        (key, _) -> {
          tables.append(new String(key, UTF_8).contains(Saleroom.SALE) ? (char) key[0] : "");
          return true;
        });
    assertThat(tables).as("its record and state").hasToString("Ss");
  }

  @Test
  void aDeletedDraftGivesItsHouseTheRoomBack() {
    Saleroom room = Saleroom.of(Saleroom.terms().setVisibility(SaleTerms.Visibility.DRAFT));
    for (int n = 0; n < 20; n++) {
      var lot = Saleroom.lot("" + n).setDescription(n + "x".repeat(8000));
      accepted(room.send(room.staff().setPutLot(lot)));
    }
    assertThat(room.machine.houses().storedBytes().get("north")).isGreaterThan(300_000);
    accepted(room.send(room.staff().setDeleteSale(true)));
    assertThat(room.machine.houses().storedBytes().get("north")).isBetween(1L, 30_000L);
  }
}
