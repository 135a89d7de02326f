package gavel.ledger;

import gavel.protocol.raft.Bearings;
import com.google.protobuf.ByteString;
import gavel.directory.Agent;
import gavel.directory.Host;
import gavel.directory.Settings;
import gavel.ports.Link;
import gavel.ports.MemoryStore;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.raft.Waiver;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * Hundreds of joining nodes in one process. Each has the real agent and real links, but only
 * pretends to hold its replicas, so the three real founders meet all the control traffic.
 */
public final class Swarm implements Host, Link.Listener {
  private static final Map<Integer, String> OWNERS = new ConcurrentHashMap<>();

  private final String name;
  private final Peers peers;
  private final Agent agent;
  private final Map<Integer, List<String>> held = new TreeMap<>();

  private Swarm(NettyLoop loop, NettyNetwork network, Settings settings) {
    name = settings.name();
    agent = new Agent(loop, new SplittableRandom(), settings, new MemoryStore(), this);
    peers = new Peers(name, loop, network, this, agent::addressOf);
  }

  /** HOST PORT NODES SECRET: the founders listen on the first three ports. */
  public static void main(String[] args) throws Exception {
    String host = args[0];
    int port = Integer.parseInt(args[1]);
    int count = Integer.parseInt(args[2]);
    List<String> secrets = List.of(args[3]);
    List<Node> seeds = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      seeds.add(Node.newBuilder().setAddress(host + ":" + (port + i)).build());
    }
    var threads = Sockets.loops("swarm", 2);
    List<Runnable> starts = new ArrayList<>();
    for (int i = 3; i < count; i++) {
      var loop = new NettyLoop(threads.next());
      String name = "ledger-" + (i + 1);
      String address = host + ":" + (port + 3 + i);
      var network = new NettyNetwork(loop, new Identity(name, Link.Role.LEDGER, address, secrets));
      var settings = new Settings(name, address, "z" + i % 3, seeds, List.of(), 3, 4, 60_000);
      var node = new Swarm(loop, network, settings);
      network.listen(new InetSocketAddress(host, port + 3 + i), node);
      starts.add(() -> loop.execute(node.agent::start));
    }
    long began = System.nanoTime();
    for (Runnable start : starts) {
      start.run();
      Thread.sleep(2000 / count);
    }
    while (OWNERS.size() < 4 * (count - 3)) {
      Thread.sleep(50);
    }
    report("all shards founded", began);
    Thread.sleep(8000);

    began = System.nanoTime();
    var placed = new CountDownLatch(count);
    for (int i = 0; i < count; i++) {
      var loop = new NettyLoop(threads.next());
      var network = new NettyNetwork(loop, new Identity("g" + i, Link.Role.GATEWAY, "", secrets));
      loop.execute(new Seller("sale-" + i, network, seeds.get(i % 3).getAddress(), placed)::dial);
    }
    placed.await();
    report("a sale each placed", began);
    Thread.currentThread().join();
  }

  private static void report(String what, long began) {
    System.out.println("%s after %.1f s".formatted(what, (System.nanoTime() - began) / 1e9));
  }

  /** A gateway that asks for a sale to be placed, until it is. */
  private record Seller(String sale, NettyNetwork network, String seed, CountDownLatch placed)
      implements Link.Listener {
    void dial() {
      network.dial(seed, this);
    }

    @Override
    public void opened(Link link) {
      var locate = Locate.newBuilder().setSale(sale).setHouse("house").setPlace(true);
      link.send(Message.newBuilder().setLocate(locate).build());
    }

    @Override
    public void received(Link link, Message message) {
      if (message.hasLocated() && message.getLocated().getStatus() == Located.Status.FOUND) {
        placed.countDown();
      } else if (message.hasLocated()) {
        opened(link);
      }
    }

    @Override
    public void closed(Link link) {
      System.out.println("lost the link that asked for " + sale);
      dial();
    }
  }

  @Override
  public void opened(Link link) {
    if (link.peerRole() == Link.Role.LEDGER) {
      peers.opened(link);
    }
  }

  @Override
  public void received(Link link, Message message) {
    if (message.hasControl()) {
      agent.received(link, message.getControl());
    }
  }

  @Override
  public void closed(Link link) {
    peers.closed(link);
  }

  @Override
  public void send(Node to, Control control) {
    peers.send(to, Message.newBuilder().setControl(control).build());
  }

  @Override
  public List<ReplicaStatus> replicas() {
    List<ReplicaStatus> all = new ArrayList<>();
    held.forEach(
        (shard, voters) -> {
          String owner = OWNERS.get(shard);
          var status =
              ReplicaStatus.newBuilder()
                  .setShard(shard)
                  .setOwner(owner.equals(name))
                  .setLeader(owner)
                  .setToken(1 + voters.indexOf(owner))
                  .setProven(true)
                  .setCommit(1)
                  .addAllVoters(voters);
          for (String voter : voters) {
            if (status.getOwner() && !voter.equals(name)) {
              status.addPeersBuilder().setName(voter).setActive(true).setProven(true);
            }
          }
          all.add(status.build());
        });
    return all;
  }

  @Override
  public void found(int shard, List<String> voters) {
    OWNERS.putIfAbsent(shard, voters.get(shard % voters.size()));
    held.put(shard, voters);
  }

  @Override
  public void propose(ByteString command, Consumer<ByteString> done) {
    done.accept(null);
  }

  @Override
  public void read(ByteString query, Consumer<ByteString> done) {
    done.accept(null);
  }

  @Override
  public ByteString readLocal(ByteString query) {
    return null;
  }

  @Override
  public void addLearner(int shard, String node) {}

  @Override
  public void promote(int shard, String node) {}

  @Override
  public void remove(int shard, String node) {}

  @Override
  public void transfer(int shard, String node) {}

  @Override
  public void nominate(int shard, String node) {}

  @Override
  public void raiseToken(int shard, long token) {}

  @Override
  public void orient(int shard, Bearings bearings) {}

  @Override
  public void vouch(int shard, Waiver waiver) {}
}
