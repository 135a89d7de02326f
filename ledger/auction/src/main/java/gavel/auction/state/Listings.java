package gavel.auction.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.auction.store.SaleState;
import gavel.protocol.auction.store.SaleStateOrBuilder;
import gavel.protocol.directory.SalePlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What the directory's lists need to know of a shard's sales. It is kept only in memory. */
public final class Listings {
  private final WorkingSet workingSet;
  private final Set<String> changed = new LinkedHashSet<>();

  Listings(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** Up to {@code max} sales, from after this one. */
  public List<SalePlacement> after(String after, int max) {
    List<String> ids = new ArrayList<>();
    workingSet.records.scanAfter(
        Keys.sales(),
        Keys.sale(after),
        (key, _) -> ids.add(Keys.sales().textIn(key)) && ids.size() < max);
    return ids.stream().map(id -> Objects.requireNonNull(of(id))).toList();
  }

  /** Gives every sale's id and house. These three scan, since a look-up costs ten times as much. */
  public void forEachHouse(BiConsumer<String, String> each) {
    forEach(Keys.sales(), SaleRecord.parser(), (id, sale) -> each.accept(id, sale.getHouse()));
  }

  /** By sale, at least how many of its lots the accounts system has booked. */
  public Map<String, Long> settledLots() {
    Map<String, Long> counts = new HashMap<>();
    forEach(Keys.saleStates(), SaleState.parser(), (id, it) -> counts.put(id, settledLots(it)));
    return counts;
  }

  /** Gives each image of every lot with its sale, but for sales of which a pack is missing. */
  public void forEachImage(BiConsumer<String, String> each) {
    List<String> sales = new ArrayList<>();
    forEachHouse((sale, _) -> sales.add(sale));
    for (String sale : sales) {
      var _ =
          workingSet.past.read(
              () -> {
                if (!workingSet.deletions.isDeleted(sale)) {
                  forEachImage(sale, each);
                }
                return sale;
              });
    }
  }

  private void forEachImage(String sale, BiConsumer<String, String> each) {
    workingSet.records.scan(
        Keys.specs(sale),
        ByteString.copyFrom(Keys.specs(sale).bytes()),
        (_, value) -> {
          Records.parse(value, LotSpec.parser())
              .getImagesList()
              .forEach(it -> each.accept(sale, it));
          return true;
        });
  }

  /** The sales that a recovery has paused, and others that have not retired. */
  public List<String> unretired() {
    List<String> ids = new ArrayList<>();
    forEach(
        Keys.saleStates(),
        SaleState.parser(),
        (id, state) -> {
          if (!state.getRetired()) {
            ids.add(id);
          }
        });
    return ids;
  }

  public static long settledLots(SaleStateOrBuilder state) {
    // No resend can supply a deleted sale's bookings, and it cannot be sold again.
    return state.getDeleted() ? 0 : Math.max(0, Sale.closedLots(state) - state.getUnsettled());
  }

  private <T> void forEach(Keys table, Parser<T> parser, BiConsumer<String, T> each) {
    workingSet.records.scan(
        table,
        ByteString.copyFrom(table.bytes()),
        (key, value) -> {
          each.accept(table.textIn(key), Records.parse(value, parser));
          return true;
        });
  }

  /** It reads past the cache, so that checking every sale does not push hot ones out. */
  public @Nullable SalePlacement of(String id) {
    SaleRecord sale = workingSet.records.find(Keys.sale(id), SaleRecord.parser());
    if (sale == null) {
      return null;
    }
    SaleState state = workingSet.records.get(Keys.saleState(id), SaleState.parser());
    boolean finished = isFinished(state);
    return SalePlacement.newBuilder()
        .setSale(id)
        .setHouse(sale.getHouse())
        .setFinished(finished)
        .setDiscarded(state.getDeleted() && state.getLots() == 0)
        .setPublic(finished && sale.getTerms().getVisibility() == SaleTerms.Visibility.PUBLIC)
        .build();
  }

  /** The sales for which {@link #of} may have changed since the last call. */
  public List<String> takeChanged() {
    List<String> ids = List.copyOf(changed);
    changed.clear();
    return ids;
  }

  /** Call before a sale's changed state is saved. New terms are an edition, and so change that. */
  void note(Sale sale) {
    if (isFinished(sale.state) || isFinished(sale.saved)) {
      changed.add(sale.id);
    }
  }

  static boolean isFinished(SaleStateOrBuilder state) {
    long lots = Math.max(state.getLots(), state.getImport().getLotsAfter());
    return state.getDeleted() || (lots > 0 && lots == Sale.closedLots(state));
  }
}
