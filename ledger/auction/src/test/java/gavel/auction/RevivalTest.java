package gavel.auction;

import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.Cache;
import gavel.auction.state.Deletions;
import gavel.auction.state.PastSales;
import gavel.ports.Packs;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RevivalTest {
  /** Once it is cold, only the pack that was last fetched is at hand. */
  private static final class OneAtATime implements Packs {
    final Map<ByteString, byte[]> all = new HashMap<>();
    boolean isCold;
    @Nullable ByteString fetched;
    @Nullable ByteString missed;

    @Override
    public byte @Nullable [] get(ByteString id) {
      if (isCold && !id.equals(fetched)) {
        missed = id;
        return null;
      }
      return all.get(id);
    }

    @Override
    public void put(ByteString id, byte[] pack) {
      all.put(id, pack);
    }

    @Override
    public void delete(ByteString id) {
      all.remove(id);
    }
  }

  private final Saleroom room = Saleroom.of(terms(), lot("1"), lot("2"), lot("3"));

  private AuctionMachine retire(OneAtATime packs) {
    List.of("1", "2", "3").forEach(lot -> room.max("ada", lot, 200));
    room.runUntil(at("20:05:00"));
    room.entry(
        OwnerCommands.settled(
            room.machine.pendingSettlements(0, 9).stream().map(Settlement::getSequence).toList()));
    var machine = new AuctionMachine(room.store, packs, AuctionMachine.Listener.NONE, new Cache(0));
    PastUnit unit = PastUnit.newBuilder().setSale(SALE).build();
    for (int step = 0; step < 100 && machine.past().progress(unit) >= 0; step++) {
      machine.apply(1, room.now, List.of(PastSales.retire(unit, 256)));
    }
    assertThat(packs.all).hasSizeGreaterThan(2);
    return machine;
  }

  @Test
  void anOwnerFindsNoEndToRaceInAColdSale() {
    var packs = new OneAtATime();
    AuctionMachine machine = retire(packs);
    packs.isCold = true;
    assertThat(machine.endOf(SALE, "1")).isZero();
    assertThat(packs.missed).isNull();
    assertThat(machine.view(SALE, "1")).isEqualTo(AuctionMachine.PACK_MISSING);
  }

  @Test
  void noRecoveryNeedsTheBookingsOfADeletedSale() {
    AuctionMachine machine = retire(new OneAtATime());
    assertThat(machine.settledLots(SALE)).isEqualTo(3);
    var lost = OwnerCommand.newBuilder().setGiveUp(PastUnit.newBuilder().setSale(SALE));
    machine.apply(1, room.now, List.of(OwnerCommands.command(lost)));
    assertThat(machine.settledLots(SALE)).isZero();
  }

  @Test
  void aSaleComesBackAlthoughEachPackTurnsColdBeforeTheNextHasCome() {
    var packs = new OneAtATime();
    AuctionMachine machine = retire(packs);
    packs.isCold = true;
    for (int round = 0; round < 100 && machine.past().isRetired(SALE); round++) {
      machine.apply(1, room.now, machine.past().revival(SALE, 1 << 20));
      packs.fetched = packs.missed;
    }
    assertThat(machine.past().isRetired(SALE)).isFalse();
  }

  @Test
  void aPeriodCountsFromTheCloseOfALotThatOnlyTheBooksHave() {
    var packs = new OneAtATime();
    AuctionMachine machine = retire(packs);
    long day = Deletions.GRACE_MILLIS;
    Saleroom longer = Saleroom.of(terms(), lot("4"));
    longer.runUntil(at("20:05:00"));
    var lost = longer.settlement("4").getSettlement().toBuilder().setClosedAt(room.now + 20 * day);
    var change = HouseChange.newBuilder().setHouse("north").setRevision(1);
    change.getRetentionBuilder().setSalesMs(30 * day);
    var copy = HouseCommand.newBuilder().setCopy(HouseCommand.Copy.newBuilder().addChanges(change));
    long now = room.now + 21 * day;
    while (machine.past().isRetired(SALE)) {
      machine.apply(1, now, machine.past().revival(SALE, 1 << 20));
    }
    machine.apply(1, now, List.of(OwnerCommands.booked(lost.build()), HouseDesk.command(copy)));
    PastUnit unit = PastUnit.newBuilder().setSale(SALE).build();
    for (int step = 0; step < 100 && machine.past().progress(unit) >= 0; step++) {
      machine.apply(1, now, List.of(PastSales.retire(unit, 256)));
    }

    var expire = List.of(HouseDesk.command(HouseCommand.newBuilder().setExpire(SALE)));
    machine.apply(1, room.now + 49 * day, expire);
    assertThat(machine.past().isRetired(SALE)).isTrue();
    machine.apply(1, room.now + 50 * day, expire);
    assertThat(machine.settledLots(SALE)).isZero();
  }
}
