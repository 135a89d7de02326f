package gavel.load.worker;

import gavel.client.Backoff;
import gavel.load.wire.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends failed requests again as the bundled clients do: one of a bidder's at a time, and all the
 * rest once any has ended. Unbounded, none waits for another, so retries grow with the length of an
 * outage.
 */
final class Retries {
  private record Retry(Sending sending, long due) {}

  /** The one request that is being retried, and those that wait. */
  private record Turn(Sending holder, List<Retry> heldBack) {}

  private final Network network;
  private final boolean unbounded;
  private final Consumer<Sending> send;
  private final Map<Integer, Turn> byBidder = new HashMap<>();

  Retries(Network network, boolean unbounded, Consumer<Sending> send) {
    this.unbounded = unbounded;
    this.network = network;
    this.send = send;
  }

  void failed(Sending sending) {
    long wait = Backoff.BIDS.after(++sending.failures, network.random()).toNanos() / 1000;
    Retry retry = new Retry(sending, network.reactor().now() + wait);
    Turn turn =
        byBidder.computeIfAbsent(sending.bid().bidder(), _ -> new Turn(sending, new ArrayList<>()));
    if (unbounded || turn.holder().equals(sending)) {
      schedule(retry);
    } else {
      turn.heldBack().add(retry);
    }
  }

  /** The request needs no further attempt. */
  void ended(Sending sending) {
    Turn turn = byBidder.remove(sending.bid().bidder());
    if (turn != null) {
      turn.heldBack().forEach(this::schedule);
    }
  }

  private void schedule(Retry retry) {
    network.reactor().at(retry.due(), () -> send.accept(retry.sending()));
  }
}
