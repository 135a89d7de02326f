package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.consensus.Raft;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/** An owner's reads. Each waits for a round of confirmation that began after it arrived. */
final class Reads {
  private static final int MAX_WAITING = 100_000;

  /** Anyone may ask for pages of lots, so long answers share a round only up to a limit. */
  private static final int LONG_BYTES = 4 << 10;

  private static final int LONG_BYTES_A_ROUND = 512 << 10;

  /** So do slow ones: a search may read thousands of lots, and answer with none. */
  private static final long SLOW_NANOS = 250_000;

  private static final long SLOW_NANOS_A_ROUND = 5_000_000;

  private record Read(long round, Supplier<ByteString> look, Answer answer) {}

  private final Loop loop;
  private final Deque<Read> single = new ArrayDeque<>();

  /** Apart, so that a crowd of them delays no watcher's first state and no settlement. */
  private final Deque<Read> lists = new ArrayDeque<>();

  private long nextRound = 1;
  private boolean needsRound;

  Reads(Loop loop) {
    this.loop = loop;
  }

  void add(Supplier<ByteString> look, Answer answer, boolean isList) {
    Deque<Read> waiting = isList ? lists : single;
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Read(nextRound, look, answer));
      needsRound = true;
    } else {
      answer.fail(Status.OVERLOADED);
    }
  }

  /** Whether some read has no round yet, or was left over from its own. */
  boolean needsRound() {
    return needsRound;
  }

  /** Starts one round for all the reads that need one. */
  void ask(Raft raft) {
    if (needsRound()) {
      needsRound = false;
      raft.readIndex(nextRound++);
    }
  }

  void confirmed(long round) {
    answer(single, round);
    answer(lists, round);
    needsRound &= !single.isEmpty() || !lists.isEmpty();
  }

  private void answer(Deque<Read> waiting, long round) {
    long longBytes = 0;
    long slowNanos = 0;
    while (!waiting.isEmpty() && waiting.getFirst().round() <= round) {
      if (longBytes >= LONG_BYTES_A_ROUND || slowNanos >= SLOW_NANOS_A_ROUND) {
        needsRound = true;
        return;
      }
      Read read = waiting.remove();
      long start = loop.nanos();
      ByteString result = read.look().get();
      long took = loop.nanos() - start;
      slowNanos += took > SLOW_NANOS ? took : 0;
      longBytes += result.size() > LONG_BYTES ? result.size() : 0;
      read.answer().give(Status.OK, result);
    }
  }

  void abandon() {
    for (Deque<Read> waiting : List.of(single, lists)) {
      waiting.forEach(read -> read.answer().fail(Status.NOT_OWNER));
      waiting.clear();
    }
    needsRound = false;
  }
}
