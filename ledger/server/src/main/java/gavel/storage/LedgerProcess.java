package gavel.storage;

import gavel.ledger.LedgerNode;
import gavel.ports.SettlementSink;
import gavel.transport.NettyNetwork;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ledger node that has a process to itself. Any failure stops the process at once. */
public final class LedgerProcess implements AutoCloseable {
  /** The start of the name of every thread that runs a warm-up, whose log lines mean nothing. */
  public static final String WARM_UP_THREADS = "rehearsal";

  private static final Logger LOG = LoggerFactory.getLogger(LedgerProcess.class);

  /** EX_SOFTWARE. */
  private static final int FAILED = 70;

  private static final int LONGEST_WAIT_SECONDS = 20;
  private static final int QUIET_COMMANDS_A_SECOND = 20;

  private final LedgerServer server;
  private final Thread warmUp;

  private LedgerProcess(LedgerServer server, Thread warmUp) {
    this.server = server;
    this.warmUp = warmUp;
  }

  /** Returns once the node is serving. It warms up in the background. */
  public static LedgerProcess start(LedgerConfig config, SettlementSink accounts)
      throws IOException {
    NettyNetwork.preload(config.listen());
    boolean founding =
        !config.settings().place().founders().isEmpty() && !DataFolder.hasState(config.dataDir());
    RocksDatabase.loadLibrary();
    var server = new LedgerServer("ledger", config, accounts, LedgerProcess::halt);
    server.setCold(true);
    server.logStalls();
    Thread.ofPlatform().name("core-watch").daemon().start(() -> watchCores(server));
    Path scratch = DataFolder.warmUpIn(config.dataDir());
    Runnable warmUp =
        () -> {
          if (founding || awaitLull(server)) {
            warmUp(scratch, server);
          }
          server.setCold(false);
        };
    return new LedgerProcess(server, Thread.ofPlatform().name("warm-up").daemon().start(warmUp));
  }

  /** Whether a node has given this data folder up, so that its next start begins empty. */
  public static boolean willSetAside(Path dataDir) {
    return DataFolder.isMarkedDamaged(dataDir);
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

  private static void watchCores(LedgerServer server) {
    Path proc = Path.of("/proc");
    CoreTimes before = null;
    while (true) {
      CoreTimes now = CoreTimes.read(proc);
      server.secondPassed(now != null && before != null && now.isCrowdedSince(before));
      before = now;
      LockSupport.parkNanos(1_000_000_000);
    }
  }

  /**
   * In a running cluster, catching up comes first. So do bidders and a backlog, unless other nodes
   * are serving them.
   *
   * @return false if real traffic has kept the node busy, and so has warmed it
   */
  private static boolean awaitLull(LedgerServer server) {
    long before = 0;
    for (int second = 0; second < LONGEST_WAIT_SECONDS; second++) {
      do {
        LockSupport.parkNanos(1_000_000_000);
      } while (server.ask(LedgerNode::isCatchingUp).join());
      long commands = server.ask(LedgerNode::commands).join();
      boolean quiet = commands - before <= QUIET_COMMANDS_A_SECOND;
      if (server.ask(LedgerNode::isSpare).join()
          || (quiet && second > 1 && server.ask(node -> node.agent().ready()).join())) {
        return true;
      }
      before = commands;
    }
    return before < LedgerWarmUp.SPARSE.bids();
  }

  private static void warmUp(Path scratch, LedgerServer server) {
    var rightOfWay = new RightOfWay();
    try {
      int bids = LedgerWarmUp.run(scratch, () -> server.ask(rightOfWay::isNeededBy));
      // Frees the pages that the warm-up touched, or real work would have to fault in new ones.
      System.gc();
      LOG.atInfo().addKeyValue("rehearsed_bids", bids).log("warm");
    } catch (IOException | RuntimeException e) {
      LOG.atWarn()
          .addKeyValue("cause", e)
          .log("could not warm up, so the first bids will be slower");
    }
  }

  /** Whether the first storm will be as fast as any other. */
  public boolean isWarm() {
    return !warmUp.isAlive();
  }

  /** Asks the node something on its own thread. */
  public <T> CompletableFuture<T> ask(Function<LedgerNode, T> question) {
    return server.ask(question);
  }

  /** Halting loses nothing that was promised, and carrying on after a failed sync might. */
  static void halt(Throwable failure) {
    try {
      LOG.error("stopping: {}", failure.getMessage(), failure);
    } finally {
      exitAtOnce();
    }
  }

  /**
   * {@link Runtime#halt} runs RocksDB's destructors, which wait for its threads. That never ends if
   * one of them is reporting the failure.
   */
  @SuppressWarnings("restricted")
  private static void exitAtOnce() {
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("_exit"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(FAILED);
    } catch (Throwable outOfMemory) {
      Runtime.getRuntime().halt(FAILED);
    }
  }

  /** Hands this node's shards to other replicas. The process should exit next. */
  @Override
  public void close() {
    server.handOver();
  }
}
