package gavel.gateway.admission;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Where a lane's new connections wait for their TLS handshakes. Until then each costs only its
 * socket, so one that gives up has wasted little. See journal/bids-first-at-the-door.md.
 *
 * <p>Pages' streams have a line of their own, so that no bid waits for a returning crowd. They go
 * in the order in which they came, for as long as they care to wait. Any other connection may bring
 * a bid, which is owed an answer or an error in time. So it is let in soon or turned away.
 */
final class Door {
  /** A connection that waits. */
  interface Guest {
    long cameAt();

    /** Begins its handshake. */
    void enter();

    void turnAway();
  }

  /** What each line gets in a turn, so that neither can starve the other. */
  private static final long REQUESTS_NANOS = 8_000_000;

  private static final long STREAMS_NANOS = 4_000_000;

  private final Loop loop;
  private final SequencedSet<Guest> requests = new LinkedHashSet<>();
  private final SequencedSet<Guest> streams = new LinkedHashSet<>();

  Door(Loop loop) {
    this.loop = loop;
  }

  void add(Guest guest, boolean mayBringABid) {
    forget(guest);
    (mayBringABid ? requests : streams).add(guest);
  }

  void forget(Guest guest) {
    requests.remove(guest);
    streams.remove(guest);
  }

  int waiting() {
    return requests.size() + streams.size();
  }

  long longestWait() {
    return Math.max(longestWait(requests), longestWait(streams));
  }

  private long longestWait(SequencedSet<Guest> line) {
    return line.isEmpty() ? 0 : loop.millis() - line.getFirst().cameAt();
  }

  /** Its client hears at once, and can try another gateway or its stream. */
  void turnAwayTheLate() {
    while (longestWait(requests) >= Deadlines.TURNED_AWAY) {
      requests.removeFirst().turnAway();
    }
  }

  /**
   * Gives each line its time. While earlier arrivals wait, only one stream gets in, but requests
   * are not slowed: other clients' reads can keep a lane so for as long as a crowd loads its pages.
   */
  void letIn(boolean doEarlierWait) {
    // In a jam not all can get in, and the newest have most time left for their answers.
    letIn(requests, longestWait(requests) >= Deadlines.DOOR, REQUESTS_NANOS);
    letIn(streams, false, doEarlierWait ? 0 : STREAMS_NANOS);
  }

  private void letIn(SequencedSet<Guest> line, boolean newestFirst, long nanos) {
    long start = loop.nanos();
    for (boolean hasTime = true; hasTime && !line.isEmpty(); ) {
      (newestFirst ? line.removeLast() : line.removeFirst()).enter();
      hasTime = loop.nanos() - start < nanos;
    }
  }
}
