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

  private record Read(long round, Supplier<ByteString> look, Answer answer) {}

  private final Deque<Read> waiting = new ArrayDeque<>();
  private long nextRound = 1;

  void add(Supplier<ByteString> look, Answer answer) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Read(nextRound, look, answer));
    } else {
      answer.fail(Status.OVERLOADED);
    }
  }

  /** Starts one round for all the reads that have none yet. */
  void ask(Raft raft) {
    if (!waiting.isEmpty() && waiting.getLast().round() == nextRound) {
      raft.readIndex(nextRound++);
    }
  }

  void confirmed(long round) {
    while (!waiting.isEmpty() && waiting.getFirst().round() <= round) {
      Read read = waiting.remove();
      read.answer().give(Status.OK, read.look().get());
    }
  }

  void abandon() {
    waiting.forEach(read -> read.answer().fail(Status.NOT_OWNER));
    waiting.clear();
  }
}
