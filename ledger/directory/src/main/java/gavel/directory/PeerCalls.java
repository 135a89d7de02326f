package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.Region;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.wire.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Questions to other ledger nodes. Each gets an answer, if only that time ran out. */
final class PeerCalls {
  private static final int MAX_PENDING = 10_000;

  private static final long LISTEN_NANOS = 10 * Deadlines.PEER_CALL * 1_000_000;

  private static final Answer SILENCE = ControlAnswers.unavailable("no answer");

  private final Loop loop;
  private final long timeoutNanos;
  private final BiConsumer<Node, Control> sender;
  private final Map<Long, Consumer<Answer>> pending = new HashMap<>();
  private long nextId;

  /** A random first id keeps answers meant for an earlier process from being taken for ours. */
  PeerCalls(Loop loop, Region region, long firstId, BiConsumer<Node, Control> sender) {
    this.loop = loop;
    // The question may cross the world, and so may the quorum that confirms its answer.
    timeoutNanos = (Deadlines.PEER_CALL + 2 * region.ceilingMillis()) * 1_000_000;
    this.nextId = firstId;
    this.sender = sender;
  }

  void ask(Node to, Ask ask, Consumer<Answer> done) {
    if (pending.size() >= MAX_PENDING) {
      loop.execute(() -> done.accept(SILENCE));
      return;
    }
    long id = nextId++;
    long deadline = loop.nanos() + timeoutNanos;
    // An answer that waited out a pause in a socket's buffer is no longer news.
    pending.put(id, answer -> done.accept(loop.nanos() > deadline ? SILENCE : answer));
    loop.schedule(timeoutNanos, () -> answered(id, SILENCE));
    sender.accept(to, Control.newBuilder().setId(id).setAsk(ask).build());
  }

  /**
   * For a question whose answer is as good however late it comes. {@code done} hears that time has
   * run out as usual, so that it can ask again, and may then be given the answer too.
   */
  void askAndKeepListening(Node to, Ask ask, Consumer<Answer> done) {
    if (pending.size() >= MAX_PENDING) {
      loop.execute(() -> done.accept(SILENCE));
      return;
    }
    long id = nextId++;
    pending.put(id, done);
    loop.schedule(
        timeoutNanos,
        () -> {
          if (pending.containsKey(id)) {
            done.accept(SILENCE);
            loop.schedule(LISTEN_NANOS, () -> pending.remove(id));
          }
        });
    sender.accept(to, Control.newBuilder().setId(id).setAsk(ask).build());
  }

  void answered(long id, Answer answer) {
    Consumer<Answer> done = pending.remove(id);
    if (done != null) {
      done.accept(answer);
    }
  }
}
