package gavel.auction.state;

import gavel.protocol.auction.store.LotRecord;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The two ends of the chain of lots that have offered the same goods. */
public final class Offerings {
  private final WorkingSet workingSet;

  public Offerings(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  public Lot first(Sale sale, Lot any) {
    return follow(sale, any, any.state.getFirstOffering(), LotRecord.Builder::getReofferOf);
  }

  /** The lot that has these goods now. */
  public Lot last(Sale sale, Lot any) {
    return follow(sale, any, any.state.getLastOffering(), LotRecord.Builder::getReofferedAs);
  }

  /** Has the chain's ends name each other, so that nothing need walk it. Only for an entry. */
  public void shorten(Sale sale, Lot any) {
    if (!workingSet.shard.features().keepsStandings()) {
      return;
    }
    Lot first = first(sale, any);
    Lot last = last(sale, first);
    if (!last.equals(first) && !first.state.getLastOffering().equals(last.id())) {
      first.state.setLastOffering(last.id());
      last.state.setFirstOffering(first.id());
      sale.changed(first);
      sale.changed(last);
    }
  }

  /** Call when a recovery undoes this lot's re-offer. */
  public void endAt(Sale sale, Lot lot) {
    Lot first = first(sale, lot);
    if (!first.state.getLastOffering().isEmpty()) {
      first.state.clearLastOffering();
      sale.changed(first);
    }
  }

  private Lot follow(
      Sale sale, Lot from, String shortcut, Function<LotRecord.Builder, String> link) {
    Lot lot = Objects.requireNonNullElse(find(sale, shortcut), from);
    for (Lot next; (next = find(sale, link.apply(lot.state))) != null; ) {
      lot = next;
    }
    return lot;
  }

  private @Nullable Lot find(Sale sale, String id) {
    return id.isEmpty() ? null : workingSet.findLot(sale, id);
  }
}
