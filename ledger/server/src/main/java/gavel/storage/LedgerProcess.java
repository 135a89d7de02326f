package gavel.storage;

import com.github.luben.zstd.Zstd;
import gavel.ledger.LedgerNode;
import gavel.ports.HouseCalls;
import gavel.ports.SettlementSink;
import gavel.protocol.disk.WalBatch;
import gavel.protocol.wire.Envelope;
import gavel.transport.NettyNetwork;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/** A ledger node that has a process to itself. Any failure stops the process at once. */
public final class LedgerProcess implements AutoCloseable {
  /** EX_SOFTWARE. */
  private static final int FAILED = 70;

  /** The quick compiler needs about this long for the code that a storm uses. */
  private static final long COLD_MILLIS = 3000;

  private final LedgerServer server;

  private LedgerProcess(LedgerServer server) {
    this.server = server;
  }

  /** Returns once the node is serving. */
  public static LedgerProcess start(LedgerConfig config, SettlementSink accounts, HouseCalls houses)
      throws IOException {
    RocksDatabase.loadLibrary();
    var server = new LedgerServer("ledger", config, accounts, houses, LedgerProcess::halt);
    server.beColdFor(COLD_MILLIS);
    server.logStalls();
    return new LedgerProcess(server);
  }

  /** Whether a node has given this data folder up, so that its next start begins empty. */
  public static boolean willSetAside(Path dataDir) {
    return DataFolder.isMarkedDamaged(dataDir);
  }

  /**
   * Sets spare cores to load what takes a start longest. Any failure happens again where the thing
   * is used, which reports it.
   */
  public static void preloadCode() {
    // SLF4J complains if one thread logs while another is setting it up.
    var _ = LoggerFactory.getILoggerFactory();
    inBackground(NettyNetwork::preloadTls);
    inBackground(() -> Zstd.compress(new byte[1]));
    inBackground(() -> List.of(WalBatch.getDescriptor(), Envelope.getDescriptor()));
  }

  /** Likewise, but only once the options are known to be good, since an exit could crash in it. */
  public static void preloadDatabase() {
    inBackground(
        () -> {
          RocksDatabase.loadLibrary();
          return null;
        });
  }

  private static void inBackground(Callable<?> task) {
    Thread.ofPlatform().name("preload").daemon().start(new FutureTask<>(task));
  }

  /** From now on, tells the node each second how its cores were used, and this whether fully. */
  public void watchCores(Consumer<Boolean> wereFull) {
    Thread.ofPlatform().name("core-watch").daemon().start(() -> readCores(wereFull));
  }

  private void readCores(Consumer<Boolean> wereFull) {
    Path proc = Path.of("/proc");
    CoreTimes before = null;
    while (true) {
      CoreTimes now = CoreTimes.read(proc);
      server.secondPassed(now != null && before != null && now.isCrowdedSince(before));
      wereFull.accept(now == null || before == null || now.isFullSince(before));
      before = now;
      LockSupport.parkNanos(1_000_000_000);
    }
  }

  /** Asks the node something on its own thread. */
  public <T> CompletableFuture<T> ask(Function<LedgerNode, T> question) {
    return server.ask(question);
  }

  /** The timer hears the nanoseconds that each write and sync of the log takes. */
  public void timeSyncs(LongConsumer timer) {
    server.timeSyncs(timer);
  }

  /** Halting loses nothing that was promised, and carrying on after a failed sync might. */
  static void halt(Throwable failure) {
    try {
      LoggerFactory.getLogger(LedgerProcess.class)
          .error("stopping: {}", failure.getMessage(), failure);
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
