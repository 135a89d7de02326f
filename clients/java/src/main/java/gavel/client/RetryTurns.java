package gavel.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Has a bidder's bids in a sale retried one at a time. Otherwise retries would grow with the length
 * of an outage, and bury new bids as the cluster came back. Once any of them ends, all that wait go
 * together, since their lots stay open only briefly.
 */
final class RetryTurns {
  private record Bidder(String token, String sale) {}

  /** The one bid that is being retried, and what the others wait for. */
  private record Turn(Ticket holder, CountDownLatch over) {}

  private final Map<Bidder, Turn> turns = new HashMap<>();

  /** For one bid, from before its first attempt until after its last. */
  Ticket ticket(String token, String sale) {
    return new Ticket(new Bidder(token, sale));
  }

  private synchronized Turn turnOf(Ticket ticket) {
    return turns.computeIfAbsent(ticket.bidder, absent -> new Turn(ticket, new CountDownLatch(1)));
  }

  private synchronized @Nullable Turn endTurn(Bidder bidder) {
    return turns.remove(bidder);
  }

  final class Ticket implements AutoCloseable {
    private final Bidder bidder;

    private Ticket(Bidder bidder) {
      this.bidder = bidder;
    }

    /** Returns when the bid may be retried, or when the time is up. */
    void awaitTurn(long nanos) throws InterruptedException {
      Turn turn = turnOf(this);
      if (!turn.holder().equals(this)) {
        turn.over().await(nanos, NANOSECONDS);
      }
    }

    @Override
    public void close() {
      Turn turn = endTurn(bidder);
      if (turn != null) {
        turn.over().countDown();
      }
    }
  }
}
