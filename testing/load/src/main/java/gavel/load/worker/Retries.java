package gavel.load.worker;

import gavel.load.wire.Network;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Sends failed requests again as the bundled clients do: one of a bidder's at a time, in order.
 * Unbounded, none waits for another, so retries grow with the length of an outage.
 */
final class Retries {
  private record Retry(Sending sending, long due) {}

  private final Network network;
  private final boolean unbounded;
  private final Consumer<Sending> send;

  /** The first in each queue is being retried. */
  private final Map<Integer, Queue<Retry>> byBidder = new HashMap<>();

  Retries(Network network, boolean unbounded, Consumer<Sending> send) {
    this.unbounded = unbounded;
    this.network = network;
    this.send = send;
  }

  void failed(Sending sending) {
    Retry retry = new Retry(sending, network.backoff(++sending.failures));
    if (unbounded) {
      schedule(retry);
      return;
    }
    Queue<Retry> queue = byBidder.computeIfAbsent(sending.bid().bidder(), _ -> new ArrayDeque<>());
    if (sending.failures == 1) {
      queue.add(retry);
    }
    if (queue.element().sending().equals(sending)) {
      schedule(retry);
    }
  }

  /** The request needs no further attempt, and passes on its turn if it had one. */
  void ended(Sending sending) {
    if (unbounded || sending.failures == 0) {
      return;
    }
    Queue<Retry> queue = Objects.requireNonNull(byBidder.get(sending.bid().bidder()));
    queue.remove();
    if (!queue.isEmpty()) {
      schedule(queue.element());
    }
  }

  private void schedule(Retry retry) {
    network.reactor().at(retry.due(), () -> send.accept(retry.sending()));
  }
}
