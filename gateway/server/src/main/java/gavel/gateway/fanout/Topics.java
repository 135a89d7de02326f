package gavel.gateway.fanout;

import gavel.auction.state.Editions;
import gavel.protocol.wire.Topic;

/** What a client can watch. */
public final class Topics {
  private Topics() {}

  /** A lot, or with an empty id whichever lot of the sale is current. */
  public static Topic of(String sale, String lot) {
    return Topic.newBuilder().setSale(sale).setLot(lot).build();
  }

  public static Topic editions(String sale) {
    return of(sale, Editions.TOPIC);
  }
}
