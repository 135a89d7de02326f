package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.directory.Shards;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Dispute;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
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
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The commands against scripted ledgers. */
@Timeout(120)
class DrainAndVouchTest {
  private static final String SECRET = "secret".repeat(8);

  private final EventLoopGroup loops = Sockets.loops("ledgers", 1);
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final List<Dispute> disputes = new CopyOnWriteArrayList<>();
  @TempDir Path temp;

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aDrainAsksNoDirectoryFromBeforeARestore(int looksBeforeTheElection) throws Exception {
    String seeds =
        new Ledger("old", 0, 0).address
            + ","
            + new Ledger("restored", 1, looksBeforeTheElection).address;

    String[] options = {"any", "--detach", "--ledger=" + seeds, secrets()};
    var printed = new StringWriter();
    var drain = new CommandLine(new DrainCommand());
    drain.setOut(new PrintWriter(printed)).setErr(new PrintWriter(printed, true));

    assertThat(drain.execute(options)).isOne();
    assertThat(printed.toString()).contains("different clusters", clusterOf(0), clusterOf(1));
    assertThat(asked).isEmpty();

    Files.writeString(
        temp.resolve("secrets"), "\ncluster_id=" + clusterOf(1), StandardOpenOption.APPEND);
    assertThat(drain.execute(options)).isZero();
    assertThat(asked).containsExactly("restored");
  }

  @Test
  void aVouchNamesTheSalesWhoseChargesWait() throws Exception {
    Path books = temp.resolve("books");
    String[] options = {
      "--bookings=" + books, "--ledger=" + new Ledger("a", 0, 0).address, secrets()
    };
    var printed = new StringWriter();
    var vouch = new CommandLine(new VouchCommand());
    vouch.setOut(new PrintWriter(printed)).setErr(new PrintWriter(printed, true));
    Files.writeString(
        books,
        """
        {"id":"st_1","adjusts":null,"sequence":1,"house":"north","sale":"spring","lot":"1",\
        "outcome":"sold","currency":"GBP","buyer":"ann","paddle":7,"hammer":100,"premium":0,\
        "tax":0,"total":100,"at":"2030-03-17T17:46:40.000Z"}
        """);
    disputes.add(Dispute.newBuilder().setSale("spring").setKind(Dispute.Kind.UNFENCED).build());

    assertThat(vouch.execute(options)).isZero();
    assertThat(printed.toString()).contains("The charges of sale spring wait", "An admin releases");
  }

  @Test
  void aVouchAsksAgainBeforeItGivesUpOnANode() throws Exception {
    var quick = new Ledger("a", 0, Integer.MAX_VALUE);
    var slow = new Ledger("b", 0, Integer.MAX_VALUE);
    quick.awaited = List.of("b");
    slow.awaited = List.of("a");
    slow.unansweredLooks = 4;
    var printed = new StringWriter();
    var vouch = new CommandLine(new VouchCommand());
    vouch.setOut(new PrintWriter(printed)).setErr(new PrintWriter(printed, true));
    String books = "--bookings=" + Files.createFile(temp.resolve("books"));

    int status = vouch.execute(books, "--ledger=" + quick.address + "," + slow.address, secrets());

    assertThat(printed.toString()).contains("They have owners again");
    assertThat(status).isZero();
  }

  @Test
  void aVouchIsNotFinishedWhileAHeldShardSaysNothingOfItself() throws Exception {
    var ledger = new Ledger("a", 0, 0);
    ledger.held = true;
    // Two each for the first survey, and for the one that finds the owners.
    ledger.answeredLooks = 4;
    var printed = new StringWriter();
    var vouch = new CommandLine(new VouchCommand());
    vouch.setOut(new PrintWriter(printed)).setErr(new PrintWriter(printed, true));
    String books = "--bookings=" + Files.createFile(temp.resolve("books"));

    int status = vouch.execute(books, "--ledger=" + ledger.address, secrets());

    assertThat(printed.toString()).contains("the vouch is not finished: shards [1]");
    assertThat(status).isOne();
  }

  @Test
  void silenceDoesNotShowThatTheArchiveWasEnough() throws Exception {
    var ledger = new Ledger("a", 0, 0);
    ledger.held = true;
    ledger.archives = true;
    ledger.answeredLooks = 2;
    var printed = new StringWriter();
    var vouch = new CommandLine(new VouchCommand());
    vouch.setOut(new PrintWriter(printed)).setErr(new PrintWriter(printed, true));

    int status = vouch.execute("--whole-archive", "--ledger=" + ledger.address, secrets());

    assertThat(printed.toString()).contains("the vouch is not finished: shards [1]");
    assertThat(status).isOne();
  }

