package gavel.gateway.stream;

import gavel.gateway.stream.Sweeper.Turn;
import gavel.routing.Router;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells a lane's clients the time, by the clocks of the sales that they watch. */
final class Pongs {
  /** A pong does not list a sale whose time is this close to its own. */
  private static final long SAME_TIME_MILLIS = 20;

  private final Router router;
  private final Suspends suspends;

  Pongs(Router router, Suspends suspends) {
    this.router = router;
    this.suspends = suspends;
  }

  /** Answers a ping, once the lane is sure of the time. */
  void send(Screen screen, String id) {
    suspends.outlast(
        () -> {
          if (!screen.isEnded()) {
            screen.send(frame(id, screen.sales()), Turn.FIRST);
          }
        });
  }

  byte[] frame(String id, List<String> sales) {
    long time = timeFor(sales);
    Map<String, Long> differing = new TreeMap<>();
    for (String sale : sales) {
      long own = router.serverTime(sale);
      if (Math.abs(own - time) > SAME_TIME_MILLIS) {
        differing.put(sale, own);
      }
    }
    return Messages.pong(id, time, differing);
  }

  /** That of the sale, if there is just one, or else the cluster's. */
  long timeFor(List<String> sales) {
    return sales.size() == 1 ? router.serverTime(sales.getFirst()) : router.serverTime();
  }
}
