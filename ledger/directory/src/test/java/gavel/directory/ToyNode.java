package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.directory.ToyCluster.Group;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.MemoryStore;
import gavel.ports.OwnCluster;
import gavel.ports.Region;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Waiver;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node of a {@link ToyCluster}. It fails the test on any request that would do harm. */
final class ToyNode implements Host {
  private static final long CATCH_UP_MILLIS = 500;

  Settings settings;
  final NavigableSet<Integer> held = new TreeSet<>();
  Agent agent;
  boolean up;
  private boolean isHeard = true;
  boolean takesOver = true;

  /** It answers pulls from a copy that gets nothing more, as if its disk hung. */
  boolean frozen;

  /** Whose messages reach it. */
  Predicate<String> hears = _ -> true;

  long catchUpMillis = CATCH_UP_MILLIS;
  long asksReceived;
  final Set<String> askedToSteerBy = new TreeSet<>();

  private final ToyCluster cluster;
  private final String name;
  private final OwnCluster own;
  private final MemoryStore saved = new MemoryStore();
  private int life;

  ToyNode(ToyCluster cluster, Settings settings) {
    this.cluster = cluster;
    this.settings = settings;
    name = settings.name();
    own = OwnCluster.of(affiliation(settings));
    agent = new Agent(new Life(life), cluster.random, settings, saved, this, own);
  }

  private static Affiliation affiliation(Settings settings) {
    Affiliation.Builder toy = Affiliations.WITHOUT_ID.toBuilder();
    List<String> voters =
        settings.founders().stream()
            .map(Node::getName)
            .sorted()
            .limit(settings.replicas())
            .toList();
    if (voters.contains(settings.name())) {
      toy.getFoundingBuilder()
          .setReplicas(settings.replicas())
          .setShardsPerNode(settings.shardsPerNode());
      voters.forEach(
          voter ->
              toy.getFoundingBuilder().addVotersBuilder().setName(voter).setAddress(voter + ":1"));
    }
    return toy.build();
  }

  void restartIn(String cell) {
    restartIn(cell, settings.region());
  }

  void restartIn(String cell, Region region) {
    Settings old = settings;
    settings =
        new Settings(
            name,
            old.address(),
            old.zone(),
            region,
            cell,
            old.seeds(),
            old.founders(),
            old.replicas(),
            old.shardsPerNode(),
            old.replaceAfterMillis());
    kill();
    start();
  }

  void start() {
    up = true;
    if (cluster.format > 0) {
      agent.setFormat(cluster.format);
    }
    agent.start();
  }

  /** A process that is held still neither hears nor speaks. */
  void setRunning(boolean running) {
    up = running;
    isHeard = running;
  }

  Loop loop() {
    return new Life(life);
  }

  void kill() {
    up = false;
    agent = new Agent(new Life(++life), cluster.random, settings, saved, this, own);
  }

  private final class Life implements Loop {
    private final int number;

    Life(int number) {
      this.number = number;
    }

    @Override
    public long nanos() {
      return cluster.now * 1_000_000;
    }

    @Override
    public long wallMillis() {
      return cluster.now;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      cluster.after(
          delayNanos / 1_000_000,
          () -> {
            if (life == number) {
              task.run();
            }
          });
    }
  }

  @Override
  public void send(Node to, Control control) {
    if (isHeard) {
      cluster.node(to.getAddress().replace(":1", "")).deliver(this, control);
    }
  }

  private void deliver(ToyNode from, Control control) {
    cluster.after(
        2,
        () -> {
          if (up
              && hears.test(from.name)
              && !(frozen && control.getAnswer().getFacts().getFactsCount() > 0)) {
            asksReceived += control.hasAsk() ? 1 : 0;
            if (control.getAsk().hasSteer()) {
              askedToSteerBy.add(from.name);
            }
            agent.received(
                new ToyCluster.Wire(
                    Link.Role.LEDGER, from.name, m -> from.deliver(this, m.getControl())),
                control);
          }
        });
  }

  @Override
  public List<ReplicaStatus> replicas() {
    return held.stream().map(this::status).toList();
  }

