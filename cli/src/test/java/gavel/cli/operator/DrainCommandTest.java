package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.Epochs;
import gavel.directory.Shards;
import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Message;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The command against two scripted ledgers, one on each side of a restore. */
@Timeout(120)
class DrainCommandTest {
  private static final String SECRET = "secret".repeat(8);

  private final EventLoopGroup loops = Sockets.loops("ledgers", 1);
  private final List<String> asked = new CopyOnWriteArrayList<>();
  @TempDir Path temp;

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void asksNoDirectoryFromBeforeARestore(int looksBeforeTheElection) throws Exception {
    Path secrets = Files.writeString(temp.resolve("secrets"), "cluster=" + SECRET);
    String seeds =
        new Ledger("old", 0, 0).address
            + ","
            + new Ledger("restored", 1, looksBeforeTheElection).address;

    int status =
        new CommandLine(new DrainCommand())
            .setOut(new PrintWriter(new StringWriter()))
            .execute("any", "--detach", "--ledger=" + seeds, "--secrets=" + secrets);

    assertThat(status).isZero();
    assertThat(asked).containsExactly("restored");
  }

  /** Owns a directory of its own, and agrees to anything. */
  private final class Ledger implements Link.Listener {
    final String address;
    private final String name;
    private final long epoch;
    private int looksBeforeTheElection;

    Ledger(String name, long epoch, int looksBeforeTheElection) throws IOException {
      this.name = name;
      this.epoch = epoch;
      this.looksBeforeTheElection = looksBeforeTheElection;
      var self = new Identity(name, Link.Role.LEDGER, "", List.of(SECRET));
      var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      address =
          "127.0.0.1:"
              + new NettyNetwork(new NettyLoop(loops.next()), self).listen(any, this).getPort();
    }

    @Override
    public void received(Link link, Message message) {
      if (!message.hasControl()) {
        return;
      }
      var answer = Answer.newBuilder();
      if (message.getControl().getAsk().hasInspect()) {
        answer.setInspection(inspection());
      } else {
        asked.add(name);
      }
      var control = Control.newBuilder().setId(message.getControl().getId()).setAnswer(answer);
      link.send(Message.newBuilder().setControl(control).build());
    }

    private Answer.Inspection.Builder inspection() {
      long first = Epochs.start(epoch) + 1;
      var node = NodeRecord.newBuilder().setName(name).setAddress(address);
      var replica = ReplicaStatus.newBuilder().setShard(Shards.DIRECTORY).setToken(first);
      replica.setOwner(looksBeforeTheElection-- <= 0).setLeader(name);
      var shard = ShardRecord.newBuilder().setShard(Shards.DIRECTORY).addVoters(name);
      var inspection = Answer.Inspection.newBuilder().addNodes(node);
      inspection.getPolicyBuilder().setRestoredIn(epoch);
      return inspection
          .addShards(shard.setState(ShardRecord.State.FORMED))
          .setStatus(NodeStatus.newBuilder().setNode(node).setRevision(first).addReplicas(replica));
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void closed(Link link) {}
  }
}
