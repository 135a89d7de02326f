package gavel.gateway.broadcaster;

import gavel.gateway.admission.Pressure;
import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Reads the sockets in short slices, so that neither a crowd's handshakes nor its joins hold up the
 * sweep or the links. Clients who have had a handshake go first, since that work is then not
 * wasted.
 */
final class Input implements Pressure {
  private static final long SLICE_NANOS = 2_000_000;

  /** So many waiting handshakes are a crowd, which lasts until there have long been fewer. */
  private static final int CROWD = 256;

  private static final long CROWD_LINGERS_NANOS = 500_000_000;

  private final Loop loop;
  private final Queue<ClientSocket> known = new ArrayDeque<>();
  private final Queue<ClientSocket> newcomers = new ArrayDeque<>();
  private final Runnable slice = this::readSlice;
  private boolean planned;
  private long spentNanos;
  private long crowdUntil;

  Input(Loop loop) {
    this.loop = loop;
    crowdUntil = loop.nanos();
  }

  void add(ClientSocket socket) {
    if (!socket.awaitsTurn) {
      socket.awaitsTurn = true;
      (socket.isNew() ? newcomers : known).add(socket);
      if (!planned) {
        planned = true;
        loop.execute(slice);
      }
    }
  }

  private void readSlice() {
    long start = loop.nanos();
    if (newcomers.size() >= CROWD) {
      crowdUntil = start + CROWD_LINGERS_NANOS;
    }
    // One newcomer is let in however much the others say.
    ClientSocket next = newcomers.isEmpty() ? known.poll() : newcomers.poll();
    while (next != null) {
      next.awaitsTurn = false;
      next.read();
      boolean hasTime = loop.nanos() - start < SLICE_NANOS;
      next = !hasTime ? null : known.isEmpty() ? newcomers.poll() : known.poll();
    }
    spentNanos += loop.nanos() - start;
    planned = !known.isEmpty() || !newcomers.isEmpty();
    if (planned) {
      loop.schedule(0, slice);
    }
  }

  @Override
  public long lowerRanksNanos() {
    return spentNanos;
  }

  @Override
  public boolean isCrowdArriving() {
    return crowdUntil - loop.nanos() > 0;
  }
}
