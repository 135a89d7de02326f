package gavel.cli.operator;

import gavel.cli.Secrets;
import gavel.gateway.auth.Revocations;
import gavel.ports.Deadlines;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Brings revocations to a process that is no gateway. It links as a command does, since owners
 * would wait for a gateway's link before closing a lot.
 */
public final class RevocationLink implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 2_500;
  private static final int MOST_LEARNT_SEEDS = 3;

  private final EventLoopGroup thread = Sockets.loops("revocations", 1);
  private final NettyLoop loop = new NettyLoop(thread.next());
  private final boolean learnsSeeds;
  private final Revocations list;
  private final Secrets secrets;
  private final CompletableFuture<Void> seeded = new CompletableFuture<>();
  private volatile CompletableFuture<Void> firstRead = CompletableFuture.completedFuture(null);
  private volatile List<String> seeds;
  private @Nullable Ledgers ledgers;
  private boolean following;
  private int turn;
  private int unanswered;

  /** With no seeds, it asks the ledgers that announce themselves. */
  public RevocationLink(List<String> seeds, Secrets secrets, Revocations list) {
    this.seeds = seeds;
    this.secrets = secrets;
    this.list = list;
    learnsSeeds = seeds.isEmpty() && secrets.hasCluster();
    if (!seeds.isEmpty()) {
      follow();
    } else if (learnsSeeds) {
      var _ = seeded.completeOnTimeout(null, Deadlines.BOOKS_CALLED, TimeUnit.MILLISECONDS);
    } else {
      LoggerFactory.getLogger(RevocationLink.class)
          .warn("without the cluster secret, revoked tokens are taken here until they expire");
      seeded.complete(null);
    }
  }

  /** Any thread may call it. */
  public synchronized void announced(String address) {
    if (learnsSeeds && !seeds.contains(address)) {
      seeds = Stream.concat(Stream.of(address), seeds.stream()).limit(MOST_LEARNT_SEEDS).toList();
      expectAnnouncement();
    }
  }

  /** From now on no token is taken until a ledger has given the list. */
  public synchronized void expectAnnouncement() {
    if (learnsSeeds && !following) {
      following = true;
      follow();
    }
  }

  private void follow() {
    firstRead = list.follow(this::ask, () -> true, loop);
    seeded.complete(null);
  }

  /**
   * Waits a little, so that a request that comes just after a start or a stall is judged rightly.
   */
  public void awaitCurrentList() {
    seeded.join();
    firstRead.copy().completeOnTimeout(null, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
    while (list.isInDoubt()) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  private void ask(Ask ask, Consumer<Outcome<Answer>> done) {
    var _ =
        askNextSeed(ask)
            // Links that have been closed keep no time.
            .completeOnTimeout(Ledgers.SILENCE, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .thenAcceptAsync(
                answer -> {
                  unanswered = answer.equals(Ledgers.SILENCE) ? unanswered + 1 : 0;
                  done.accept(outcome(answer));
                },
                loop::execute);
  }

  private CompletableFuture<Answer> askNextSeed(Ask ask) {
    if (seeds.isEmpty()) {
      return CompletableFuture.completedFuture(Ledgers.SILENCE);
    }
    // A restore gives the seeds a new cluster's id, and this process runs through it.
    if (unanswered >= seeds.size()) {
      unanswered = 0;
      unlink();
    }
    try {
      if (ledgers == null) {
        ledgers = Ledgers.of(seeds, secrets);
      }
      List<String> known = seeds;
      return ledgers.ask(known.get(Math.floorMod(turn++, known.size())), ask);
    } catch (gavel.cli.CommandFailure seedsAreDivided) {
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
