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

/**
 * Brings revocations to a process that is no gateway. It links as a command does, since owners
 * would wait for a gateway's link before closing a lot.
 */
public final class RevocationLink implements AutoCloseable {
  private static final long PATIENCE_MILLIS = 2_500;

  private final EventLoopGroup thread = Sockets.loops("revocations", 1);
  private final NettyLoop loop = new NettyLoop(thread.next());
  private final List<String> seeds;
  private final Ledgers ledgers;
  private final CompletableFuture<Void> firstRead;
  private int turn;

  public RevocationLink(List<String> seeds, Secrets secrets, Revocations list) {
    this.seeds = seeds;
    ledgers = Ledgers.of(seeds, secrets);
    firstRead = list.follow(this::ask, loop);
  }

  /** Waits a little, so that a request that comes just after a start need not be refused. */
  public void awaitFirstRead() {
    firstRead.copy().completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  private void ask(Ask ask, Consumer<Outcome<Answer>> done) {
    var _ =
        ledgers
            .ask(seeds.get(Math.floorMod(turn++, seeds.size())), ask)
            .thenApply(RevocationLink::outcome)
            .thenAcceptAsync(done, loop::execute);
  }

  private static Outcome<Answer> outcome(Answer answer) {
    return answer.getStatus() == Answer.Status.UNAVAILABLE
        ? new Outcome.Failed<>(Failure.NO_QUORUM)
        : new Outcome.Done<>(answer);
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    ledgers.close();
  }
}