  @Test
  void anInitAsksAgainWhenItsLastQuestionIsLost() throws Exception {
    var empty = new Ledger("a", 0, 0, new OwnCluster(""));
    empty.unansweredLooks = 2;
    List<String> addresses = List.of(empty.address);

    try (Ledgers ledgers = Ledgers.ofNoCluster(addresses, List.of(SECRET))) {
      assertThat(InitCommand.emptyNodes(ledgers, addresses, "nothing was founded"))
          .extracting(status -> status.getNode().getName())
          .containsExactly("a");
    }
  }

  @Test
  void theStatusHasTheBroadcastersOfTheLedgersRegions() throws Exception {
    var ledger = new Ledger("a", 0, 0);
    ledger.region = "london";

    try (Ledgers ledgers =
        new Ledgers(
            List.of(ledger.address),
            List.of(SECRET),
            OwnCluster.of(Affiliations.memberOf(clusterOf(0))))) {
      assertThat(Objects.requireNonNull(PoolView.of(ledgers, ledgers.survey())).leftOut())
          .extracting(PoolView.LeftOut::broadcaster)
          .containsExactly("sick in ", "sick in london");
    }
  }

  private static String clusterOf(long epoch) {
    return "%016x".formatted(epoch);
  }

  private String secrets() throws IOException {
    return "--secrets=" + Files.writeString(temp.resolve("secrets"), "cluster=" + SECRET);
  }

  /** Owns a directory and a shard of its own, and agrees to anything. */
  private final class Ledger implements Link.Listener {
    final String address;
    private final String name;
    private final long epoch;
    private int looks;
    private int looksBeforeTheElection;
    volatile int unansweredLooks;
    volatile int answeredLooks = Integer.MAX_VALUE;
    volatile String region = "";
    volatile boolean held;
    volatile boolean archives;

    /** Other voters, for which it waits until it is vouched for. */
    volatile List<String> awaited = List.of();

    Ledger(String name, long epoch, int looksBeforeTheElection) throws IOException {
      this(
          name,
          epoch,
          looksBeforeTheElection,
          OwnCluster.of(Affiliations.memberOf(clusterOf(epoch))));
    }

    Ledger(String name, long epoch, int looksBeforeTheElection, OwnCluster cluster)
        throws IOException {
      this.name = name;
      this.epoch = epoch;
      this.looksBeforeTheElection = looksBeforeTheElection;
      var self = new Identity(name, Link.Role.LEDGER, "", List.of(SECRET), cluster);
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
        if (looks++ >= unansweredLooks && looks <= answeredLooks) {
          answer.setInspection(inspection());
        }
      } else if (message.getControl().getAsk().hasSteer()) {
        String sick = "sick in " + message.getControl().getAsk().getSteer().getRegion();
        answer
            .getTargetsBuilder()
            .getPoolBuilder()
            .setLeftOutInAll(1)
            .addLeftOutBuilder()
            .setName(sick);
      } else if (message.getControl().getAsk().hasVouch()) {
        awaited = List.of();
        looksBeforeTheElection = 0;
      } else {
        asked.add(name);

        answer.getFactsBuilder().addFactsBuilder().getSaleBuilder().setShard(1);
      }
      var control = Control.newBuilder().setId(message.getControl().getId()).setAnswer(answer);
      link.send(Message.newBuilder().setControl(control).build());
    }

    private Answer.Inspection.Builder inspection() {
      long first = Epoch.start(epoch) + 1;
      var node = NodeRecord.newBuilder().setName(name).setAddress(address).setRegion(region);
      var status = NodeStatus.newBuilder().setNode(node).setRevision(first);
      var inspection = Answer.Inspection.newBuilder().addNodes(node);
      inspection.getPolicyBuilder().setRestoredIn(epoch);
      boolean owner = looksBeforeTheElection-- <= 0;
      for (int shard : List.of(Shards.DIRECTORY, 1)) {
        var replica = status.addReplicasBuilder().setShard(shard).setFencingToken(first);
        replica
            .setOwner(owner)
            .setFormat(AuctionMachine.FORMAT)
            .setAwaitsBooks(held)
            .setLeader(name)
            .setProven(awaited.isEmpty())
            .addAllVoters(awaited)
            .addVoters(name)
            .addAllDisputes(disputes);
        if (archives) {
          replica.getArchiveBuilder();
        }
        var record = inspection.addShardsBuilder().setShard(shard).setIndex(1);
        record.setState(ShardRecord.State.FORMED).addVoters(name);
      }
      return inspection.setStatus(status.setFormat(AuctionMachine.FORMAT));
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void closed(Link link) {}
  }
}
