package gavel.gateway.broadcaster;

import gavel.gateway.admission.Pressure;
import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Reads the sockets in short slices, so that no input holds up the sweep or the links. Streams that
 * may bid have their own time in each turn. Of the rest, clients who have had a handshake go first,
 * since that work is then not wasted.
 */
final class Input implements Pressure {
  private static final long BIDDERS_SLICE_NANOS = 8_000_000;
  private static final long SLICE_NANOS = 2_000_000;
  private static final long SHUT_TURN_NANOS = 5_000_000;

  /** So many waiting handshakes are a crowd, which lasts until there have long been fewer. */
  private static final int CROWD = 256;

  private static final long CROWD_LINGERS_NANOS = 500_000_000;

  /** One poll reports at least 4,096 sockets, and each that is full doubles the next. */
  private static final int POLLS_TO_SEE_ALL = 3;

  /** A task that runs once bidders have had so many turns. */
  private record Marker(long turns, Runnable task) {}

  private final Loop loop;
  private final BooleanSupplier shut;
  private final Queue<ClientSocket> bidders = new ArrayDeque<>();
  private final Queue<ClientSocket> known = new ArrayDeque<>();
  private final Queue<ClientSocket> newcomers = new ArrayDeque<>();
  private final Queue<Marker> markers = new ArrayDeque<>();
  private final Runnable turn = this::readTurn;
  private boolean planned;
  private long biddersTurns;
  private long spentNanos;
  private long crowdUntil;

  /** All input waits while {@code shut} holds, which it must not do for long. */
  Input(Loop loop, BooleanSupplier shut) {
    this.loop = loop;
    this.shut = shut;
    crowdUntil = loop.nanos();
  }

  void add(ClientSocket socket) {
    if (!socket.awaitsTurn) {
      socket.awaitsTurn = true;
      (socket.isNew() ? newcomers : socket.mayBid() ? bidders : known).add(socket);
      if (!planned) {
        planned = true;
        loop.execute(turn);
      }
    }
  }

  /** Runs a task once every stream that may bid, and now has input, has been read or is paused. */
  void afterReading(Runnable task) {
    afterPolls(POLLS_TO_SEE_ALL, task);
  }

  private void afterPolls(int polls, Runnable task) {
    if (polls > 0) {
      loop.schedule(0, () -> afterPolls(polls - 1, task));
    } else {
      markers.add(new Marker(biddersTurns + bidders.size(), task));
      passMarkers();
    }
  }

  private void passMarkers() {
    while (!markers.isEmpty() && markers.element().turns() <= biddersTurns) {
      markers.remove().task().run();
    }
  }

  private void readTurn() {
    if (shut.getAsBoolean()) {
      loop.schedule(SHUT_TURN_NANOS, turn);
      return;
    }
    readBidders();
    readOthers();
    planned = !bidders.isEmpty() || !known.isEmpty() || !newcomers.isEmpty();
    if (planned) {
      loop.schedule(0, turn);
    }
  }

  /** The sweep is owed nothing for this time, or a busy turn would lengthen the next. */
  private void readBidders() {
    long start = loop.nanos();
    while (!bidders.isEmpty() && loop.nanos() - start < BIDDERS_SLICE_NANOS) {
      read(bidders.remove());
      biddersTurns++;
    }
    passMarkers();
  }

  private void readOthers() {
    long start = loop.nanos();
    if (newcomers.size() >= CROWD) {
      crowdUntil = start + CROWD_LINGERS_NANOS;
    }
    // One newcomer is let in however much the others say.
    ClientSocket next = newcomers.isEmpty() ? known.poll() : newcomers.poll();
    while (next != null) {
      read(next);
      boolean hasTime = loop.nanos() - start < SLICE_NANOS;
      next = !hasTime ? null : known.isEmpty() ? newcomers.poll() : known.poll();
    }
    spentNanos += loop.nanos() - start;
  }

  private static void read(ClientSocket socket) {
    socket.awaitsTurn = false;
    socket.read();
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
