package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.MemoryStore;
import gavel.ports.Region;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Real agents over an ideal log, in virtual time: a shard has an owner whenever most of its voters
 * are up. That leaves the control plane alone under test, and makes a thousand nodes cheap.
 */
final class ToyCluster {
  static final long REPLACE_AFTER_MILLIS = 30_000;

  /** One shard's Raft group. */
  static final class Group {
    final NavigableSet<String> voters = new TreeSet<>();
    final Map<String, Long> learnersCurrentAt = new TreeMap<>();
    String leader = "";
    String successor = "";
    long fencingToken;
    long commit = 1;
    long commands;
    long commandsPerSecond;
    long openLots;
    boolean closing;
    boolean awaitsBooks;
  }

  private record Event(long at, long order, Runnable task) {}

  final Map<String, ToyNode> nodes = new TreeMap<>();
  final Map<Integer, Group> groups = new TreeMap<>();
  final DirectoryMachine directory = new DirectoryMachine(new MemoryStore());

  /** What shards say of their sales, where a test has set that. */
  final Map<String, SalePlacement> sales = new TreeMap<>();

  final Random random = new Random(1);
  long now;
  int format;
  int transfers;
  int learnersAdded;
  int mostLearnersAtOnce;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final int replicas;
  private final int zones;
  private final IntFunction<String> cells;
  private final IntFunction<String> regions;
  private final List<Node> founders;
  private long order;

  /** Nodes are n0000, n0001 and so on, and take the zones in turn. */
  ToyCluster(int founders, int replicas, int zones) {
    this(founders, replicas, zones, _ -> "");
  }

  ToyCluster(int founders, int replicas, int zones, IntFunction<String> cells) {
    this(founders, replicas, zones, cells, _ -> "");
  }

  ToyCluster(
      int founders,
      int replicas,
      int zones,
      IntFunction<String> cells,
      IntFunction<String> regions) {
    this.cells = cells;
    this.regions = regions;
    this.replicas = replicas;
    this.zones = zones;
    this.founders =
        IntStream.range(0, founders)
            .mapToObj(i -> Node.newBuilder().setName(name(i)).setAddress(name(i) + ":1").build())
            .toList();
    add(founders);
    elect();
  }

  static String name(int index) {
    return "n%04d".formatted(index);
  }

  void add(int count) {
    for (int i = 0; i < count; i++) {
      int index = nodes.size();
      String name = name(index);
      Settings settings =
          new Settings(
              name,
              name + ":1",
              "z" + index % zones,
              Region.named(regions.apply(index)),
              cells.apply(index),
              List.of(Node.newBuilder().setAddress(name(0) + ":1").build()),
              index < founders.size() ? founders : List.of(),
              replicas,
              Settings.DEFAULT_SHARDS_PER_NODE,
              REPLACE_AFTER_MILLIS);
      ToyNode node = new ToyNode(this, settings);
      nodes.put(name, node);
      node.start();
    }
  }

  /** Has every node, and each that starts from now on, know this format. */
  void setFormat(int known) {
    format = known;
    nodes.values().forEach(node -> node.agent.setFormat(known));
  }

  ToyNode node(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }

  ToyNode node(int index) {
    return node(name(index));
  }

  Group group(int shard) {
    return Objects.requireNonNull(groups.get(shard));
  }

  List<Group> saleGroups() {
    return groups.values().stream().skip(1).toList();
  }

  private void elect() {
    int learners = 0;
    for (var entry : groups.entrySet()) {
      Group group = entry.getValue();
      List<String> up = group.voters.stream().filter(name -> node(name).up).toList();
      boolean formed =
          group.fencingToken > 0
              || group.voters.stream().allMatch(name -> node(name).held.contains(entry.getKey()));
      if (!formed || up.size() <= group.voters.size() / 2) {
        group.leader = "";
      } else if (!up.contains(group.leader)) {
        group.leader =
            up.contains(group.successor) ? group.successor : up.get(random.nextInt(up.size()));
        group.fencingToken++;
      }
      group.commands += group.commandsPerSecond / 4;
      learners += group.learnersCurrentAt.size();
    }
    mostLearnersAtOnce = Math.max(mostLearnersAtOnce, learners);
    after(250, this::elect);
  }

  void after(long millis, Runnable task) {
    events.add(new Event(now + millis, order++, task));
  }

  void run(long millis) {
    long end = now + millis;
    while (events.element().at <= end) {
      Event event = events.remove();
      now = event.at;
      event.task.run();
    }
    now = end;
  }

  void runUntil(long limitMillis, BooleanSupplier done) {
    for (long end = now + limitMillis; !done.getAsBoolean(); run(50)) {
      assertThat(now).as("virtual time").isLessThan(end);
    }
  }

  Located locate(int via, String sale, boolean place) {
    return locate(via, sale, place, "house");
  }

  Located locate(int via, String sale, boolean place, String house, String... home) {
    Locate locate =
        Locate.newBuilder()
            .setSale(sale)
            .setHouse(house)
            .setPlace(place)
            .addAllHome(List.of(home))
            .build();
    return locate(via, locate);
  }

  Located locate(int via, Locate locate) {
    return call(Link.Role.GATEWAY, link -> node(via).agent.locate(link, locate)).getLocated();
  }

  Answer ask(int via, Link.Role role, Ask.Builder ask) {
    Control control = Control.newBuilder().setAsk(ask).build();
    return call(role, link -> node(via).agent.received(link, control)).getControl().getAnswer();
  }

  private Message call(Link.Role role, Consumer<Link> request) {
    List<Message> replies = new ArrayList<>();
    request.accept(new Wire(role, replies::add));
    runUntil(1400, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  /** The near end of a link. */
  record Wire(Link.Role peerRole, int peerFormat, String peer, Consumer<Message> out)
      implements Link {
    Wire(Link.Role peerRole, String peer, Consumer<Message> out) {
      this(peerRole, Release.FORMAT, peer, out);
    }

    Wire(Link.Role peerRole, Consumer<Message> out) {
      this(peerRole, "", out);
    }

    @Override
    public String peerAddress() {
      return peer.isEmpty() ? "" : peer + ":1";
    }

    @Override
    public void send(Message message) {
      out.accept(message);
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
