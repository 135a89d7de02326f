package gavel.gateway.fanout;

import gavel.gateway.json.ShownLot;
import gavel.protocol.auction.LotView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lowest versions that a screen's current-lot watches may still be sent. Such a watch may come
 * to show any lot of its sale, so it has a floor for each.
 */
final class SaleFloors {
  private static final int MAX_LOTS_A_SALE = 256;

  /** Every page of a crowd reads a list, and must not keep a floor for each of its lots. */
  private static final int MAX_LOTS_A_READ = 8;

  private record Sale(Watch current, Map<String, Long> floors) {}

  private final Map<String, Sale> sales = new HashMap<>(2);

  void add(Watch current) {
    sales.put(current.feed.topic.getSale(), new Sale(current, new HashMap<>(2)));
  }

  void remove(Watch current) {
    sales.remove(current.feed.topic.getSale());
  }

  @Nullable Watch currentLotOf(String saleId) {
    Sale sale = sales.get(saleId);
    return sale == null ? null : sale.current();
  }

  long of(Watch current, LotView view) {
    Sale sale = sales.get(current.feed.topic.getSale());
    return sale == null ? current.floor : sale.floors().getOrDefault(view.getLot(), 0L);
  }

  /** Returns the watch of the sale's current lot, if there is one. */
  @Nullable Watch raise(String saleId, String lot, long version) {
    Sale sale = sales.get(saleId);
    if (sale == null) {
      return null;
    }
    sale.floors().merge(lot, version, Math::max);
    if (sale.floors().size() > MAX_LOTS_A_SALE) {
      confirmAfresh(sale);
    }
    return sale.current();
  }

  void read(List<ShownLot> lots) {
    if (lots.size() <= MAX_LOTS_A_READ) {
      lots.forEach(shown -> raise(shown.sale(), shown.lot(), shown.version()));
    } else {
      sales.values().forEach(SaleFloors::confirmAfresh);
    }
  }

  /** A fresh confirmation is at least as high as every floor. */
  private static void confirmAfresh(Sale sale) {
    Watch current = sale.current();
    sale.floors().clear();
    current.confirmation = current.feed.confirmAfresh();
    current.wake(Priority.IN_ORDER);
  }
}
