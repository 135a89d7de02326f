package gavel.storage;

import static gavel.storage.LedgerProcess.REHEARSAL_THREADS;

import gavel.directory.Settings;
import gavel.ledger.LedgerSettings;
import gavel.ports.Link;
import gavel.ports.SettlementSink;
import gavel.protocol.wire.Node;
import gavel.routing.Router;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs a short sale on a private cluster of three inside this process, so that the JVM has compiled
 * the owner's and the follower's paths before a real storm needs them. The cluster has its own
 * secret and its own folder, and knows no real node's address.
 */
final class Rehearsal {
  private static final int NODES = 3;
  private static final int PATIENCE_SECONDS = 60;
  private static final SettlementSink NO_ACCOUNTS =
      (_, _, _, _, done) -> done.accept(SettlementSink.Outcome.BOOKED);

  private final Path scratch;
  private final List<String> secrets = List.of(UUID.randomUUID().toString());
  private final List<LedgerServer> servers = new ArrayList<>();
  private final CompletableFuture<Integer> answered = new CompletableFuture<>();

  private Rehearsal(Path scratch) {
    this.scratch = scratch;
  }

  /** Returns how many bids were answered, and leaves no {@code scratch} folder. */
  static int run(Path scratch) throws IOException {
    DataFolder.delete(scratch);
    var rehearsal = new Rehearsal(scratch);
    EventLoopGroup threads = Sockets.loops(REHEARSAL_THREADS, 1);
    try {
      return rehearsal.run(
          new NettyLoop(threads.next(), rehearsal.answered::completeExceptionally));
    } finally {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      for (LedgerServer server : rehearsal.servers) {
        server.close();
      }
      DataFolder.delete(scratch);
    }
  }

  private int run(NettyLoop loop) throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    List<Node> nodes = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      try (var free = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
        addresses.add((InetSocketAddress) free.getLocalSocketAddress());
        nodes.add(
            Node.newBuilder()
                .setName("r" + i)
                .setAddress("127.0.0.1:" + free.getLocalPort())
                .build());
      }
    }
    for (int i = 0; i < NODES; i++) {
      servers.add(start(nodes.get(i), addresses.get(i), nodes));
    }
    try (var network = new NettyNetwork(loop, new Identity("g", Link.Role.GATEWAY, "", secrets))) {
      var router = new Router(loop, network, nodes.stream().map(Node::getAddress).toList());
      loop.execute(new RehearsalSale(loop, router, answered)::open);
      return answered.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  private LedgerServer start(Node self, InetSocketAddress listen, List<Node> all)
      throws IOException {
    var place = new Settings(self.getName(), self.getAddress(), "", all, all, NODES, 1, 3_600_000);
    var settings = new LedgerSettings(place, 1000, 1 << 20, 64 << 20, 64 << 10);
    var config =
        new LedgerConfig(settings, listen, scratch.resolve(self.getName()), scratch, secrets);
    return new LedgerServer(
        REHEARSAL_THREADS, config, NO_ACCOUNTS, answered::completeExceptionally);
  }
}
