package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.EndSale;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Withdraw;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Until a live sale starts, its current lot is the first that is still to be offered. */
class FirstLotTest {
  private Saleroom room = new Saleroom();

  private void catalogue(String... lots) {
    room.open(
        terms().setKind(SaleTerms.Kind.LIVE),
        Stream.of(lots).map(id -> lot(id).clearEndsAt()).toArray(LotSpec.Builder[]::new));
  }

  private ByteString withdraw(String lot) {
    return room.staff().setWithdraw(Withdraw.newBuilder().setLot(lot)).build().toByteString();
  }

  private ByteString add(String lot) {
    return room.staff().setPutLot(lot(lot).clearEndsAt()).build().toByteString();
  }

  private String currentAfter(ByteString... entry) {
    room.entry(entry).stream().map(Saleroom::parse).forEach(Saleroom::accepted);
    return room.view("").getLot();
  }

  @Test
  void withdrawnLotsArePassedOver() {
    catalogue("1", "2", "3", "10", "11");
    assertThat(currentAfter(withdraw("2"))).isEqualTo("1");
    assertThat(currentAfter(withdraw("3"), withdraw("1"))).isEqualTo("10");
    assertThat(currentAfter(add("10A"), withdraw("10"))).isEqualTo("10A");
  }

  @Test
  void aNewLotFollowsWhenAllWereWithdrawn() {
    catalogue("1");
    assertThat(currentAfter(withdraw("1"))).isEqualTo("1");
    assertThat(currentAfter(add("2"))).isEqualTo("2");
  }

  @Test
  void soDoesAnImportedOne() {
    catalogue("1");
    currentAfter(withdraw("1"));
    var list = room.staff().setPutLots(Saleroom.list(lot("2").clearEndsAt()).setNameChanges(true));
    ImportSteps.of(list.build(), 1).forEach(room::entry);
    room.closeDue();
    assertThat(currentAfter()).isEqualTo("2");
  }

  @Test
  void aNewLotFollowsWhenTheSaleWasEndedBeforeItBegan() {
    catalogue("1", "2");
    accepted(room.send(room.staff().setEndSale(EndSale.getDefaultInstance())));
    assertThat(currentAfter(add("4"), add("3"), add("5"))).isEqualTo("3");
  }

  @Test
  void screensLeaveALotThatIsVoidedAfterItWasPutBack() {
    catalogue("1", "2");
    for (var act :
        List.of(
            Rostrum.newBuilder().setAction(Rostrum.Action.OPEN),
            Rostrum.newBuilder().setPutBack(true))) {
      act.setLot("2").setVersion(room.view("2").getVersion());
      accepted(room.send(room.staff().setRostrum(act)));
    }
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("2"))));
    assertThat(currentAfter()).isEqualTo("2-R");
  }

  @Test
  void aLotThatIsOfferedAgainKeepsItsPlace() {
    catalogue("1", "2");
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1"))));
    assertThat(currentAfter()).isEqualTo("1-R");
  }

  @Test
  void aReofferStaysAheadOfLotsWhoseIdsSortBeforeIt() {
    catalogue("0", "1", "1-A", "1-C", "2");
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1"))));
    assertThat(currentAfter(withdraw("0"))).isEqualTo("1-R");
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1-R"))));
    assertThat(currentAfter(add("1-B"))).isEqualTo("1-R-R");
    assertThat(currentAfter(withdraw("1-R-R"))).isEqualTo("1-A");
  }

  @Test
  void aLotThatWasOnTheBlockStaysUntilTheNextIsOpened() {
    catalogue("1", "2");
    var open = Rostrum.newBuilder().setLot("1").setAction(Rostrum.Action.OPEN);
    accepted(room.send(room.staff().setRostrum(open.setVersion(room.view("1").getVersion()))));
    assertThat(currentAfter(withdraw("1"), add("3"))).isEqualTo("1");
  }

  @Test
  void earlierRulesKeepTheWithdrawnLot() {
    room = Saleroom.withFirstRules();
    room.entry(OwnerCommands.upgrade(2));
    catalogue("1", "2");
    assertThat(currentAfter(withdraw("1"), add("3"))).isEqualTo("1");
  }
}