  private ReplicaStatus status(int shard) {
    Group group = cluster.group(shard);
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setShard(shard)
            .setOwner(owns(shard))
            .setFencingToken(group.fencingToken)
            .setLeader(member(group) ? group.leader : "")
            .setProven(group.fencingToken > 0)
            .setCommit(group.commit)
            .setCommands(group.commands);
    if (owns(shard)) {
      status
          .setOpenLots(group.openLots)
          .setClosing(group.closing)
          .setAwaitsBooks(group.awaitsBooks);
      status.addAllVoters(group.voters).addAllLearners(group.learnersCurrentAt.keySet());
      Stream.concat(group.voters.stream(), group.learnersCurrentAt.keySet().stream())
          .filter(peer -> !peer.equals(name))
          .forEach(
              peer ->
                  status.addPeers(
                      ReplicaStatus.Peer.newBuilder()
                          .setName(peer)
                          .setActive(cluster.node(peer).up)
                          .setProven(true)
                          .setLeaving(cluster.node(peer).agent.isLeaving())
                          .setCold(cluster.node(peer).agent.isCold())
                          .setLag(current(group, peer) ? 0 : 1000)));
    }
    return status.build();
  }

  private boolean current(Group group, String peer) {
    return cluster.now >= group.learnersCurrentAt.getOrDefault(peer, 0L);
  }

  private boolean member(Group group) {
    return group.voters.contains(name) || group.learnersCurrentAt.containsKey(name);
  }

  private boolean owns(int shard) {
    return cluster.group(shard).leader.equals(name);
  }

  @Override
  public List<SalePlacement> sales(int shard, String after, int max) {
    return List.of();
  }

  @Override
  public @Nullable SalePlacement sale(int shard, String id) {
    return cluster.sales.get(id);
  }

  @Override
  public List<String> takeRelisted(int shard) {
    return List.copyOf(cluster.sales.keySet());
  }

  @Override
  public void propose(ByteString command, Consumer<@Nullable ByteString> done) {
    byQuorum(() -> cluster.directory.apply(0, 0, List.of(command)).getFirst(), done);
  }

  @Override
  public void read(ByteString query, Consumer<@Nullable ByteString> done) {
    byQuorum(() -> cluster.directory.query(query), done);
  }

  private void byQuorum(Supplier<ByteString> work, Consumer<@Nullable ByteString> done) {
    new Life(life).schedule(4_000_000, () -> done.accept(owns(0) ? work.get() : null));
  }

  @Override
  public @Nullable ByteString readLocal(ByteString query) {
    return !frozen && held.contains(0) && member(cluster.group(0))
        ? cluster.directory.query(query)
        : null;
  }

  @Override
  public void found(int shard, List<String> voters) {
    Group group = cluster.groups.computeIfAbsent(shard, id -> new Group());
    if (held.add(shard)) {
      assertThat(group.fencingToken).as("a formed shard was founded again").isZero();
      group.voters.addAll(voters);
      assertThat(group.voters).as("founders").hasSameElementsAs(voters);
    }
  }

  @Override
  public void addLearner(int shard, String node) {
    change(shard).learnersCurrentAt.put(node, cluster.now + cluster.node(node).catchUpMillis);
    cluster.node(node).held.add(shard);
    cluster.learnersAdded++;
  }

  @Override
  public void promote(int shard, String node, String replaced) {
    Group group = change(shard);
    assertThat(current(group, node)).as("a learner was promoted early").isTrue();
    group.learnersCurrentAt.remove(node);
    group.voters.add(node);
  }

  @Override
  public void remove(int shard, String node) {
    Group group = change(shard);
    assertThat(node).isNotEqualTo(name);
    cluster.node(node).held.remove(shard);
    group.learnersCurrentAt.remove(node);
    if (group.voters.remove(node)) {
      assertThat(group.voters).hasSizeGreaterThanOrEqualTo(settings.replicas());
    }
  }

  private Group change(int shard) {
    assertThat(owns(shard)).isTrue();
    cluster.group(shard).commit++;
    return cluster.group(shard);
  }

  @Override
  public boolean transfer(int shard, String node) {
    Group group = cluster.group(shard);
    if (!owns(shard) || !group.voters.contains(node) || !cluster.node(node).up) {
      return false;
    }
    cluster.transfers++;
    if (cluster.node(node).takesOver) {
      group.leader = node;
      group.fencingToken++;
    }
    return true;
  }

  @Override
  public void nominate(int shard, String node) {
    cluster.group(shard).successor = node;
  }

  @Override
  public void raiseToken(int shard, long fencingToken) {
    assertThat(cluster.group(0).fencingToken)
        .as("only a recovery starts an epoch")
        .isGreaterThan(fencingToken);
    cluster.group(shard).fencingToken = fencingToken + 1;
  }

  @Override
  public boolean hasBeenProven(int shard) {
    return false;
  }

  @Override
  public boolean orient(int shard, RecoveryHints recoveryHints) {
    return false;
  }

  @Override
  public void vouch(int shard, Waiver waiver) {
    throw new AssertionError("only an operator vouches");
  }
}
