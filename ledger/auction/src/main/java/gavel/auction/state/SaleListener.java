package gavel.auction.state;

/** Told which of the saved records an entry changed. */
public interface SaleListener {
  /** A topic's view has changed. An empty lot is the sale's current lot. */
  default void lotChanged(String sale, String lot) {}

  /** The view of any of the sale's topics may have changed. */
  default void saleChanged(String sale) {}

  /** The house's log of events has grown. */
  default void eventsLogged(String house) {}
}
