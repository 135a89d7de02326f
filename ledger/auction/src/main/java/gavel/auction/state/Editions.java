package gavel.auction.state;

import gavel.protocol.Epoch;
import gavel.protocol.auction.Edition;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.SaleView;
import gavel.protocol.auction.store.Import;
import java.util.List;

/**
 * Numbers the changes to a sale that no lot's state shows: its terms, its lots' entries and their
 * adjustments. They are published under a topic of their own, so that bids never touch it.
 */
public final class Editions {
  /** Stands in a topic for the lot. No id has a control character. */
  public static final String TOPIC = "\tedition";

  /** How many of the latest changes are named. */
  private static final int NAMED = 16;

  private Editions() {}

  /** The epoch of a sale's shard, as its edition shows it. */
  public static long epoch(SaleView sale) {
    return Epoch.of(sale.getEdition());
  }

  /** Starts a new edition if this event of a lot, or with no id of the sale, makes one. */
  static void note(Shard shard, Sale sale, String lot, Event.Type event) {
    boolean revises =
        switch (event) {
          case SALE_CHANGED, LOT_CREATED, LOT_CHANGED, ADJUSTED, ANNOUNCED -> true;
          default -> false;
        };
    if (!revises || !shard.features().countsEditions()) {
      return;
    }
    var state = sale.state;
    int count = state.getRevisedCount();
    var kept = List.copyOf(state.getRevisedList().subList(Math.max(0, count + 1 - NAMED), count));
    state.setEdition(state.getEdition() + 1).clearRevised().addAllRevised(kept).addRevised(lot);
  }

  /** The edition that the change being applied will begin, or 0 where bids name none. */
  public static long ofChange(Shard shard, Sale sale) {
    return shard.features().bindsBids() ? sale.state.getEdition() + 1 : 0;
  }

  /** Whether the entry being applied has news. A long import is news once, when it is in place. */
  static boolean isNews(Sale sale) {
    boolean wasInstalling = sale.saved.getImport().getPhase() == Import.Phase.INSTALLING;
    return !sale.isInstalling()
        && (sale.state.getEdition() != sale.saved.getEdition() || wasInstalling);
  }

  public static LotView view(Shard shard, Sale sale) {
    return LotView.newBuilder()
        .setSale(sale.id)
        .setVersion(shard.version(sale.state.getEdition() + 1))
        .setEdition(
            Edition.newBuilder()
                .setSale(SaleViews.of(shard, sale))
                .addAllRevised(sale.state.getRevisedList()))
        .build();
  }
}
