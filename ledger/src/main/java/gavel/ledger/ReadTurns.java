package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Answers the confirmed reads of all a node's shards, a few milliseconds' worth at a time. Readers
 * take turns, so a crowd in one sale delays only itself.
 */
final class ReadTurns {
  /** For lists, and again for other reads. One read may overrun it. */
  static final long NANOS_A_TURN = 3_000_000;

  private static final int BYTES_A_TURN = 512 << 10;

  /** A read that has waited this long for its turn is refused, before its gateway gives up. */
  static final long LONGEST_MILLIS = 1000;

  static final long MAX_BYTES = 48L << 20;

  private record Due(Reads.Read read, long since) {}

  private final Loop loop;
  private final SequencedMap<Reads.Reader, Deque<Due>> single = new LinkedHashMap<>();

  /** Apart, so that a crowd of them delays no watcher's first state and no settlement. */
  private final SequencedMap<Reads.Reader, Deque<Due>> lists = new LinkedHashMap<>();

  private long bytes;
  private boolean running;

  ReadTurns(Loop loop) {
    this.loop = loop;
  }

  /** Takes room for a read until it is answered. Those with no name get only half of the room. */
  boolean admit(Reads.Read read) {
    boolean fits = bytes + read.bytes() <= (read.reader().isStranger() ? MAX_BYTES / 2 : MAX_BYTES);
    bytes += fits ? read.bytes() : 0;
    return fits;
  }

  void refuse(Reads.Read read, Status status) {
    bytes -= read.bytes();
    read.answer().fail(status);
  }

  void confirmed(Reads.Read read) {
    (read.reader().isList() ? lists : single)
        .computeIfAbsent(read.reader(), _ -> new ArrayDeque<>())
        .add(new Due(read, loop.millis()));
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

  private void serve(SequencedMap<Reads.Reader, Deque<Due>> readers) {
    long until = loop.nanos() + NANOS_A_TURN;
    long sent = 0;
    while (!readers.isEmpty() && loop.nanos() < until && sent < BYTES_A_TURN) {
      Map.Entry<Reads.Reader, Deque<Due>> next = readers.pollFirstEntry();
      Due due = next.getValue().remove();
      if (!next.getValue().isEmpty()) {
        readers.put(next.getKey(), next.getValue());
      }
      sent += answer(due);
    }
  }

  private int answer(Due due) {
    Reads.Read read = due.read();
    if (read.of().isAbandoned()) {
      refuse(read, Status.NOT_OWNER);
      return 0;
    }
    if (loop.millis() - due.since() >= LONGEST_MILLIS) {
      refuse(read, Status.OVERLOADED);
      return 0;
    }
    bytes -= read.bytes();
    ByteString result = read.look().get();
    read.answer().give(Status.OK, result);
    return result.size();
  }
}
