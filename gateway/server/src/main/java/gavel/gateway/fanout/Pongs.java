package gavel.gateway.fanout;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells a lane's clients the time, by the clocks of the sales that they watch. */
final class Pongs {
  /** A pong does not list a sale whose time is this close to its own. */
  private static final long SAME_TIME_MILLIS = 20;

  private final Upstream upstream;
  private final Suspends suspends;

  Pongs(Upstream upstream, Suspends suspends) {
    this.upstream = upstream;
    this.suspends = suspends;
  }

  /** Answers a ping, once the lane is sure of the time. */
  void send(Screen screen, String id) {
    suspends.outlast(
        () -> {
          if (!screen.isEnded()) {
            screen.send(frame(id, screen.watches.sales()), Priority.FIRST);
          }
        });
  }

  byte[] frame(String id, List<String> sales) {
    long time = timeFor(sales);
    Map<String, Long> differing = new TreeMap<>();
    for (String sale : sales) {
      long own = upstream.serverTime(sale);
      if (Math.abs(own - time) > SAME_TIME_MILLIS) {
        differing.put(sale, own);
      }
    }
    return PublicMessages.pong(id, time, differing);
  }

  /** That of the sale, if there is just one, or else the cluster's. */
  long timeFor(List<String> sales) {
    return sales.size() == 1 ? upstream.serverTime(sales.getFirst()) : upstream.serverTime();
  }
}
