package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.FairQueue;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import java.util.HashMap;
import java.util.Map;

/**
 * Answers the confirmed reads of all a node's shards, a few milliseconds' worth at a time. Crowds
 * take turns, and so do the readers in each, so a crowd in one sale delays only itself.
 */
public final class ReadTurns {
  /** For lists, and again for other reads. One read may overrun it. */
  static final long NANOS_A_TURN = 3_000_000;

  private static final int BYTES_A_TURN = 512 << 10;

  /** A read that has waited this long for its turn is refused, before its gateway gives up. */
  static final long LONGEST_MILLIS = Deadlines.TURN;

  static final long MAX_BYTES = 48L << 20;

  private record Due(ConfirmedReads.Read read, long since) {}

  private final Loop loop;
  private final FairQueue<ConfirmedReads.Crowd, Due> single = new FairQueue<>();

  /** Apart, so that a crowd of them delays no watcher's first state and no settlement. */
  private final FairQueue<ConfirmedReads.Crowd, Due> lists = new FairQueue<>();

  private final Map<ConfirmedReads.Crowd, Long> bytesByCrowd = new HashMap<>();
  private long bytes;
  private boolean running;

  public ReadTurns(Loop loop) {
    this.loop = loop;
  }

  /**
   * Takes room for a read until it is answered. A crowd may hold only as much as it leaves free, so
   * there is always some for one that holds none.
   */
  boolean admit(ConfirmedReads.Read read) {
    long held = bytesByCrowd.getOrDefault(read.reader().crowd(), 0L) + read.bytes();
    boolean fits = held <= MAX_BYTES - bytes - read.bytes();
    if (fits) {
      charge(read, read.bytes());
    }
    return fits;
  }

  private void charge(ConfirmedReads.Read read, long more) {
    bytes += more;
    bytesByCrowd.merge(
        read.reader().crowd(), more, (held, _) -> held == -more ? null : held + more);
  }

  void refuse(ConfirmedReads.Read read, Status status) {
    charge(read, -read.bytes());
    read.answer().fail(status);
  }

  void confirmed(ConfirmedReads.Read read) {
    ConfirmedReads.Crowd crowd = read.reader().crowd();
    (crowd.isList() ? lists : single)
        .add(crowd, read.reader().name(), new Due(read, loop.millis()));
    if (!running) {
      running = true;
      loop.execute(this::turn);
    }
  }

  void turn() {
    serve(single);
    serve(lists);
    running = !single.isEmpty() || !lists.isEmpty();
    if (running) {
      loop.schedule(0, this::turn);
    }
  }

  private void serve(FairQueue<ConfirmedReads.Crowd, Due> line) {
    long until = loop.nanos() + NANOS_A_TURN;
    long sent = 0;
    while (!line.isEmpty() && loop.nanos() < until && sent < BYTES_A_TURN) {
      sent += answer(line.next());
    }
  }

  private int answer(Due due) {
    ConfirmedReads.Read read = due.read();
    if (read.of().isAbandoned()) {
      refuse(read, Status.NOT_OWNER);
      return 0;
    }
    if (loop.millis() - due.since() >= LONGEST_MILLIS) {
      refuse(read, Status.OVERLOADED);
      return 0;
    }
    ByteString result = GuardedRead.orNull(read.look());
    if (result == null) {
      refuse(read, Status.OVERLOADED);
      return 0;
    }
    charge(read, -read.bytes());
    read.answer().give(Status.OK, result);
    return result.size();
  }
}
