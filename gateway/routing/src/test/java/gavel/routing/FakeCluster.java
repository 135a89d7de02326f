package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.Release;
import gavel.protocol.wire.Echo;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A loop and some ledger nodes that send heartbeats by themselves, and otherwise say what a test
 * tells them.
 */
final class FakeCluster implements Loop, Network {
  static final int SHARD = 1;
  static final long EPOCH = 1_800_000_000_000L;

  private record Task(long at, long order, Runnable body) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
  private final Map<String, Ledger> ledgers = new LinkedHashMap<>();

  /** The node that answers at an address, if that is not the one which it names. */
  final Map<String, String> leadsTo = new LinkedHashMap<>();

  /** Where every sale is said to be. */
  int salesShard = SHARD;

  private long now;
  private long order;
  List<String> replicas = List.of("a", "b", "c");

  Ledger node(String name) {
    return ledgers.computeIfAbsent(name, Ledger::new);
  }

  /** Moves only the wall clock. */
  long suspendedMillis;

  void pass(long millis) {
    long until = now + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.element().at() <= until) {
      Task task = tasks.remove();
      now = Math.max(now, task.at());
      task.body().run();
    }
    now = until;
  }

  /** One turn of a lane that is busy with other things. */
  void lag(long millis) {
    now += millis * 1_000_000;
    pass(0);
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return 42 + suspendedMillis;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(now + delayNanos, order++, task));
  }

  @Override
  public Link dial(String address, Link.Listener listener) {
    Ledger ledger = node(leadsTo.getOrDefault(address, address));
    Wire wire = new Wire(ledger, listener);
    ledger.dials++;
    schedule(
        ledger.handshakeMillis * 1_000_000,
        () -> {
          if (ledger.silent || (wire.closed && ledger.handshakeMillis > 0)) {
            return;
          }
          ledger.wire = wire;
          listener.opened(wire);
          ledger.heartbeat();
        });
    return wire;
  }

  static Node named(String name) {
    return Node.newBuilder().setName(name).setAddress(name).build();
  }

  private List<Node> replicaNodes() {
    return replicas.stream().map(FakeCluster::named).toList();
  }

  final class Ledger {
    final String name;
    final List<Message> inbox = new ArrayList<>();
    @Nullable Wire wire;
    GatewayHeartbeat.Lease lease = GatewayHeartbeat.Lease.HELD;
    long fencingToken;
    long clockError;
    int format;
    int releaseFormat = Release.FORMAT;
    long heartbeatDelay;
    boolean silent;
    long handshakeMillis;
    int dials;

    /** Nothing reaches it, though it is heard. */
    boolean deaf;

    /** How far its monotonic clock is ahead of the router's, if it asks for watermarks. */
    @Nullable Long uptime;

    private @Nullable Echo echo;

    /** Its answer to every Locate, or null to leave them in the inbox. */
    Located.@Nullable Status locates = Located.Status.FOUND;

    Ledger(String name) {
      this.name = name;
      every(200, this::heartbeat);
    }

    void own(long newToken) {
      fencingToken = newToken;
      heartbeat();
    }

    void heartbeat() {
      GatewayHeartbeat.Builder heartbeat =
          GatewayHeartbeat.newBuilder().setNode(name).setTime(EPOCH + millis() + clockError);
      if (uptime != null) {
        heartbeat.setClock(uptime + millis() - heartbeatDelay);
      }
      if (echo != null) {
        say(Message.newBuilder().setEcho(echo));
      }
      if (fencingToken > 0) {
        heartbeat
            .addOwnedBuilder()
            .setShard(SHARD)
            .setFencingToken(fencingToken)
            .setLease(lease)
            .setFormat(format)
            .setTime(heartbeat.getTime())
            .addAllReplicas(replicaNodes());
      }
      say(Message.newBuilder().setHeartbeat(heartbeat));
    }

    void say(Message.Builder message) {
      if (wire != null && !silent && !wire.severed) {
        wire.listener.received(wire, message.build());
      }
    }

    void hangUp() {
      Wire closing = wire;
      wire = null;
      if (closing != null) {
        closing.listener.closed(closing);
      }
    }

    /** Takes the requests that have come. */
    List<Request> requests() {
      pass(0);
      var requests = inbox.stream().filter(Message::hasRequest).map(Message::getRequest).toList();
      inbox.removeIf(Message::hasRequest);
      return requests;
    }

    void answer(Request request, String result) {
      reply(
          request,
          Reply.newBuilder()
              .setFencingToken(fencingToken)
              .setResult(ByteString.copyFromUtf8(result)));
    }

    void reply(Request request, Reply.Builder reply) {
      say(Message.newBuilder().setReply(reply.setId(request.getId())));
    }

    void locate(long id, Located.Status status) {
      var located = Located.newBuilder().setId(id).setStatus(status).setShard(salesShard);
      say(Message.newBuilder().setLocated(located.addAllReplicas(replicaNodes())));
    }
  }

  final class Wire implements Link {
    final Ledger ledger;
    final Listener listener;

    /** Whatever is sent either way is lost, and neither end is told. */
    boolean severed;

    boolean closed;

    /** A dial to a silent node is lost. */
    final boolean taken;

    Wire(Ledger ledger, Listener listener) {
      this.ledger = ledger;
      this.listener = listener;
      taken = !ledger.silent;
    }

    @Override
    public int peerFormat() {
      return ledger.releaseFormat;
    }

    @Override
    public void send(Message message) {
      if (severed || closed || ledger.deaf) {
        return;
      }
      if (message.hasWatermark() && ledger.uptime != null) {
        long sentAt = message.getWatermark().getSentAt();
        ledger.echo =
            Echo.newBuilder().setSentAt(sentAt).setReceivedAt(ledger.uptime + millis()).build();
      }
      Located.Status status = ledger.locates;
      if (message.hasLocate() && status != null) {
        execute(() -> ledger.locate(message.getLocate().getId(), status));
      } else {
        ledger.inbox.add(message);
      }
    }

    @Override
    public String peer() {
      return ledger.name;
    }

    @Override
    public Role peerRole() {
      return Role.LEDGER;
    }

    @Override
    public String peerAddress() {
      return ledger.name;
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public boolean isConnected() {
      return taken && !closed;
    }

    @Override
    public void close() {
      closed = true;
      execute(equals(ledger.wire) ? ledger::hangUp : () -> listener.closed(this));
    }
  }
}
