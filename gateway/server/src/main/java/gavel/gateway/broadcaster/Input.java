package gavel.gateway.broadcaster;

import gavel.gateway.admission.Line;
import gavel.gateway.admission.Pressure;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.routing.Share;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Reads the sockets in short slices, so that no input holds up the sweep or the links. Streams that
 * may bid have their own time in each turn, which the houses share. Of the rest, clients who have
 * had a handshake go first, since that work is then not wasted.
 */
final class Input implements Pressure {
  private static final long BIDDERS_SLICE_NANOS = 8_000_000;
  private static final long SLICE_NANOS = 4_000_000;
  private static final long RUSH_SLICE_NANOS = 12_000_000;
  private static final long SHUT_TURN_NANOS = 5_000_000;

  /** So many waiting handshakes are a crowd, which lasts until there have long been fewer. */
  private static final int CROWD = 256;

  private static final long CROWD_LINGERS_NANOS = 500_000_000;

  /** One poll reports at least 4,096 sockets, and each that is full doubles the next. */
  private static final int POLLS_TO_SEE_ALL = 3;

  final Hellos hellos;

  private final Loop loop;
  private final Intake intake;
  private final BooleanSupplier shut;
  private final Batches batches;
  private final Rush rush;
  private final Line<ClientSocket> bidders = new Line<>(Input::read);
  private final Queue<ClientSocket> known = new ArrayDeque<>();
  private final Queue<ClientSocket> newcomers = new ArrayDeque<>();
  private final Runnable turn = this::readTurn;
  private boolean planned;
  private long spentNanos;
  private long crowdUntil;

  /** All input waits while {@code shut} holds, which it must not do for long. */
  Input(
      Loop loop,
      Intake intake,
      Function<Runnable, Hellos> hellos,
      BooleanSupplier shut,
      BooleanSupplier sweepIsBehind) {
    this.hellos = hellos.apply(this::plan);
    this.loop = loop;
    this.intake = intake;
    this.shut = shut;
    batches = new Batches(loop, sweepIsBehind, this::plan);
    rush = new Rush(loop.nanos());
    crowdUntil = loop.nanos();
    intake.readsWith(task -> afterPolls(POLLS_TO_SEE_ALL, task));
    intake.queuesWith(bidders::eachOldest);
  }

  void add(ClientSocket socket) {
    if (!socket.awaitsTurn) {
      socket.awaitsTurn = true;
      Stream bidder = socket.bidder();
      if (bidder == null) {
        socket.awaitsSince = loop.millis();
        (socket.isNew() ? newcomers : known).add(socket);
      } else {
        socket.queuedFrom = intake.seenThrough();
        // Only its house's closes wait for a share's line.
        Share share = bidder.onlyHouse().isEmpty() ? Share.UNKNOWN : bidder.share();
        bidders.add(socket, share, socket.queuedFrom);
      }
      plan();
    }
  }

  private void plan() {
    if (!planned && (!bidders.isEmpty() || areOthersDue())) {
      planned = true;
      loop.execute(turn);
    }
  }

  private boolean areOthersDue() {
    return batches.isDue(known.size() + (hellos.hasRoom() ? newcomers.size() : 0));
  }

  /** Runs a task once every stream that may bid, and now has input, is in line, read or paused. */
  private void afterPolls(int polls, Runnable task) {
    if (polls > 0) {
      loop.schedule(0, () -> afterPolls(polls - 1, task));
    } else {
      task.run();
    }
  }

  private void readTurn() {
    if (!newcomers.isEmpty()) {
      intake.waitedAtDoor(loop.millis() - newcomers.element().awaitsSince);
    }
    if (shut.getAsBoolean()) {
      loop.schedule(SHUT_TURN_NANOS, turn);
      return;
    }
    // The sweep is owed nothing for this time, or a busy turn would lengthen the next.
    bidders.serve(loop, BIDDERS_SLICE_NANOS);
    if (areOthersDue()) {
      readOthers();
    }
    planned = !bidders.isEmpty() || areOthersDue();
    if (planned) {
      loop.schedule(0, turn);
    }
  }

  private void readOthers() {
    long start = loop.nanos();
    if (newcomers.size() >= CROWD) {
      crowdUntil = start + CROWD_LINGERS_NANOS;
    }
    boolean isRush = rush.isOn(newcomers.size(), start);
    long slice = isRush ? RUSH_SLICE_NANOS : SLICE_NANOS;
    // One newcomer is let in however much the others say.
    readNewcomer();
    while (loop.nanos() - start < slice) {
      if (!known.isEmpty()) {
        read(known.remove());
      } else if (!readNewcomer()) {
        break;
      }
    }
    hellos.flush();
    if (isRush) {
      rush.spend(loop.nanos() - start);
    } else {
      spentNanos += loop.nanos() - start;
    }
    if (known.isEmpty() && newcomers.isEmpty()) {
      rush.end();
      batches.allRead();
    }
  }

  private boolean readNewcomer() {
    boolean isDue = !newcomers.isEmpty() && hellos.hasRoom();
    if (isDue) {
      read(newcomers.remove());
    }
    return isDue;
  }

  private static void read(ClientSocket socket) {
    socket.awaitsTurn = false;
    socket.read();
    if (!socket.awaitsTurn) {
      socket.queuedFrom = Long.MAX_VALUE;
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
