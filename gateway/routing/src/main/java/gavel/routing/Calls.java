package gavel.routing;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls in flight: forwards each to its shard's owner, and again to each later owner. */
final class Calls implements Locator.Listener {
  /** Leaves the rest of the promised 3 s for the queues on either side of a busy lane. */
  static final long PATIENCE_MILLIS = 2300;

  /** For a command whose shard has no owner. */
  static final long FAILOVER_MILLIS = 2000;

  /**
   * On a lane whose turns are long, a command with no owner is held for this, less three turns: one
   * to be read, one to be found overdue and one to be answered.
   */
  static final long LAGGING_MILLIS = 2500;

  /** So long without an owner is an outage. It allows for one failover straight after another. */
  static final long OUTAGE_MILLIS = 2 * FAILOVER_MILLIS;

  /**
   * For a command during an outage. It slows retries, keeps some bids ready for the next owner, and
   * is too short for clients to send pings or copies.
   */
  static final long OUTAGE_PATIENCE_MILLIS = 250;

  /**
   * For each shard in an outage, so that its retries crowd out neither other shards nor its own.
   */
  static final int MAX_HELD_IN_OUTAGE = 4096;

  /** For each kind of call, so that reads cannot crowd out bids. */
  static final int MAX_CALLS = 65_536;

  static final long MAX_BYTES = 64 << 20;

  /** An owner that has been silent for this long is not merely busy. */
  static final long MISSED_BEATS_MILLIS = 450;

  /** A request's id is its call's serial and then this many bits that count its forwardings. */
  private static final int FORWARDING_BITS = 16;

  private final Loop loop;
  private final Ledgers ledgers;
  private final Shards shards;
  private final Locator locator;
  private final Watermarks watermarks;
  private final BulkWindow bulk = new BulkWindow();

  /** In the order made, so that a tick looks only at the old ones and no call needs a timer. */
  private final Map<Long, Call> bySerial = new LinkedHashMap<>();

  private final int[] counts = new int[Call.Kind.values().length];
  private long bytes;
  private long serials;
  private long tickedAt;
  private long lastTurn;

  Calls(Loop loop, Ledgers ledgers, Shards shards, Watermarks watermarks) {
    this.watermarks = watermarks;
    this.loop = loop;
    this.ledgers = ledgers;
    this.shards = shards;
    tickedAt = loop.millis();
    this.locator = new Locator(loop, ledgers, this);
  }

  Locator locator() {
    return locator;
  }

  void start(Call call) {
    // A sale that is known here may yet be missing from this house's list.
    Shard shard = call.house == null ? shards.holding(call.sale) : null;
    long now = loop.millis();
    if (!hasRoomFor(call, shard, now)) {
      boolean ownerless =
          shard != null && (shard.owner == null || now - shard.claimedAt > MISSED_BEATS_MILLIS);
      Failure why = ownerless ? Failure.NO_QUORUM : Failure.OVERLOADED;
      turnedAway(call, shard);
      loop.execute(() -> call.end(new Outcome.Failed<>(why)));
      return;
    }
    call.serial = ++serials;
    call.madeAt = now;
    bySerial.put(call.serial, call);
    counts[slot(call)]++;
    bytes += call.size();
    if (shard == null) {
      if (call.isBid) {
        watermarks.locating.add(call);
      }
      locator.locate(call);
    } else {
      route(call, shard, now);
      shards.refresh(call.sale, locator);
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
          shard.window.answered();
          shards.admit(shard, link, reply.getToken());
          call.end(new Outcome.Done<>(reply.getResult()));
        }
      }
      case OVERLOADED -> {
        if (call.isBulk()) {
          bulk.refused(link, loop.millis());
        } else if (call.kind == Call.Kind.COMMAND && link.equals(shard.owner)) {
          shard.window.refused(loop.millis());
        }
        call.link = null;
        boolean withheld = call.kind != Call.Kind.COMMAND && !reply.getResult().isEmpty();
        fail(call, withheld ? Failure.RECOVERING : Failure.OVERLOADED);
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
    // One long gap between ticks is a pause, and says nothing of the next.
    long turn = Math.min(lastTurn, now - tickedAt);
    lastTurn = now - tickedAt;
    tickedAt = now;
    bySerial.values().stream()
        .takeWhile(call -> now - call.madeAt >= OUTAGE_PATIENCE_MILLIS)
        .filter(call -> now - call.madeAt >= patience(call, now, turn))
        .toList()
        .forEach(call -> fail(call, Failure.NO_QUORUM));
    locator.tick();
  }

