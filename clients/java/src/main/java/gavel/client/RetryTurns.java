package gavel.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Has a bidder's bids in a sale retried one at a time. Otherwise retries would grow with the length
 * of an outage, and bury new bids as the cluster came back.
 */
final class RetryTurns {
  private record Bidder(String token, String sale) {}

  private static final class Queue {
    final Semaphore turn = new Semaphore(1, true);
    int bids;
  }

  private final Map<Bidder, Queue> queues = new HashMap<>();

  /** For one bid, from before its first attempt until after its last. */
  synchronized Ticket ticket(String token, String sale) {
    Bidder bidder = new Bidder(token, sale);
    Queue queue = queues.computeIfAbsent(bidder, absent -> new Queue());
    queue.bids++;
    return new Ticket(bidder, queue);
  }

  private synchronized void leave(Bidder bidder, Queue queue) {
    if (--queue.bids == 0) {
      queues.remove(bidder);
    }
  }

  final class Ticket implements AutoCloseable {
    private final Bidder bidder;
    private final Queue queue;
    private boolean hasTurn;

    private Ticket(Bidder bidder, Queue queue) {
      this.bidder = bidder;
      this.queue = queue;
    }

    /** Returns when the bid has the turn, which it then keeps, or when the time is up. */
    void awaitTurn(long nanos) throws InterruptedException {
      hasTurn = hasTurn || queue.turn.tryAcquire(nanos, NANOSECONDS);
    }

    @Override
    public void close() {
      if (hasTurn) {
        queue.turn.release();
      }
      leave(bidder, queue);
    }
  }
}
