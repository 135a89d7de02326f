package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.directory.Shards;
import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BackupPart;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.wire.Message;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * The command against two scripted ledgers. Each gives a shard in two pieces that bear its name.
 */
@Timeout(120)
class BackupCommandTest {
  private static final String SECRET = "secret".repeat(8);
  private static final List<String> NODES = List.of("owner", "follower");

  private final EventLoopGroup loops = Sockets.loops("ledgers", 1);
  @TempDir Path temp;

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void readsAShardAgainIfItsSourceDiesInTheMiddle() throws Exception {
    Path file = temp.resolve("backup");
    Path secrets = Files.writeString(temp.resolve("secrets"), "cluster=" + SECRET);
    String seeds = new Ledger("owner").address + "," + new Ledger("follower").address;
    var printed = new StringWriter();

    int status =
        new CommandLine(new BackupCommand())
            .setOut(new PrintWriter(printed))
            .execute(file.toString(), "--ledger=" + seeds, "--secrets=" + secrets);

    assertThat(status).isZero();
    assertThat(printed.toString()).contains("follower broke off. Reading shard 1 again");
    List<BackupPart> parts = new ArrayList<>();
    try (var in = BackupInput.open(file, List.of(SECRET))) {
      for (BackupPart part; (part = BackupPart.parseDelimitedFrom(in)) != null; ) {
        parts.add(part);
      }
    }
    assertThat(parts.stream().flatMap(part -> part.getPairs().getKeysList().stream()))
        .map(ByteString::toStringUtf8)
        .containsExactly("owner 1", "owner 2");
    var digest = new BackupDigest();
    for (BackupPart part : parts.subList(0, parts.size() - 1)) {
      part.writeDelimitedTo(digest.watching(OutputStream.nullOutputStream()));
    }
    assertThat(parts.getLast().getDigest()).isEqualTo(digest.last().getDigest());
  }

  /** The follower hangs up when it is asked for its second piece. */
  private final class Ledger implements Link.Listener {
    final String address;
    private final String name;

    Ledger(String name) throws IOException {
      this.name = name;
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
      Ask ask = message.getControl().getAsk();
      boolean first = ask.getExport().getFirst();
      var answer = Answer.newBuilder();
      if (ask.hasInspect()) {
        answer.setInspection(inspection());
      } else if (ask.hasPull()) {
        answer.setFacts(Facts.getDefaultInstance());
      } else if (first || name.equals("owner")) {
        var key = ByteString.copyFromUtf8(name + (first ? " 1" : " 2"));
        answer.setPairs(Pairs.newBuilder().setShard(1).addKeys(key).addValues(key).setLast(!first));
      } else {
        link.close();
        return;
      }
      var control = Control.newBuilder().setId(message.getControl().getId()).setAnswer(answer);
      link.send(Message.newBuilder().setControl(control).build());
    }

    private Answer.Inspection.Builder inspection() {
      var node = NodeRecord.newBuilder().setName(name).setAddress(address);
      var status = NodeStatus.newBuilder().setNode(node).setRevision(1);
      var inspection = Answer.Inspection.newBuilder();
      for (int shard : List.of(Shards.DIRECTORY, 1)) {
        inspection.addShards(
            ShardRecord.newBuilder()
                .setShard(shard)
                .setState(ShardRecord.State.FORMED)
                .addAllVoters(NODES));
        status.addReplicas(
            ReplicaStatus.newBuilder()
                .setShard(shard)
                .setOwner(name.equals("owner"))
                .setLeader("owner")
                .setFencingToken(1)
                .setProven(true)
                .addAllVoters(NODES)
                .addPeers(
                    ReplicaStatus.Peer.newBuilder()
                        .setName("follower")
                        .setProven(true)
                        .setActive(true)));
      }
      return inspection.setStatus(status);
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void closed(Link link) {}
  }
}
