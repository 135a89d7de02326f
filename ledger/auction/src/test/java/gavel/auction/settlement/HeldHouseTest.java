package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** North and South each have a pending settlement, and a restore is over for all but North. */
class HeldHouseTest {
  private static final long EPOCH = 7;
  private static final BooksGiven RESTORE =
      BooksGiven.newBuilder().setEpoch(EPOCH).setId(1).build();
  private static final List<String> NORTH = List.of("north");
  private static final ByteString HOLD =
      OwnerCommands.booksRead(RESTORE, List.of("east", "north"), AuctionMachine.FORMAT);

  private final Saleroom room = Saleroom.of(terms(), lot("1"), lot("9").setEndsAt(at("23:00:00")));

  HeldHouseTest() {
    accepted(room.send(south().setPutSale(terms())));
    accepted(room.send(south().setPutLot(lot("1"))));
    accepted(room.send(south().setPutLot(lot("9").setEndsAt(at("23:00:00")))));
    Histories.sell(room, "1", "ann");
    room.entry(OwnerCommands.restored(EPOCH), OwnerCommands.restoreHeld(RESTORE), HOLD);
  }

  @Test
  void otherHousesGoOn() {
    accepted(room.send(south().setResume(Resume.getDefaultInstance())));
    accepted(room.ask(query(Query.Kind.LOT).clearActor().setSale("s").setLot("1")));
    assertThatOnlyNorthIsHeld();
  }

  @Test
  void onlyItsOwnMarksOfThisRecoveryReleaseAHouseAndALateCopyHoldsNone() {
    room.entry(OwnerCommands.releaseHouses(RESTORE, EPOCH, List.of("east")));
    room.entry(OwnerCommands.releaseHouses(RESTORE.toBuilder().setId(2).build(), EPOCH, NORTH));
    assertThatOnlyNorthIsHeld();

    room.entry(OwnerCommands.releaseHouses(RESTORE, EPOCH, NORTH), HOLD);
    accepted(room.resume());
    assertThat(Histories.sendable(room)).hasSize(2);
  }

  @Test
  void theHoldOutlastsARestoreFromTheArchiveWhichReadsNoBooks() {
    room.entry(OwnerCommands.restored(EPOCH + 1), OwnerCommands.booksRead(EPOCH + 1));
    // The bookings that went with this may be in the history that was lost.
    room.entry(OwnerCommands.releaseHouses(RESTORE, EPOCH, NORTH));
    assertThatOnlyNorthIsHeld();

    room.entry(OwnerCommands.releaseHouses(RESTORE, EPOCH + 1, NORTH));
    accepted(room.resume());
  }

  @Test
  void eachVouchThatReplacesTheHoldStillTellsTheHousesOfTheRestore() {
    BooksGiven restore = RESTORE.toBuilder().setEpoch(EPOCH + 1).setRestored(true).build();
    room.entry(
        OwnerCommands.restored(EPOCH + 1),
        OwnerCommands.restoreHeld(restore),
        OwnerCommands.booksRead(restore, NORTH, AuctionMachine.FORMAT));

    for (long epoch : List.of(EPOCH + 2, EPOCH + 3)) {
      long vouchedToken = (epoch << 32) + (1L << 31);
      room.machine.apply(vouchedToken, room.now, List.of(OwnerCommands.takeOver(false)));
      BooksGiven vouch = BooksGiven.newBuilder().setEpoch(epoch).setId(epoch).build();
      BooksGiven hold = room.machine.deliveryHolds().forHouses(vouch);
      room.entry(OwnerCommands.booksRead(hold, NORTH, AuctionMachine.FORMAT));

      assertThat(room.machine.heldHouses().getId()).isEqualTo(vouch.getId());
      assertThat(room.machine.heldHouses().getRestore().getEpoch()).isEqualTo(restore.getEpoch());
    }
  }

  private void assertThatOnlyNorthIsHeld() {
    assertThat(Histories.sendable(room)).extracting(Settlement::getHouse).containsExactly("south");
    assertThat(code(room.resume())).isEqualTo("recovering");
    assertThat(code(room.max("bob", "1", 300))).isEqualTo("recovering");
    assertThat(code(room.ask(query(Query.Kind.LOT).clearActor().setLot("1"))))
        .isEqualTo("recovering");
    var list = query(Query.Kind.SALE).clearActor().setSale("s").addSales(Saleroom.SALE);
    assertThat(code(room.ask(list))).isEqualTo("recovering");
  }

  private Command.Builder south() {
    return room.staff().setSale("s").setActor(Saleroom.ADMIN.toBuilder().setHouse("south"));
  }
}
