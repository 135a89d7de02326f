package gavel.auction.settlement;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdjustmentOrderTest {
  @Test
  void anAdjustmentAwaitsTheDeliveryOfItsOwnLotsSettlement() {
    var room = Saleroom.of(terms(), lot("1"), lot("2"));
    room.exact("A", "2", 100);
    room.runUntil(at("20:00:00"));
    var adjust = Adjust.newBuilder().setLot("2").setHammer(pounds(200));
    accepted(room.send(room.staff().setAdjust(adjust)));
    List<Settlement> pending = room.machine.pendingSettlements(0, 10);
    assertThat(pending).map(room::mustWait).containsExactly(false, false, true);

    room.entry(OwnerCommands.settled(List.of(room.settlement("2").getSettlement().getSequence())));
    assertThat(room.mustWait(pending.getLast())).isFalse();
  }

  @Test
  void aReofferAwaitsTheDeliveryOfItsVoid() {
    var room = Saleroom.of(terms(), lot("1"));
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1"))));
    room.exact("A", "1-R", 100);
    room.runUntil(at("20:00:00"));
    List<Settlement> pending = room.machine.pendingSettlements(0, 10);
    assertThat(pending).map(room::mustWait).containsExactly(false, true);

    room.entry(OwnerCommands.settled(List.of(pending.getFirst().getSequence())));
    assertThat(room.mustWait(pending.getLast())).isFalse();
  }
}
