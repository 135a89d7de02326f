package gavel.storage;

import gavel.ledger.LedgerNode;
import gavel.ports.SettlementSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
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

  private final LedgerServer server;
  private final Thread rehearsal;

  private LedgerProcess(LedgerServer server, Thread rehearsal) {
    this.server = server;
    this.rehearsal = rehearsal;
  }

  /** Returns once the node is serving. It warms up in the background. */
  public static LedgerProcess start(LedgerConfig config, SettlementSink accounts)
      throws IOException {
    RocksDatabase.loadLibrary();
    var server = new LedgerServer("ledger", config, accounts, LedgerProcess::halt);
    Path scratch = config.dataDir().resolve("rehearsal");
    return new LedgerProcess(
        server, Thread.ofPlatform().name("warm-up").daemon().start(() -> rehearse(scratch)));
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
