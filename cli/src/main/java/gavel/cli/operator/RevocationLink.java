package gavel.cli.operator;

import gavel.cli.Secrets;
import gavel.gateway.auth.Revocations;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.transport.NettyLoop;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings revocations to a process that is no gateway. It links as a command does, since owners
 * would wait for a gateway's link before closing a lot.
 */
public final class RevocationLink implements AutoCloseable {
  private static final long PATIENCE_MILLIS = 2_500;

  private final EventLoopGroup thread = Sockets.loops("revocations", 1);
  private final NettyLoop loop = new NettyLoop(thread.next());
  private final List<String> seeds;
  private final Secrets secrets;
  private final CompletableFuture<Void> firstRead;
  private @Nullable Ledgers ledgers;
  private int turn;
  private int unanswered;

  public RevocationLink(List<String> seeds, Secrets secrets, Revocations list) {
    this.seeds = seeds;
    this.secrets = secrets;
    firstRead = list.follow(this::ask, loop);
  }

  /** Waits a little, so that a request that comes just after a start need not be refused. */
  public void awaitFirstRead() {
    firstRead.copy().completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  private void ask(Ask ask, Consumer<Outcome<Answer>> done) {
    var _ =
        askNextSeed(ask)
            // Links that have been closed keep no time.
            .completeOnTimeout(Ledgers.SILENCE, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
            .thenAcceptAsync(
                answer -> {
                  unanswered = answer.equals(Ledgers.SILENCE) ? unanswered + 1 : 0;
                  done.accept(outcome(answer));
                },
                loop::execute);
  }

  private CompletableFuture<Answer> askNextSeed(Ask ask) {
    // A restore gives the seeds a new cluster's id, and this process runs through it.
    if (unanswered >= seeds.size()) {
      unanswered = 0;
      unlink();
    }
    try {
      if (ledgers == null) {
        ledgers = Ledgers.of(seeds, secrets);
      }
      return ledgers.ask(seeds.get(Math.floorMod(turn++, seeds.size())), ask);
    } catch (gavel.cli.Failure seedsAreDivided) {
      return CompletableFuture.completedFuture(Ledgers.SILENCE);
    }
  }

  private void unlink() {
    if (ledgers != null) {
      ledgers.close();
      ledgers = null;
    }
  }

  private static Outcome<Answer> outcome(Answer answer) {
    return answer.getStatus() == Answer.Status.UNAVAILABLE
        ? new Outcome.Failed<>(Failure.NO_QUORUM)
        : new Outcome.Done<>(answer);
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    unlink();
  }
}
