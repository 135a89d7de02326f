package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.Packed;
import gavel.protocol.auction.store.SaleState;
import gavel.protocol.auction.store.SaleStateOrBuilder;
import gavel.protocol.house.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Deletes sales. One is gone for every reader at once, and its rows follow in steps. Its id, house
 * and counts of lots stay. Its events are hidden, and go with the last sale of their block.
 */
public final class Deletions {
  /** A new period deletes nothing for this long, so that a mistake can be taken back. */
  public static final long GRACE_MILLIS = 86_400_000;

  private static final int ROWS_A_STEP = 1000;

  private final WorkingSet workingSet;
  private final PackedStore store;

  Deletions(WorkingSet workingSet, PackedStore store) {
    this.workingSet = workingSet;
    this.store = store;
  }

  public boolean isDeleted(String id) {
    Sale sale = hasAny() ? workingSet.findUnfoldedSale(id) : null;
    return sale != null && sale.state.getDeleted();
  }

  boolean hasAny() {
    return workingSet.shard.state.getHasDeletedSales();
  }

  /** Whether the books and the ledgers may disagree on the sale. */
  public boolean isDisputed(String id) {
    return hasRow(Keys.disputes().text(id));
  }

  public boolean hasKeptBookings(String id) {
    return hasRow(Keys.keptBookings(id));
  }

  private boolean hasRow(Keys prefix) {
    return workingSet.records.first(prefix, ByteString.copyFrom(prefix.bytes())) != null;
  }

  /** Whether its house's period is over. Only a settled sale is ever packed. */
  public boolean hasExpired(String id, SaleStateOrBuilder state, Retention kept, long now) {
    return state.getPacked()
        && isOver(state, kept, kept.getSalesMs(), now)
        && !isDisputed(id)
        && now - lastKeptBooking(id) >= kept.getSalesMs();
  }

  /** A sale that a recovery has left without some lots finished no sooner than those closed. */
  private long lastKeptBooking(String id) {
    long[] last = {0};
    if (workingSet.shard.features().completesDeletions()) {
      workingSet.records.scan(
          Keys.keptBookings(id),
          ByteString.copyFrom(Keys.keptBookings(id).bytes()),
          (_, value) -> {
            last[0] = Math.max(last[0], Records.parse(value, Settlement.parser()).getClosedAt());
            return true;
          });
    }
    return last[0];
  }

  public boolean hasExpiredDetails(SaleStateOrBuilder state, Retention kept, long now) {
    return !state.getDetailsErased()
        && Retirements.isAtRest(state)
        && isOver(state, kept, kept.getDetailsMs(), now);
  }

  /**
   * A recovery may have lost a longer period, or be meant to undo a short one. This also covers a
   * period that the shard has yet to copy.
   */
  public void renewGrace(long recoveredAt) {
    Shard shard = workingSet.shard;
    if (shard.features().retiresSales()) {
      shard.state.setGraceFrom(Math.max(recoveredAt, shard.state.getGraceFrom()));
    }
  }

  private boolean isOver(SaleStateOrBuilder state, Retention kept, long period, long now) {
    long since = Math.max(kept.getSince(), workingSet.shard.state.getGraceFrom());
    return period > 0
        && !state.getDeleted()
        && state.getFinishedAt() > 0
        && state.getFinishedLots() == state.getLots()
        && now - state.getFinishedAt() >= period
        && now - since >= Math.min(period, GRACE_MILLIS);
  }

  /** For a sale that the entry may change, and that has no settlement to deliver. */
  public void delete(Sale sale, Event.Builder event) {
    Shard shard = workingSet.shard;
    workingSet.history.addLast(sale, event.setType(Event.Type.SALE_DELETED));
    shard.countOpenLots(sale, (int) (sale.closedLots() - sale.state.getLots()));
    new Timers(workingSet).cancelWake(sale);
    workingSet.storedBytes.giveBack(sale);
    store.dropPacks(PastUnits.sale(sale.id), Packed.getDefaultInstance());
    SaleState was = sale.state.build();
    sale.state
        .clear()
        .setDeleted(true)
        .setRetired(true)
        .setGaps(was.getGaps())
        .setClockChanges(was.getClockChanges())
        .setEvents(was.getEvents())
        .setLots(Sale.closedLots(was))
        .setSold(was.getSold())
        .setPassed(Sale.closedLots(was) - was.getSold());
    sale.setTerms(SaleTerms.newBuilder().setKind(sale.terms().getKind()).build());
    sale.published = true;
    workingSet.records.put(Keys.sale(sale.id), sale.record());
    shard.state.setHasDeletedSales(true).addEmptying(sale.id);
    removeRows();
  }

  /** Takes a step at the end of the entry, if any deleted sale has rows left. */
  public void removeRows() {
    workingSet.retirements.atEntryEnd(this::removeSomeRows);
  }

  private void removeSomeRows() {
    var shard = workingSet.shard.state;
    if (shard.getEmptyingCount() == 0) {
      return;
    }
    Sale sale = Objects.requireNonNull(workingSet.findUnfoldedSale(shard.getEmptying(0)));
    workingSet.addToEntry(sale);
    List<byte[]> keys = new ArrayList<>();
    sale.state.setSweptThrough(
        workingSet.records.scanSome(
            Keys.allTables(sale.id),
            sale.state.getSweptThrough(),
            ROWS_A_STEP,
            (key, _) -> keys.add(key)));
    keys.forEach(store::delete);
    byte disputes = Keys.disputes().bytes()[0];
    shard.setDisputesEnded(
        shard.getDisputesEnded() + keys.stream().filter(key -> key[0] == disputes).count());
    if (sale.state.getSweptThrough().isEmpty()) {
      sale.state.setPacked(true);
      List<String> rest = List.copyOf(shard.getEmptyingList().subList(1, shard.getEmptyingCount()));
      shard.clearEmptying().addAllEmptying(rest);
    }
  }

  /** The sales that cannot do without a unit's packs. */
  public List<String> salesIn(PastUnit unit) {
    Packed packed = store.packed(unit);
    if (packed.getPacksCount() == 0) {
      return List.of();
    }
    return PastUnits.isSale(unit)
        ? List.of(unit.getSale())
        : packed.getSalesList().stream().filter(id -> !isDeleted(id)).toList();
  }

  /** For a unit of which a pack is lost. */
  public void giveUp(PastUnit unit) {
    for (String id : salesIn(unit)) {
      Sale sale = Objects.requireNonNull(workingSet.findSaleToChangeClocks(id));
      delete(sale, Event.newBuilder().setCode("lost"));
    }
    workingSet.retirements.atEntryEnd(() -> dropIfUnused(unit));
  }

  /** Whether it is a block with packs, and none of its sales is left. */
  boolean isUnused(PastUnit unit) {
    Packed packed = store.packed(unit);
    return hasAny()
        && packed.getSalesCount() > 0
        && packed.getSalesList().stream().allMatch(this::isDeleted);
  }

  boolean dropIfUnused(PastUnit block) {
    if (!isUnused(block)) {
      return false;
    }
    Packed packed = store.packed(block);
    List<byte[]> unpacked = new ArrayList<>();
    for (PastUnits.Range range : PastUnits.ranges(block)) {
      store.scanUnpacked(packed, range.from(), range.to(), (key, _) -> unpacked.add(key));
    }
    unpacked.forEach(store::delete);
    workingSet.storedBytes.giveBackEvents(block.getHouse(), PastUnits.BLOCK_EVENTS);
    store.dropPacks(
        block,
        Packed.newBuilder().setComplete(true).setGone(true).setEpoch(packed.getEpoch()).build());
    return true;
  }
}
