package gavel.gateway.broadcaster;

import gavel.gateway.admission.Line;
import gavel.gateway.admission.Pressure;
import gavel.gateway.api.Api;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.routing.Share;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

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

  /** Outlasts a restart of the ledgers, and ends before a page gives its dial up. */
  private static final long PUT_OFF_MILLIS = 15_000;

  private static final long PUT_OFF_POLL_NANOS = 20_000_000;

  /** A crowd lasts until there have long been fewer. */
  private static final long CROWD_LINGERS_NANOS = 500_000_000;

  /** One poll reports at least 4,096 sockets, and each that is full doubles the next. */
  private static final int POLLS_TO_SEE_ALL = 3;

  final Hellos hellos;

  private final Loop loop;
  private final Intake intake;
  private final Shared shared;
  private final Loop clock;
  private final long startedAt;
  private final Batches batches;
  private final Rush rush;
  private final Line<ClientSocket> bidders = new Line<>(Input::read);
  private final Queue<ClientSocket> known = new ArrayDeque<>();
  private final Newcomers<ClientSocket> newcomers;
  private final Runnable turn = this::readTurn;
  private boolean planned;
  private long spentNanos;
  private long crowdUntil;

  Input(Shared shared, Loop loop, Loop forHellos, Api.Lane api, BooleanSupplier sweepIsBehind) {
    hellos = new Hellos(loop::execute, forHellos::execute, shared::certificates, this::plan);
    newcomers = new Newcomers<>(hellos::hasRoom, this::putsStreamsOff, shared.places::isTrulyFull);
    this.shared = shared;
    clock = api.loop();
    startedAt = clock.millis();
    this.loop = loop;
    intake = api.router().intake();
    batches = new Batches(loop, sweepIsBehind, this::plan);
    rush = new Rush(loop.nanos());
    crowdUntil = loop.nanos();
    intake.readsWith(task -> afterPolls(POLLS_TO_SEE_ALL, task));
    intake.queuesWith(bidders::eachOldest);
    planOnceStreamsAreLetIn();
  }

  /**
   * Whether a request for a stream should wait. A page that joins before its token can be taken
   * signs in again each second, and then needs all its states afresh.
   */
  boolean putsStreamsOff() {
    return shared.starting
        || (!shared.tokens.revocations().hasBeenRead()
            && clock.millis() - startedAt < PUT_OFF_MILLIS);
  }

  private void planOnceStreamsAreLetIn() {
    if (putsStreamsOff()) {
      loop.schedule(PUT_OFF_POLL_NANOS, this::planOnceStreamsAreLetIn);
    } else {
      plan();
    }
  }

  void add(ClientSocket socket) {
    if (!socket.awaitsTurn) {
      socket.awaitsTurn = true;
      Stream bidder = socket.bidder();
      if (bidder == null) {
        socket.awaitsSince = loop.millis();
        if (socket.isNew()) {
          newcomers.add(socket);
        } else {
          known.add(socket);
        }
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
    return batches.isDue(known.size() + newcomers.due());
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
    ClientSocket first = newcomers.first();
    if (first != null) {
      intake.waitedAtDoor(loop.millis() - first.awaitsSince);
    }
    if (shared.tokens.revocations().isInDoubt()) {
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
    if (newcomers.size() >= Newcomers.CROWD) {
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
    if (known.isEmpty() && newcomers.size() == 0) {
      rush.end();
      batches.allRead();
    }
  }

  private boolean readNewcomer() {
    ClientSocket next = newcomers.next();
    if (next != null) {
      read(next);
    }
    return next != null;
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
