package gavel.storage;

import gavel.ledger.LedgerNode;
import gavel.ledger.archive.Archive;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Disk;
import gavel.ports.HouseCalls;
import gavel.ports.Link;
import gavel.ports.ObjectStore;
import gavel.ports.SettlementSink;
import gavel.storage.archive.SideBySide;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link LedgerNode} on a thread, a data folder and a listening socket. */
final class LedgerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerServer.class);

  /** They serve gateways' sockets, on the cores that the node's own thread and its disk leave. */
  private static final int LINK_THREADS =
      Math.clamp((Runtime.getRuntime().availableProcessors() - 2) / 2, 0, 4);

  private final DataFolder folder;
  private final Consumer<Throwable> onFailure;
  private final EventLoopGroup threads;
  private final NettyLoop loop;
  private final NettyNetwork network;
  private final Opened opened;

  private record Opened(SegmentLog log, RocksDatabase database, LedgerNode node) {}

  /** Returns once the node is listening. A damaged disk is set aside, and the node starts empty. */
  LedgerServer(
      String thread,
      LedgerConfig config,
      SettlementSink accounts,
      HouseCalls houses,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.onFailure = onFailure;
    if (DataFolder.isBeingRestored(config.dataDir())) {
      throw new IOException(
          "a restore into " + config.dataDir() + " has not finished; run gavel restore again");
    }
    folder = new DataFolder(config.dataDir());
    threads = Sockets.loops(thread, 1 + LINK_THREADS);
    loop = new NettyLoop(threads.next(), this::failed);
    var place = config.settings().place();
    network =
        new NettyNetwork(
            loop,
            new Identity(
                place.name(),
                Link.Role.LEDGER,
                place.address(),
                config.secrets(),
                config.cluster()));
    for (int i = 0; i < LINK_THREADS; i++) {
      network.addThread(new NettyLoop(threads.next(), this::failed));
    }
    Opened first;
    try {
      first = open(config, accounts, houses);
    } catch (DamagedDiskException damage) {
      folder.markDamaged(String.valueOf(damage.getMessage()));
      LOG.atError().addKeyValue("cause", damage.getMessage()).log("the data folder is damaged");
      first = open(config, accounts, houses);
    }
    opened = first;
    folder.checksPassed();
    network.listen(config.listen(), opened.node());
    network.watchOwnAddress(
        () ->
            failed(
                new IllegalStateException(
                    place.name() + " is already running at " + place.address())));
  }

  private Opened open(LedgerConfig config, SettlementSink accounts, HouseCalls houses)
      throws IOException {
    if (folder.isMarkedDamaged()) {
      Path kept = folder.setAside();
      LOG.atError()
          .addKeyValue("kept_in", kept)
          .log("starting empty, to catch up from the other replicas");
    }
    var place = config.settings().place();
    var witness =
        new NodeWitness(config.witnessDir(), config.dataDir(), place.name(), place.address());
    folder.keepStateAsFound();
    var database = new RocksDatabase(folder.state(), loop::execute, this::failed);
    var settings = config.settings();
    var log = new SegmentLog(folder.log(), settings.segmentBytes(), loop::execute, this::failed);
    var disk = new Disk(log, database, witness);
    var random = new SplittableRandom(new SecureRandom().nextLong());
    ObjectStore store = config.archive();
    Archive archive =
        store == null
            ? null
            : Archive.of(
                store,
                SideBySide.on(loop),
                ArchiveLoader.into(database, store, place.name(), loop),
                new Workspaces(database, () -> null)::open,
                config.cold(),
                config.archiveDays());
    try {
      var node =
          CompletableFuture.supplyAsync(
              () ->
                  new LedgerNode(
                      settings,
                      loop,
                      random,
                      network,
                      config.cluster(),
                      disk,
                      accounts,
                      houses,
                      archive),
              loop.eventLoop());
      return new Opened(log, database, node.join());
    } catch (CompletionException e) {
      log.close();
      database.close();
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Asks the node something on its own thread. */
  <T> CompletableFuture<T> ask(Function<LedgerNode, T> question) {
    return CompletableFuture.supplyAsync(() -> question.apply(opened.node()), loop::execute);
  }

  void timeSyncs(LongConsumer timer) {
    opened.log().timeSyncs(timer);
  }

  void logStalls() {
    loop.execute(() -> StallLog.watch(loop));
  }

  void secondPassed(boolean crowded) {
    loop.execute(() -> opened.node().secondPassed(crowded));
  }

  void beColdFor(long millis) {
    loop.execute(
        () -> {
          opened.node().agent().setCold(true);
          loop.schedule(millis * 1_000_000, this::becomeWarm);
        });
  }

  private void becomeWarm() {
    opened.node().agent().setCold(false);
    LOG.info("warm");
  }

  private void failed(Throwable failure) {
    try {
      if (failure instanceof DamagedDiskException) {
        folder.markDamaged(String.valueOf(failure.getMessage()));
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    onFailure.accept(failure);
  }

  /** Gives this node's shards to other replicas, waiting a few seconds at most. */
  void handOver() {
    var handedOver = new CompletableFuture<Boolean>();
    loop.execute(() -> opened.node().handOver(() -> handedOver.complete(true)));
    handedOver.completeOnTimeout(false, 8, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() throws IOException {
    network.close();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    opened.log().close();
    opened.database().close();
    folder.close();
  }
}