  private long patience(Call call, long now, long turn) {
    Shard shard = call.shard;
    if (call.isBid && isCutOff(shard) && !watermarks.intake.isCatchingUp()) {
      return OUTAGE_PATIENCE_MILLIS;
    }
    if (call.kind != Call.Kind.COMMAND || shard == null || shard.owner != null) {
      return PATIENCE_MILLIS;
    }
    return isInOutage(shard, now)
        ? OUTAGE_PATIENCE_MILLIS
        : Math.min(FAILOVER_MILLIS, LAGGING_MILLIS - 3 * turn);
  }

  private boolean isCutOff(@Nullable Shard shard) {
    return shard == null
        ? ledgers.isCutOff()
        : shard.owner == null && ledgers.isCutOffFrom(shard.replicas);
  }

  private static boolean isInOutage(Shard shard, long now) {
    return shard.owner == null && now - shard.claimedAt >= OUTAGE_MILLIS;
  }

  private boolean hasRoomFor(Call call, @Nullable Shard shard, long now) {
    if (counts[slot(call)] >= MAX_CALLS || bytes + call.size() > MAX_BYTES) {
      return false;
    }
    if (shard == null) {
      return locator.hasRoomFor(call);
    }
    if (call.kind != Call.Kind.COMMAND) {
      return true;
    }
    return shard.owner == null
        ? !isInOutage(shard, now) || shard.window.waiting() < MAX_HELD_IN_OUTAGE
        : !shard.window.isFull(now) && (!call.isBulk() || bulk.admits(shard.owner, now));
  }

  private void route(Call call, Shard shard, long now) {
    call.shard = shard;
    shard.window.entered(call);
    if (call.isBid) {
      shard.bids.add(call);
    } else if (call.isBulk()) {
      bulk.entered(call);
    }
    shards.use(shard, call.sale, now);
    forward(call, shard);
  }

  private void forward(Call call, Shard shard) {
    Link owner = shard.owner;
    if (owner == null || (owner.equals(call.link) && call.token == shard.token)) {
      return;
    }
    call.earlierInDoubt |= call.link != null;
    call.link = owner;
    call.token = shard.token;
    call.forwardings++;
    Request.Builder request =
        call.request().setId(requestId(call)).setShard(shard.id).setRoute(shard.route);
    if (call.isBid) {
      watermarks.date(request, call, owner);
    }
    owner.send(Message.newBuilder().setRequest(request).build());
  }

  private static long requestId(Call call) {
    return call.serial << FORWARDING_BITS | call.forwardings;
  }

  private void fail(Call call, Failure ifUnrecorded) {
    remove(call);
    if (ifUnrecorded != Failure.NO_SUCH_SALE) {
      turnedAway(call, call.shard);
    }
    call.end(new Outcome.Failed<>(call.inDoubt() ? Failure.OUTCOME_UNKNOWN : ifUnrecorded));
  }

  private void turnedAway(Call call, @Nullable Shard shard) {
    if (call.isBid && shard != null) {
      shard.turnedAwayAt = loop.millis();
    } else if (call.isBid) {
      watermarks.turnedAway(call.sale);
    }
  }

  private void remove(Call call) {
    call.finished = true;
    bySerial.remove(call.serial);
    counts[slot(call)]--;
    bytes -= call.size();
    if (call.shard != null) {
      call.shard.window.left(call);
    }
    if (call.isBulk()) {
      bulk.left(call);
    }
  }

  @SuppressWarnings("EnumOrdinal") // An index that never leaves this object.
  private static int slot(Call call) {
    return call.kind.ordinal();
  }
}
