package gavel.auction.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.ports.PackIds;
import gavel.ports.Store;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.auction.Retire;
import gavel.protocol.auction.Revive;
import gavel.protocol.auction.store.PackRows;
import gavel.protocol.auction.store.Packed;
import gavel.protocol.auction.store.SaleStateOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Applies the steps that move rows into packs and back. A sale that is not retired has all its own
 * rows in the store, and every block of the log in which it has an event. No step reads a pack.
 */
public final class Retirements {
  private final WorkingSet workingSet;
  private final PackedStore store;
  private final LateRows lateRows;
  private final List<Runnable> asked = new ArrayList<>();

  Retirements(WorkingSet workingSet, PackedStore store, LateRows lateRows) {
    this.workingSet = workingSet;
    this.store = store;
    this.lateRows = lateRows;
  }

  /** It is taken at the end of the entry, when the store has all the rows. */
  public void retire(Retire step) {
    atEntryEnd(() -> take(step));
  }

  /** For a step that scans rows, and so must find the same ones on every replica. */
  public void atEntryEnd(Runnable step) {
    asked.add(step);
  }

  /** Call once the entry's changes are saved. Returns whether there is more to save. */
  boolean takeSteps() {
    if (asked.isEmpty()) {
      return false;
    }
    lateRows.writeAll();
    asked.forEach(Runnable::run);
    asked.clear();
    return true;
  }

  private void take(Retire step) {
    PastUnit unit = step.getUnit();
    Packed packed = store.packed(unit);
    if (workingSet.deletions.dropIfUnused(unit) || packed.getComplete() || !mayRetireAny()) {
      return;
    }
    if (PastUnits.isSale(unit)) {
      Sale sale = workingSet.findSaleToChangeClocks(unit.getSale());
      if (sale != null && mayRetire(sale.state)) {
        noteFinish(sale);
        sale.state.setRetired(true).setPacked(packNext(step, packed));
      }
    } else if (packed.getPacksCount() > 0) {
      packNext(step, packed);
    } else {
      describeIfUnneeded(unit).ifPresent(block -> packNext(step, block));
    }
  }

  /** Later events do not move it, or any stranger's late bid would keep the sale for good. */
  private void noteFinish(Sale sale) {
    if (!sale.state.getRetired() && sale.state.getFinishedLots() != sale.state.getLots()) {
      long last = workingSet.history.lastEventAt(sale);
      sale.state.setFinishedAt(last > 0 ? last : workingSet.shard.now());
      sale.state.setFinishedLots(sale.state.getLots());
    }
  }

  /** Whether no erasure or recovery is under way. */
  public boolean isCalm() {
    return !workingSet.shard.state.getErasing() && mayRetireAny();
  }

  boolean isRecovering() {
    return workingSet.shard.state.getAwaitsBooks() || workingSet.shard.state.hasHeldHouses();
  }

  /**
   * A recovery is about to need the sales. A kept booking that is being resent reads its lot,
   * though no sale counts it. And before format 7, an erasure relies on none retiring.
   */
  boolean mayRetireAny() {
    var shard = workingSet.shard.state;
    Keys kept = Keys.pendingKept();
    return (!shard.getErasing() || workingSet.shard.features().boundsRevivals())
        && !isRecovering()
        && (shard.getUnsettled() == 0
            || workingSet.records.first(kept, ByteString.copyFrom(kept.bytes())) == null);
  }

  static boolean mayRetire(SaleStateOrBuilder sale) {
    return isAtRest(sale) && sale.getSweptThrough().isEmpty();
  }

  /** Whether nothing more happens in a sale unless a command names it. */
  static boolean isAtRest(SaleStateOrBuilder sale) {
    return Listings.isFinished(sale)
        && !sale.getDeleted()
        && sale.getUnsettled() == 0
        && sale.getStrikingCount() == 0
        && sale.getFirstTimer().isEmpty()
        && !sale.hasWakeAt()
        && !sale.hasImport()
        && !sale.hasEnding();
  }

