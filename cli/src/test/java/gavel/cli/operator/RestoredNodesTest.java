package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Secrets;
import gavel.ledger.archive.ClusterLineage.Claim;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.wire.Message;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RestoredNodesTest {
  private static final String SECRET = "secret".repeat(8);
  private static final String CLUSTER = "0123456789abcdef";

  private final EventLoopGroup loops = Sockets.loops("ledgers", 1);
  @TempDir Path temp;

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aRestoreHasBegunOnANodeThatFinishesLoadingJustAsItIsAsked() throws IOException {
    var cluster = new OwnCluster("");
    var self = new Identity("a", Link.Role.LEDGER, "", List.of(SECRET), cluster);
    var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var network = new NettyNetwork(new NettyLoop(loops.next()), self);
    int port = network.listen(any, new JoinsWhenAsked(cluster)).getPort();
    Secrets secrets = Secrets.read(Files.writeString(temp.resolve("secrets"), "cluster=" + SECRET));
    var claim = new Claim("plan", RestorePlan.newBuilder().setClusterId(CLUSTER).build());

    try (var nodes = new RestoredNodes(List.of("127.0.0.1:" + port), secrets)) {
      assertThat(nodes.hasBegun(claim)).isTrue();
    }
  }

  private record JoinsWhenAsked(OwnCluster cluster) implements Link.Listener {
    @Override
    public void received(Link link, Message message) {
      cluster.set(
          Affiliation.newBuilder().setId(CLUSTER).setStage(Affiliation.Stage.MEMBER).build());
      link.close();
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void closed(Link link) {}
  }
}
