package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.ClusterFolder;
import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.ports.Canvass;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.wire.Message;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** A command's links to a cluster's ledger nodes. */
public final class Ledgers implements AutoCloseable {
  // Patience is counted in ticks, so that this command's own pause is not taken for a node's.
  private static final long TICK_NANOS = 100_000_000;
  private static final int SILENT_TICKS = 30;

  /** How long a command waits for a shard that is between owners. */
  static final Duration OWNER_WAIT = Duration.ofSeconds(30);

  static final Answer SILENCE =
      Answer.newBuilder().setStatus(Answer.Status.UNAVAILABLE).setDetail("no answer").build();

  /** Hundreds of handshakes at once would all time out together on a small machine. */
  private static final int DIALS_AT_ONCE = 64;

  private final List<String> seeds;
  private final OwnCluster cluster;
  private final EventLoopGroup group = Sockets.loops("tool", 1);
  private final NettyLoop loop = new NettyLoop(group.next());
  private final NettyNetwork network;
  private final Map<String, Connection> connections = new HashMap<>();
  private long nextId;

  Ledgers(List<String> seeds, List<String> secrets, OwnCluster cluster) {
    this.seeds = seeds;
    this.cluster = cluster;
    network =
        new NettyNetwork(loop, new Identity("operator", Link.Role.TOOL, "", secrets, cluster));
  }

  public static Ledgers of(ClusterFolder folder) throws IOException {
    return of(
        folder.read().nodes(ClusterFile.Role.LEDGER).stream()
            .map(ClusterFile.Node::address)
            .toList(),
        folder.secrets());
  }

  /** Keeps to the pinned cluster, or else to the one that the seeds are in, now or later. */
  static Ledgers of(List<String> seeds, Secrets secrets) {
    var ledgers = new Ledgers(seeds, secrets.cluster(), new OwnCluster(secrets.pinnedCluster()));
    Canvass first = ledgers.learnCluster();
    if (first.isDivided()) {
      ledgers.close();
      throw new CommandFailure(first.division());
    }
    return ledgers;
  }

  /** Reaches only nodes that are in no cluster. */
  static Ledgers ofNoCluster(List<String> seeds, List<String> secrets) {
    return new Ledgers(seeds, secrets, new OwnCluster(""));
  }

  private Canvass learnCluster() {
    var first = new CompletableFuture<Canvass>();
    loop.execute(
        () -> Canvass.learn(loop, network, Link.Role.TOOL, seeds, cluster, first::complete));
    return first.join();
  }

  Canvass canvass() {
    var canvass = new CompletableFuture<Canvass>();
    loop.execute(() -> Canvass.ask(loop, network, seeds, canvass::complete));
    return canvass.join();
  }

  /**
   * Asks every ledger node about itself, so it needs no quorum. Only the node with the newest copy
   * of the directory is asked for that.
   */
  public Survey survey() {
    Map<String, Answer.Inspection> answers = new LinkedHashMap<>();
    Answer.Inspection copy = Answer.Inspection.getDefaultInstance();
    Set<String> asked = new HashSet<>();
    // A newer copy may name further nodes.
    for (List<String> next = seeds; !next.isEmpty(); ) {
      asked.addAll(next);
      inspect(next, answers);
      copy = newestCopy(answers, copy);
      next =
          copy.getNodesList().stream()
              .map(NodeRecord::getAddress)
              .filter(address -> !asked.contains(address))
              .toList();
    }
    return new Survey(answers.values().stream().map(Answer.Inspection::getStatus).toList(), copy);
  }

  /** The newest copy that one of these nodes will give, unless it is no newer than the one held. */
  private Answer.Inspection newestCopy(
      Map<String, Answer.Inspection> nodes, Answer.Inspection held) {
    ToLongFunction<String> revision =
        address -> Objects.requireNonNull(nodes.get(address)).getStatus().getRevision();
    return nodes.keySet().stream()
        .filter(address -> revision.applyAsLong(address) > held.getStatus().getRevision())
        .sorted(Comparator.comparingLong(revision).reversed())
        .map(address -> ask(address, inspection(false)).join())
        .filter(Answer::hasInspection)
        .map(Answer::getInspection)
        .findFirst()
        .orElse(held);
  }

  private void inspect(List<String> addresses, Map<String, Answer.Inspection> answers) {
    var room = new Semaphore(DIALS_AT_ONCE);
    Map<String, CompletableFuture<Answer>> asked = new LinkedHashMap<>();
    for (String address : addresses) {
      room.acquireUninterruptibly();
      asked.put(address, ask(address, inspection(true)).whenComplete((_, _) -> room.release()));
    }
    asked.forEach(
        (address, answer) -> {
          if (answer.join().hasInspection()) {
            answers.put(address, answer.join().getInspection());
          }
        });
  }

  private static Ask inspection(boolean statusOnly) {
    return Ask.newBuilder().setInspect(Inspect.newBuilder().setStatusOnly(statusOnly)).build();
  }

  static Answer accepted(Answer answer) {
    if (answer.getStatus() != Answer.Status.OK) {
      throw new CommandFailure(answer.getDetail());
    }
    return answer;
  }

  /** Always completes, with UNAVAILABLE if the node does not answer. */
  CompletableFuture<Answer> ask(String address, Ask ask) {
    var answer = new CompletableFuture<Answer>();
    loop.execute(() -> connections.computeIfAbsent(address, Connection::new).ask(ask, answer));
    giveUpAfter(SILENT_TICKS, answer);
    return answer;
  }

  private void giveUpAfter(int ticks, CompletableFuture<Answer> answer) {
    if (ticks == 0) {
      answer.complete(SILENCE);
    } else if (!answer.isDone()) {
      loop.schedule(TICK_NANOS, () -> giveUpAfter(ticks - 1, answer));
    }
  }

  @Override
  public void close() {
    network.close();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private final class Connection implements Link.Listener {
    private record Call(Message message, CompletableFuture<Answer> answer) {}

    private final String address;
    private final Link link;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private boolean open;

    Connection(String address) {
      this.address = address;
      link = network.dial(address, this);
    }

    void ask(Ask ask, CompletableFuture<Answer> answer) {
      long id = nextId++;
      Message message =
          Message.newBuilder().setControl(Control.newBuilder().setId(id).setAsk(ask)).build();
      calls.put(id, new Call(message, answer));
      if (open) {
        link.send(message);
      }
    }

    @Override
    public void opened(Link link) {
      open = true;
      calls.values().forEach(call -> link.send(call.message));
    }

    @Override
    public void received(Link link, Message message) {
      Call call = message.hasControl() ? calls.remove(message.getControl().getId()) : null;
      if (call != null) {
        call.answer.complete(message.getControl().getAnswer());
      }
    }

    @Override
    public void closed(Link link) {
      connections.remove(address);
      calls.values().forEach(call -> call.answer.complete(SILENCE));
    }
  }
}
