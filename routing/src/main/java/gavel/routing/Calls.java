package gavel.routing;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The calls in flight: forwards each to its shard's owner, and again to each later owner. */
final class Calls implements Locator.Listener {
  /** Leaves the rest of the promised 3 s for the queues on either side of a busy lane. */
  static final long PATIENCE_MILLIS = 2300;

  /** For each kind of call, so that reads cannot crowd out bids. */
  static final int MAX_CALLS = 65_536;

  static final long MAX_BYTES = 64 << 20;

  /** A request's id is its call's serial and then this many bits that count its forwardings. */
  private static final int FORWARDING_BITS = 16;

  private final Loop loop;
  private final Ledgers ledgers;
  private final Shards shards;
  private final Locator locator;

  /** In the order made, which is also that of their deadlines: no call needs its own timer. */
  private final SequencedMap<Long, Call> bySerial = new LinkedHashMap<>();

  private final int[] counts = new int[Call.Kind.values().length];
  private long bytes;
  private long serials;

  Calls(Loop loop, Ledgers ledgers, Shards shards) {
    this.loop = loop;
    this.ledgers = ledgers;
    this.shards = shards;
    this.locator = new Locator(loop, ledgers, this);
  }

  Locator locator() {
    return locator;
  }

  void start(Call call) {
    Shard shard = shards.holding(call.sale);
    if (counts[slot(call)] >= MAX_CALLS
        || bytes + call.size() > MAX_BYTES
        || (shard == null && !locator.hasRoomFor(call.sale))) {
      loop.execute(() -> call.end(new Outcome.Failed<>(Failure.OVERLOADED)));
      return;
    }
    long now = loop.millis();
    call.serial = ++serials;
    call.deadline = now + PATIENCE_MILLIS;
    bySerial.put(call.serial, call);
    counts[slot(call)]++;
    bytes += call.size();
    if (shard == null) {
      locator.locate(call);
    } else {
      route(call, shard, now);
    }
  }

  @Override
  public void found(String sale, int id, List<Node> replicas, List<Call> waiting) {
    Shard shard = shards.located(sale, id, replicas);
    for (Call call : waiting) {
      if (!call.finished) {
        route(call, shard, loop.millis());
      }
    }
  }

  @Override
  public void missing(Call call) {
    if (!call.finished) {
      fail(call, Failure.NO_SUCH_SALE);
    }
  }

  /** Sends the shard's owner every call that it does not already have, oldest first. */
  void owned(Shard shard) {
    for (Call call : bySerial.values()) {
      if (shard.equals(call.shard)) {
        forward(call, shard);
      }
    }
  }

  void replied(Link link, Reply reply) {
    Call call = bySerial.get(reply.getId() >>> FORWARDING_BITS);
    if (call == null || call.shard == null || reply.getId() != requestId(call)) {
      return;
    }
    Shard shard = call.shard;
    switch (reply.getStatus()) {
      case OK -> {
        if (reply.getToken() >= shard.token) {
          call.token = reply.getToken();
          remove(call);
          shards.admit(shard, link, reply.getToken());
          call.end(new Outcome.Done<>(reply.getResult()));
        }
      }
      case OVERLOADED -> {
        call.link = null;
        fail(call, Failure.OVERLOADED);
      }
      case NOT_OWNER, UNKNOWN, UNRECOGNIZED -> {
        call.earlierInDoubt |= reply.getStatus() != Reply.Status.NOT_OWNER;
        call.link = null;
        Shards.disown(shard, link);
        // If the hint is right, that node's first Beat will say so.
        ledgers.want(List.of(reply.getOwner()));
      }
    }
  }

  void tick() {
    long now = loop.millis();
    while (!bySerial.isEmpty() && bySerial.firstEntry().getValue().deadline <= now) {
      fail(bySerial.firstEntry().getValue(), Failure.NO_QUORUM);
    }
    locator.tick();
  }

  private void route(Call call, Shard shard, long now) {
    call.shard = shard;
    shards.use(shard, call.sale, now);
    forward(call, shard);
  }

  private static void forward(Call call, Shard shard) {
    Link owner = shard.owner;
    if (owner == null || (owner.equals(call.link) && call.token == shard.token)) {
      return;
    }
    call.earlierInDoubt |= call.link != null;
    call.link = owner;
    call.token = shard.token;
    call.forwardings++;
    Request.Builder request = call.request().setId(requestId(call)).setShard(shard.id);
    owner.send(Message.newBuilder().setRequest(request).build());
  }

  private static long requestId(Call call) {
    return call.serial << FORWARDING_BITS | call.forwardings;
  }

  private void fail(Call call, Failure ifUnrecorded) {
    remove(call);
    call.end(new Outcome.Failed<>(call.inDoubt() ? Failure.OUTCOME_UNKNOWN : ifUnrecorded));
  }

  private void remove(Call call) {
    call.finished = true;
    bySerial.remove(call.serial);
    counts[slot(call)]--;
    bytes -= call.size();
  }

  @SuppressWarnings("EnumOrdinal") // An index that never leaves this object.
  private static int slot(Call call) {
    return call.kind.ordinal();
  }
}
