package gavel.storage;

import gavel.ledger.LedgerNode;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Disk;
import gavel.ports.Link;
import gavel.ports.SettlementSink;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link LedgerNode} on real disks and sockets. Any failure stops the process at once. */
public final class LedgerProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerProcess.class);

  /** EX_SOFTWARE. */
  private static final int FAILED = 70;

  private final DataFolder folder;
  private final EventLoopGroup threads = Sockets.loops("ledger", 1);
  private final NettyLoop loop = new NettyLoop(threads.next(), this::stop);
  private final NettyNetwork network;
  private final Opened opened;

  private record Opened(SegmentLog log, RocksDatabase database, LedgerNode node) {}

  /** Returns once the node is listening. A damaged disk is set aside, and the node starts empty. */
  public static LedgerProcess start(LedgerConfig config, SettlementSink accounts)
      throws IOException {
    RocksDatabase.loadLibrary();
    return new LedgerProcess(config, accounts);
  }

  private LedgerProcess(LedgerConfig config, SettlementSink accounts) throws IOException {
    folder = new DataFolder(config.dataDir());
    var place = config.settings().place();
    network =
        new NettyNetwork(
            loop, new Identity(place.name(), Link.Role.LEDGER, place.address(), config.secrets()));
    Opened first;
    try {
      first = open(config, accounts);
    } catch (DamagedDiskException damage) {
      folder.markDamaged(String.valueOf(damage.getMessage()));
      LOG.atError().addKeyValue("cause", damage.getMessage()).log("the data folder is damaged");
      first = open(config, accounts);
    }
    opened = first;
    network.listen(config.listen(), opened.node());
  }

  private Opened open(LedgerConfig config, SettlementSink accounts) throws IOException {
    if (folder.isMarkedDamaged()) {
      folder.setAside();
      LOG.atError()
          .addKeyValue("kept_in", folder.setAsideTo())
          .log("starting empty, to catch up from the other replicas");
    }
    var witness = new MappedWitness(MappedWitness.pathFor(config.witnessDir(), config.dataDir()));
    var database = new RocksDatabase(folder.state(), loop::execute, this::stop);
    var settings = config.settings();
    var log = new SegmentLog(folder.log(), settings.segmentBytes(), loop::execute, this::stop);
    var disk = new Disk(log, database, witness);
    var random = new SplittableRandom(new SecureRandom().nextLong());
    try {
      var node =
          CompletableFuture.supplyAsync(
              () -> new LedgerNode(settings, loop, random, network, disk, accounts),
              loop.eventLoop());
      return new Opened(log, database, node.join());
    } catch (CompletionException e) {
      log.close();
      database.close();
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Asks the node something on its own thread. */
  public <T> CompletableFuture<T> ask(Function<LedgerNode, T> question) {
    return CompletableFuture.supplyAsync(() -> question.apply(opened.node()), loop::execute);
  }

  /** Halting loses nothing that was promised, and carrying on after a failed sync might. */
  private void stop(Throwable failure) {
    try {
      LOG.error("stopping: {}", failure.getMessage(), failure);
      if (failure instanceof DamagedDiskException) {
        folder.markDamaged(String.valueOf(failure.getMessage()));
      }
    } catch (IOException e) {
      LOG.error("could not mark the data folder as damaged", e);
    } finally {
      Runtime.getRuntime().halt(FAILED);
    }
  }

  /** Hands this node's shards to other replicas, then stops. The process should exit next. */
  @Override
  public void close() {
    var handedOver = new CompletableFuture<Boolean>();
    loop.execute(() -> opened.node().agent().handOver(() -> handedOver.complete(true)));
    handedOver.completeOnTimeout(false, 5, TimeUnit.SECONDS).join();
    network.close();
  }
}