  /**
   * The epoch and sales of a full block that has only packed sales' events. One that spans two
   * epochs stays, since feeds search for where each begins.
   */
  Optional<Packed> describeIfUnneeded(PastUnit block) {
    long passedBlocks = (workingSet.history.end(block.getHouse()) - 1) / PastUnits.BLOCK_EVENTS;
    if (block.getBlock() < 0 || block.getBlock() >= passedBlocks) {
      return Optional.empty();
    }
    long after = block.getBlock() * PastUnits.BLOCK_EVENTS;
    long last = after + PastUnits.BLOCK_EVENTS;
    long epoch = workingSet.history.epochAt(block.getHouse(), last);
    boolean[] unneeded = {true};
    Set<String> sales = new TreeSet<>();
    workingSet.history.readHouse(
        block.getHouse(),
        after,
        (position, event) -> {
          Sale sale = workingSet.findUnfoldedSale(event.getSale());
          sales.add(event.getSale());
          unneeded[0] = event.getEpoch() == epoch && sale != null && sale.state.getPacked();
          return unneeded[0] && position < last;
        });
    return Optional.of(Packed.newBuilder().setEpoch(epoch).addAllSales(sales).build())
        .filter(_ -> unneeded[0]);
  }

  /** Returns whether the unit has no rows left. */
  private boolean packNext(Retire step, Packed before) {
    var rows = PackRows.newBuilder();
    var packed = before.toBuilder().setComplete(true);
    long[] bytes = {0};
    Store.Visitor add =
        (key, value) -> {
          packed.setComplete(bytes[0] == 0 || bytes[0] < step.getPackBytes());
          if (packed.getComplete()) {
            rows.addKeys(UnsafeByteOperations.unsafeWrap(key));
            rows.addValues(UnsafeByteOperations.unsafeWrap(value));
            bytes[0] += key.length + value.length;
          }
          return packed.getComplete();
        };
    for (PastUnits.Range range : PastUnits.ranges(step.getUnit())) {
      if (packed.getComplete()) {
        store.scanUnpacked(before, range.from(), range.to(), add);
      }
    }
    if (rows.getKeysCount() > 0) {
      var shard = workingSet.shard.state;
      byte[] pack = rows.build().toByteArray();
      ByteString id = PackIds.of(shard.setLastPack(shard.getLastPack() + 1).getLastPack(), pack);
      store.addPack(id, pack);
      rows.getKeysList().forEach(key -> store.delete(key.toByteArray()));
      packed.addPacksBuilder().setId(id).setLastKey(rows.getKeysList().getLast());
    }
    store.save(step.getUnit(), packed.build());
    return packed.getComplete();
  }

  /** A step that does not fit the state does nothing. */
  public void revive(Revive step) {
    PastUnit unit = step.getUnit();
    Packed packed = store.packed(unit);
    Sale sale = workingSet.findSaleToChangeClocks(unit.getSale());
    if (packed.getPacksCount() == 0) {
      if (sale != null && sale.state.getRetired() && packedBlocks(sale).isEmpty()) {
        sale.state.clearRetired();
      }
      return;
    }
    int last = packed.getPacksCount() - 1;
    byte[] pack = step.getPack().toByteArray();
    if (PackIds.matches(packed.getPacks(last).getId(), pack)) {
      PackRows rows = Records.parse(pack, PackRows.parser());
      for (int i = 0; i < rows.getKeysCount(); i++) {
        store.put(rows.getKeys(i).toByteArray(), rows.getValues(i).toByteArray());
      }
      store.dropPack(packed.getPacks(last).getId());
      store.save(unit, packed.toBuilder().removePacks(last).clearComplete().build());
      if (sale != null) {
        sale.state.clearPacked();
      }
    }
  }

  /** The blocks that have packs, among those with the sale's events. */
  List<PastUnit> packedBlocks(Sale sale) {
    return workingSet
        .history
        .positions(sale)
        .map(PastUnits::blockOf)
        .distinct()
        .mapToObj(number -> PastUnits.block(sale.record().getHouse(), number))
        .filter(block -> store.packed(block).getPacksCount() > 0)
        .toList();
  }
}
