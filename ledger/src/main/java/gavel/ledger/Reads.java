package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.consensus.Raft;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** An owner's reads. Each waits for a round of confirmation that began after it arrived. */
final class Reads {
  private static final int MAX_WAITING = 100_000;

  /** Anyone may ask for pages of lots, so long answers share a round only up to a limit. */
  private static final int LONG_BYTES = 4 << 10;

  private static final int LONG_BYTES_A_ROUND = 512 << 10;

  private record Read(long round, Supplier<ByteString> look, Answer answer) {}

  private final Deque<Read> waiting = new ArrayDeque<>();
  private long nextRound = 1;
  private boolean leftOver;

  void add(Supplier<ByteString> look, Answer answer) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Read(nextRound, look, answer));
    } else {
      answer.fail(Status.OVERLOADED);
    }
  }

  /** Whether some read has no round yet, or was left over from its own. */
  boolean needsRound() {
    return !waiting.isEmpty() && (leftOver || waiting.getLast().round() == nextRound);
  }

  /** Starts one round for all the reads that need one. */
  void ask(Raft raft) {
    if (needsRound()) {
      leftOver = false;
      raft.readIndex(nextRound++);
    }
  }

  void confirmed(long round) {
    long longBytes = 0;
    while (!waiting.isEmpty() && waiting.getFirst().round() <= round) {
      if (longBytes >= LONG_BYTES_A_ROUND) {
        leftOver = true;
        return;
      }
      Read read = waiting.remove();
      ByteString result = read.look().get();
      longBytes += result.size() > LONG_BYTES ? result.size() : 0;
      read.answer().give(Status.OK, result);
    }
  }

  void abandon() {
    waiting.forEach(read -> read.answer().fail(Status.NOT_OWNER));
    waiting.clear();
  }
}
