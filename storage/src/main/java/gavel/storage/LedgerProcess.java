package gavel.storage;

import gavel.ledger.LedgerNode;
import gavel.ports.SettlementSink;
import gavel.transport.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ledger node that has a process to itself. Any failure stops the process at once. */
public final class LedgerProcess implements AutoCloseable {
  /** The start of the name of every thread that runs a rehearsal, whose log lines mean nothing. */
  public static final String REHEARSAL_THREADS = "rehearsal";

  private static final Logger LOG = LoggerFactory.getLogger(LedgerProcess.class);

  /** EX_SOFTWARE. */
  private static final int FAILED = 70;

  private static final int LONGEST_WAIT_SECONDS = 20;
  private static final int QUIET_COMMANDS_A_SECOND = 20;

  private final LedgerServer server;
  private final Thread rehearsal;

  private LedgerProcess(LedgerServer server, Thread rehearsal) {
    this.server = server;
    this.rehearsal = rehearsal;
  }

  /** Returns once the node is serving. It warms up in the background. */
  public static LedgerProcess start(LedgerConfig config, SettlementSink accounts)
      throws IOException {
    NettyNetwork.preload(config.listen());
    boolean restarting = DataFolder.hasState(config.dataDir());
    RocksDatabase.loadLibrary();
    var server = new LedgerServer("ledger", config, accounts, LedgerProcess::halt);
    Path scratch = config.dataDir().resolve("rehearsal");
    Runnable warmUp =
        () -> {
          if (!restarting || awaitLull(server)) {
            rehearse(scratch);
          }
        };
    return new LedgerProcess(server, Thread.ofPlatform().name("warm-up").daemon().start(warmUp));
  }

  /** Starts unpacking the database's library, which {@link #start} would otherwise wait for. */
  public static void preload() {
    // Any failure happens again in start, which reports it.
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              RocksDatabase.loadLibrary();
              return null;
            }));
  }

  /**
   * After a restart, bidders and a backlog are waiting, and they come first.
   *
   * @return false if real traffic has kept the node busy, and so has warmed it
   */
  private static boolean awaitLull(LedgerServer server) {
    long before = 0;
    for (int second = 0; second < LONGEST_WAIT_SECONDS; second++) {
      LockSupport.parkNanos(1_000_000_000);
      long commands = server.ask(LedgerNode::commands).join();
      boolean quiet = commands - before <= QUIET_COMMANDS_A_SECOND;
      if (quiet && second > 1 && server.ask(node -> node.agent().ready()).join()) {
        return true;
      }
      before = commands;
    }
    return before < RehearsalSale.BIDS;
  }

  private static void rehearse(Path scratch) {
    try {
      LOG.atInfo().addKeyValue("rehearsed_bids", Rehearsal.run(scratch)).log("warm");
    } catch (IOException | RuntimeException e) {
      LOG.warn("could not warm up, so the first bids will be slower", e);
    }
  }

  /** Whether the first storm will be as fast as any other. */
  public boolean isWarm() {
    return !rehearsal.isAlive();
  }

  /** Asks the node something on its own thread. */
  public <T> CompletableFuture<T> ask(Function<LedgerNode, T> question) {
    return server.ask(question);
  }

  /** Halting loses nothing that was promised, and carrying on after a failed sync might. */
  private static void halt(Throwable failure) {
    try {
      LOG.error("stopping: {}", failure.getMessage(), failure);
    } finally {
      Runtime.getRuntime().halt(FAILED);
    }
  }

  /** Hands this node's shards to other replicas. The process should exit next. */
  @Override
  public void close() {
    server.handOver();
  }
}
