package gavel.auction.state;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.ClosingGroup;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lots that extend together. One record lists those of a group that have yet to close, along with
 * any that an import is about to put in it, so that the group's size is bounded at every moment.
 */
public final class ClosingGroups {
  private final WorkingSet workingSet;

  ClosingGroups(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The ids of the lots that have a place in a group. */
  public List<String> places(Sale sale, String group) {
    ClosingGroup record =
        group.isEmpty()
            ? null
            : workingSet.records.find(Keys.closingGroup(sale.id, group), ClosingGroup.parser());
    return record == null ? List.of() : record.getLotsList();
  }

  /** Gives a lot a place in the group that its entry names, if any. */
  public void admit(Sale sale, LotSpec spec) {
    String group = spec.getClosingGroup();
    List<String> places = places(sale, group);
    if (!group.isEmpty() && !places.contains(spec.getLot())) {
      save(sale, group, Stream.concat(places.stream(), Stream.of(spec.getLot())).toList());
    }
  }

  public void release(Sale sale, String group, String lot) {
    List<String> places = places(sale, group);
    if (places.contains(lot)) {
      save(sale, group, places.stream().filter(id -> !id.equals(lot)).toList());
    }
  }

  /** Frees the place that was kept for a row which is not to be installed. */
  public void discard(Sale sale, LotSpec row) {
    if (!row.getClosingGroup().isEmpty()
        && !isMember(workingSet.findLot(sale, row.getLot()), row.getClosingGroup())) {
      release(sale, row.getClosingGroup(), row.getLot());
    }
  }

  /**
   * Has the other open lots of an extended lot's group end no sooner than it.
   *
   * @param readAt when a gateway read the bid that extended it. A lot whose end has passed since
   *     then, and is not yet final, was still open to that bid.
   */
  public void extendWith(Sale sale, Lot extended, long readAt) {
    extend(sale, extended, lot -> runs(sale, lot, readAt));
  }

  /** The same for the time that a correction leaves, which counts from when it was asked for. */
  public void extendWithCorrected(Sale sale, Lot extended) {
    extend(sale, extended, lot -> !lot.isOver(sale, workingSet.shard.movableAfter(sale)));
  }

  private void extend(Sale sale, Lot extended, Predicate<Lot> runs) {
    String group = extended.state.getClosingGroup();
    long end = extended.state.getEndsAt();
    for (String id : places(sale, group)) {
      Lot lot = workingSet.findLot(sale, id);
      if (lot != null && isMember(lot, group) && lot.state.getEndsAt() < end && runs.test(lot)) {
        lot.extendTo(end, workingSet.shard.features());
        var event = Event.newBuilder().setType(Event.Type.EXTENDED).setWithLot(extended.id());
        workingSet.history.add(sale, lot, event);
      }
    }
  }

  /**
   * Whether a bid that may extend this lot came after another's end, which may yet move. Only once
   * that is known can the extension take the other lot along, or leave it behind.
   */
  public boolean awaitsAnEnd(Sale sale, Lot lot, long amount, long readAt) {
    Shard shard = workingSet.shard;
    return shard.heard(sale) < shard.now()
        && lot.state.getEndsAt() < shard.now() + sale.terms().getSoftCloseMs()
        && lot.state.getEndsAt() > shard.heard(sale)
        && amount >= lot.ask(sale)
        && hasOpenEnd(sale, lot, readAt);
  }

  /** Whether a lot of this one's group ended by this time, and its end may yet move. */
  public boolean hasOpenEnd(Sale sale, Lot lot, long by) {
    String group = lot.state.getClosingGroup();
    return workingSet.shard.features().extendsGroupsWhole()
        && places(sale, group).stream()
            .map(id -> workingSet.findLot(sale, id))
            .anyMatch(
                other ->
                    other != null
                        && isMember(other, group)
                        && other.state.getEndsAt() <= by
                        && other.isEnding(sale, workingSet.shard));
  }

  /** Whether bids on these lots could extend more of their groups than one entry may change. */
  public boolean extendTooMuch(Sale sale, List<String> lots) {
    long softClose = workingSet.shard.now() + sale.terms().getSoftCloseMs();
    Set<String> groups = new HashSet<>();
    long bytes = 0;
    for (int i = 0; i < lots.size() && bytes <= Work.ENTRY_BYTES; i++) {
      Lot lot = workingSet.lot(sale, lots.get(i));
      if (lot.state.getEndsAt() < softClose && groups.add(lot.state.getClosingGroup())) {
        for (String id : places(sale, lot.state.getClosingGroup())) {
          // A place may be kept for an import's new lot. The trail is left out, as it is saved
          // late.
          Lot member = workingSet.findLot(sale, id, false);
          bytes += member == null ? 0 : Weights.of(member.state.clone().clearTrail().build());
        }
      }
    }
    return bytes > Work.ENTRY_BYTES;
  }

  private boolean runs(Sale sale, Lot lot, long readAt) {
    long end = lot.state.getEndsAt();
    boolean awaitsFreedClients =
        end > Math.max(sale.firstFreedAt(), sale.state.getEndsToldThrough());
    return !lot.isOver(sale, workingSet.shard.now())
        || (readAt < end && (awaitsFreedClients || lot.isEnding(sale, workingSet.shard)));
  }

  private static boolean isMember(@Nullable Lot lot, String group) {
    return lot != null && !lot.isClosed() && lot.state.getClosingGroup().equals(group);
  }

  private void save(Sale sale, String group, List<String> lots) {
    Keys key = Keys.closingGroup(sale.id, group);
    if (lots.isEmpty()) {
      workingSet.records.delete(key);
    } else {
      workingSet.records.put(key, ClosingGroup.newBuilder().addAllLots(lots).build());
    }
  }
}
