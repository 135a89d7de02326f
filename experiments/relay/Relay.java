import gavel.cli.Secrets;
import gavel.ports.Link;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Unwatch;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import gavel.transport.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stands between some gateways and one ledger node, so that the node sees one link in place of
 * theirs. Bids, replies and updates all pass through it. Gateways take it for the node itself,
 * because it puts its own addresses into whatever names a node.
 *
 * <p>Usage: {@code Relay SECRETS HOST FIRST_PORT NAME=HOST:PORT...}, with one port for each node.
 */
public final class Relay {
  /** Like an owner, a relay spends a bounded share of its time on updates. */
  private static final long NANOS_PER_WRITE = 120_000;

  /** Who asked, and under which of their own ids. */
  private record Asker(Link link, long id) {}

  private record Key(int shard, Topic topic) {}

  private final NettyLoop loop;
  private final NettyNetwork network;
  private final String ledger;
  private final Map<String, String> standIns;
  private final Set<Link> gateways = new LinkedHashSet<>();
  private final Map<Long, Asker> askers = new HashMap<>();
  private final Map<Key, Set<Link>> watchers = new HashMap<>();

  /** The newest update of each topic since the last round. */
  private final Map<Key, Message> unsent = new LinkedHashMap<>();

  private Link upstream;
  private long ids;
  private long nextRoundAt = System.nanoTime();

  private Relay(NettyLoop loop, List<String> secrets, String ledger, Map<String, String> standIns) {
    this.loop = loop;
    this.ledger = ledger;
    this.standIns = standIns;
    network = new NettyNetwork(loop, new Identity("relay", Link.Role.GATEWAY, "", secrets));
    loop.execute(this::dial);
  }

  public static void main(String[] args) throws IOException {
    List<String> secrets = Secrets.read(Path.of(args[0])).cluster();
    var loop = new NettyLoop(Sockets.loops("relay", 1).next());
    Map<String, String> standIns = new HashMap<>();
    for (int i = 3; i < args.length; i++) {
      standIns.put(args[i].split("=")[0], args[1] + ":" + (Integer.parseInt(args[2]) + i - 3));
    }
    for (int i = 3; i < args.length; i++) {
      String[] node = args[i].split("=");
      String address = standIns.get(node[0]);
      InetSocketAddress listen = NettyNetwork.resolve(address).getFirst();
      var relay = new Relay(loop, secrets, node[1], standIns);
      new NettyNetwork(loop, new Identity(node[0], Link.Role.LEDGER, address, secrets))
          .listen(listen, relay.new Below());
    }
  }

  private void dial() {
    network.dial(ledger, new Above());
  }

  private Node standIn(Node node) {
    return node.toBuilder().setAddress(standIns.getOrDefault(node.getName(), "")).build();
  }

  private void unwatch(Key key, Link gateway) {
    Set<Link> links = watchers.get(key);
    if (links != null && links.remove(gateway) && links.isEmpty()) {
      watchers.remove(key);
      var unwatch = Unwatch.newBuilder().setShard(key.shard()).setTopic(key.topic());
      upstream.send(Message.newBuilder().setUnwatch(unwatch).build());
    }
  }

  private void publish() {
    unsent.forEach(
        (key, update) -> watchers.getOrDefault(key, Set.of()).forEach(link -> link.send(update)));
    unsent.clear();
    nextRoundAt = loop.nanos() + gateways.size() * NANOS_PER_WRITE;
  }

  /** The gateways' side. */
  private final class Below implements Link.Listener {
    @Override
    public void opened(Link link) {
      if (upstream == null) {
        link.close();
      } else {
        gateways.add(link);
      }
    }

    @Override
    public void received(Link link, Message message) {
      if (!gateways.contains(link)) {
        return;
      }
      Message.Builder out = message.toBuilder();
      switch (message.getBodyCase()) {
        case REQUEST -> {
          var request = message.getRequest();
          if (request.hasWatch()) {
            Key key = new Key(request.getShard(), request.getWatch());
            watchers.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(link);
          }
          out.getRequestBuilder().setId(remember(link, request.getId()));
        }
        case LOCATE -> out.getLocateBuilder().setId(remember(link, message.getLocate().getId()));
        case CONTROL -> out.getControlBuilder().setId(remember(link, message.getControl().getId()));
        case UNWATCH -> {
          unwatch(new Key(message.getUnwatch().getShard(), message.getUnwatch().getTopic()), link);
          return;
        }
        default -> throw new IllegalStateException("a gateway sent " + message.getBodyCase());
      }
      upstream.send(out.build());
    }

    private long remember(Link link, long id) {
      askers.put(++ids, new Asker(link, id));
      return ids;
    }

    @Override
    public void closed(Link link) {
      if (gateways.remove(link)) {
        List.copyOf(watchers.keySet()).forEach(key -> unwatch(key, link));
      }
    }
  }

  /** The ledger node's side. */
  private final class Above implements Link.Listener {
    @Override
    public void opened(Link link) {
      upstream = link;
    }

    @Override
    public void received(Link link, Message message) {
      Message.Builder out = message.toBuilder();
      switch (message.getBodyCase()) {
        case UPDATE -> {
          if (unsent.isEmpty()) {
            loop.schedule(nextRoundAt - loop.nanos(), Relay.this::publish);
          }
          var update = message.getUpdate();
          unsent.put(new Key(update.getShard(), update.getTopic()), message);
        }
        case HEARTBEAT -> {
          for (var owned : out.getHeartbeatBuilder().getOwnedBuilderList()) {
            List<Node> replicas = owned.getReplicasList().stream().map(n -> standIn(n)).toList();
            owned.clearReplicas().addAllReplicas(replicas);
          }
          Message beat = out.build();
          gateways.forEach(gateway -> gateway.send(beat));
        }
        case REPLY -> {
          var reply = out.getReplyBuilder();
          Asker asker = askers.remove(reply.getId());
          if (reply.hasOwner()) {
            reply.setOwner(standIn(reply.getOwner()));
          }
          reply.setId(asker.id());
          asker.link().send(out.build());
        }
        case LOCATED -> {
          var located = out.getLocatedBuilder();
          Asker asker = askers.remove(located.getId());
          List<Node> replicas = located.getReplicasList().stream().map(n -> standIn(n)).toList();
          located.clearReplicas().addAllReplicas(replicas).setId(asker.id());
          asker.link().send(out.build());
        }
        case CONTROL -> {
          Asker asker = askers.remove(message.getControl().getId());
          out.getControlBuilder().setId(asker.id());
          asker.link().send(out.build());
        }
        default -> throw new IllegalStateException("a ledger sent " + message.getBodyCase());
      }
    }

    /** The gateways must learn that their subscriptions and requests are gone. */
    @Override
    public void closed(Link link) {
      upstream = null;
      List.copyOf(gateways).forEach(Link::close);
      gateways.clear();
      askers.clear();
      watchers.clear();
      loop.schedule(200_000_000, Relay.this::dial);
    }
  }
}
