package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.bids.BidAnswers;
import gavel.protocol.wire.Credit;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls in flight: forwards each to its shard's owner, and again to each later owner. */
final class Calls implements Locator.Listener {

  /**
   * For each shard in an outage, so that its retries crowd out neither other shards nor its own.
   */
  static final int MAX_HELD_IN_OUTAGE = 4096;

  /** For each kind of call, so that reads cannot crowd out bids. */
  static final int MAX_CALLS = 65_536;

  static final long MAX_BYTES = 64 << 20;

  /** A call that has queued in the lane for this long can run out of time in a sound cluster. */
  private static final long DELAYED_MILLIS = Deadlines.CALL - Deadlines.FAILOVER;

  private final Loop loop;
  private final LedgerLinks ledgers;
  private final ShardRoutes shards;
  private final Locator locator;
  private final Watermarks watermarks;
  private final BidBatches batches;
  private final ReadBatches reads;
  private final BulkWindow bulk = new BulkWindow();
  final Rechecks rechecks;

  /** In the order made, in which a new owner gets them. A tick finds the old ones. */
  private final Map<Long, Call> bySerial = new LinkedHashMap<>();

  private final int[] counts = new int[Call.Kind.values().length];

  /** For each house that is known to have any. */
  private final Map<String, Integer> queriesByHouse = new HashMap<>();

  private long bytes;
  private long serials;

  /** The links have been read up to this time. Any silence since may be the lane's own. */
  private long tickedAt;

  Calls(
      Loop loop,
      LedgerLinks ledgers,
      ShardRoutes shards,
      Watermarks watermarks,
      Questions questions) {
    rechecks = new Rechecks(loop, questions, this::permitted, this::revoked);
    this.watermarks = watermarks;
    this.loop = loop;
    this.ledgers = ledgers;
    this.shards = shards;
    batches = watermarks.batches;
    reads = new ReadBatches(loop, watermarks);
    tickedAt = loop.millis();
    this.locator = new Locator(loop, ledgers, this);
  }

  Locator locator() {
    return locator;
  }

  void start(Call call) {
    start(call, null);
  }

  void start(Call call, @Nullable Permit permit) {
    // A sale that is known here may yet be missing from this house's list.
    ShardRoute shard = call.house == null ? shards.holding(call.sale) : null;
    long now = loop.millis();
    call.cameAt = watermarks.intake.cameAt();
    call.share = watermarks.intake.share();
    call.delayed = watermarks.intake.queuedFor() >= DELAYED_MILLIS;
    if (!hasRoomFor(call, shard, now)) {
      boolean ownerless = shard != null && !hasLiveOwner(shard);
      Failure why = ownerless ? Failure.NO_QUORUM : Failure.OVERLOADED;
      turnedAway(call, shard);
      loop.execute(() -> call.end(new Outcome.Failed<>(why)));
      return;
    }
    call.serial = ++serials;
    bySerial.put(call.serial, call);
    count(call, 1);
    bytes += call.size();
    // Those that no longer need wait go first.
    rechecks.release(now);
    if (permit != null) {
      rechecks.hold(call, permit);
    }
    if (shard == null) {
      if (call.isBid) {
        watermarks.locating.add(call);
      }
      locator.locate(call);
    } else {
      route(call, shard, now);
      shards.refresh(call.sale, locator);
    }
    rechecks.release(now);
  }

  @Override
  public void found(String sale, int id, List<Node> replicas, List<Call> waiting) {
    ShardRoute shard = shards.located(sale, id, replicas);
    for (Call call : waiting) {
      if (!call.finished) {
        route(call, shard, loop.millis());
      }
    }
  }

  @Override
  public void refused(Call call, Failure why) {
    if (!call.finished) {
      fail(call, why);
    }
  }

  /** Sends the shard's owner every call that it does not already have, oldest first. */
  void owned(ShardRoute shard) {
    List<Call> unsent =
        bySerial.values().stream()
            .filter(call -> shard.equals(call.shard) && !isAtOwner(call, shard))
            .toList();
    unsent.forEach(shard.window::leave);
    unsent.forEach(call -> offer(call, shard));
  }

  /** Tells those whose bids have no answer yet, since the time given back is already running. */
  void leaseLost(ShardRoute shard) {
    bySerial.values().stream()
        .filter(call -> call.isBid && shard.equals(call.shard))
        .forEach(this::sendElsewhere);
  }

  /**
   * The bid goes on. No end waits for it, but it may arrive before its bidder's retry can. Staff
   * await their answer, since they may have no other gateway.
   */
  private void sendElsewhere(Call bid) {
    loop.execute(
        () -> {
          if (!bid.isStaffs && bid.shard != null && bid.shard.lease.isLost()) {
            bid.end(new Outcome.Failed<>(Failure.NO_LEASE));
          }
        });
  }

  void granted(Link link, Credit credit) {
    ShardRoute shard = shards.get(credit.getShard());
    if (shards.admit(shard, link, credit.getFencingToken())
        && (shard.owner == null || link.equals(shard.owner))) {
      shard.window.grant(link, credit.getFencingToken(), credit.getCommands());
      sendWaiting(shard);
    }
  }

  void replied(Link link, Reply reply) {
    if (reply.getAnswers().isEmpty()) {
      replied(link, reply, reply.getId(), reply.getResult());
    } else {
      BidAnswers.read(reply.getAnswers(), (id, result) -> replied(link, reply, id, result));
    }
  }

  private void replied(Link link, Reply reply, long id, ByteString result) {
    Call call = bySerial.get(id >>> Call.FORWARDING_BITS);
    if (call == null || call.shard == null || id != call.requestId()) {
      return;
    }
    ShardRoute shard = call.shard;
    switch (reply.getStatus()) {
      case OK -> {
        if (reply.getFencingToken() >= shard.fencingToken) {
          call.fencingToken = reply.getFencingToken();
          call.caughtUp = reply.getCaughtUp();
          shard.stamp = reply.getStamp() == 0 ? shard.stamp : reply.getStamp();
          remove(call);
          shards.admit(shard, link, reply.getFencingToken());
          call.end(new Outcome.Done<>(result));
        }
      }
      case OVERLOADED -> {
        if (call.isBulk()) {
          bulk.refused(link, loop.millis());
        }
        call.link = null;
        boolean withheld = call.kind != Call.Kind.COMMAND && !result.isEmpty();
        fail(call, withheld ? Failure.RECOVERING : Failure.OVERLOADED);
      }
      case NOT_OWNER, UNKNOWN, UNRECOGNIZED -> {
        call.earlierInDoubt |= reply.getStatus() != Reply.Status.NOT_OWNER;
        call.link = null;
        ShardRoutes.disown(shard, link);
        // If the hint is right, that node's first heartbeat will say so.
        ledgers.want(List.of(reply.getOwner()));
      }
    }
    sendWaiting(shard);
  }

  /** Call just after the links have been read. */
  void tick(boolean connected) {
    long now = loop.millis();
    tickedAt = now;
    if (!connected) {
      rechecks.disconnectedAt(now);
    }
    rechecks.releaseAll(now);
    List<Call> overdue = bySerial.values().stream().filter(call -> isOverdue(call, now)).toList();
    overdue.forEach(call -> fail(call, whyOverdue(call)));
    for (Call call : overdue) {
      if (call.shard != null) {
        sendWaiting(call.shard);
      }
    }
    locator.tick();
  }

  private boolean isOverdue(Call call, long now) {
    long age = now - call.cameAt;
    if (age < Deadlines.OUTAGE_CALL) {
      return false;
    }
    ShardRoute shard = call.shard;
    return age >= timeout(call, now)
        || (call.place == Window.Place.WAITING
            && shard != null
            && hasLiveOwner(shard)
            && Math.min(age, now - shard.routedAt) >= Deadlines.QUEUE);
  }

  /** The ledgers are blamed only if they had the time, or have fallen silent. */
  private Failure whyOverdue(Call call) {
    boolean sound = call.shard == null ? !ledgers.isCutOff() : hasLiveOwner(call.shard);
    boolean queued = call.delayed || call.place == Window.Place.WAITING;
    return sound && queued ? Failure.OVERLOADED : Failure.NO_QUORUM;
  }

  private boolean hasLiveOwner(ShardRoute shard) {
    return shard.owner != null && tickedAt - shard.claimedAt <= Deadlines.MISSED_HEARTBEATS;
  }

  private long timeout(Call call, long now) {
    ShardRoute shard = call.shard;
    // The answer to a read tells its bidder to move, which must be in time for the next bid.
    boolean cutOff = call.isBid ? isCutOff(shard) : shard != null && shard.isCutOff;
    if (cutOff && !watermarks.intake.isCatchingUp()) {
      return Deadlines.OUTAGE_CALL;
    }
    if (call.kind != Call.Kind.COMMAND || shard == null || shard.owner != null) {
      return Deadlines.CALL;
    }
    return isInOutage(shard, now) ? Deadlines.OUTAGE_CALL : Deadlines.FAILOVER;
  }

  private boolean isCutOff(@Nullable ShardRoute shard) {
    return shard == null
        ? ledgers.isCutOff()
        : shard.owner == null && ledgers.isCutOffFrom(shard.replicas);
  }

  private static boolean isInOutage(ShardRoute shard, long now) {
    return shard.owner == null && now - shard.claimedAt >= Deadlines.OUTAGE;
  }

  private boolean hasRoomFor(Call call, @Nullable ShardRoute shard, long now) {
    // A house's reads may have as much room as they leave free.
    int own = isHousesQuery(call) ? queriesByHouse.getOrDefault(call.share.house(), 0) : 0;
    if (counts[slot(call)] + own >= MAX_CALLS || bytes + call.size() > MAX_BYTES) {
      return false;
    }
    if (shard == null) {
      return locator.hasRoomFor(call);
    }
    if (call.kind != Call.Kind.COMMAND) {
      return true;
    }
    if (shard.owner == null) {
      return !isInOutage(shard, now) || shard.commands < MAX_HELD_IN_OUTAGE;
    }
    if (call.isBulk()) {
      return bulk.admits(shard.owner, now);
    }
    // What comes for a silent owner is held for the next.
    return shard.window.hasRoomFor(call) || !hasLiveOwner(shard);
  }

  private void route(Call call, ShardRoute shard, long now) {
    call.shard = shard;
    shard.commands += call.kind == Call.Kind.COMMAND ? 1 : 0;
    if (call.isBid) {
      shard.bids.add(call);
      if (shard.lease.isLost()) {
        sendElsewhere(call);
      }
    }
    if (call.isBulk()) {
      bulk.entered(call);
    }
    shards.use(shard, call.sale, now);
    offer(call, shard);
  }

  private void permitted(Call call) {
    if (call.shard != null) {
      offer(call, call.shard);
    }
  }

  /** Unlike a bid that is turned away, this earns its lot no time. */
  private void revoked(Call call) {
    remove(call);
    loop.execute(() -> call.end(new Outcome.Failed<>(Failure.REVOKED)));
  }

  /** Sends a call to the owner, if there is one, unless it must wait for a recheck or credit. */
  private void offer(Call call, ShardRoute shard) {
    if (rechecks.holds(call)) {
      return;
    }
    Link owner = shard.owner;
    boolean needsCredit = call.kind == Call.Kind.COMMAND && !call.isBulk();
    if (owner != null && (!needsCredit || shard.window.enter(call, owner, shard.fencingToken))) {
      forward(call, shard, owner);
    }
  }

  private void sendWaiting(ShardRoute shard) {
    Link owner = shard.owner;
    if (owner == null) {
      return;
    }
    for (Call call; (call = shard.window.next(owner, shard.fencingToken)) != null; ) {
      call.delayed |= loop.millis() - call.cameAt >= DELAYED_MILLIS;
      forward(call, shard, owner);
    }
  }

  private static boolean isAtOwner(Call call, ShardRoute shard) {
    return call.place != Window.Place.WAITING
        && call.link != null
        && call.link.equals(shard.owner)
        && call.fencingToken == shard.fencingToken;
  }

  private void forward(Call call, ShardRoute shard, Link owner) {
    if (call.isNewerThan(owner.peerFormat())) {
      remove(call);
      Failure why = call.inDoubt() ? Failure.OUTCOME_UNKNOWN : Failure.UPGRADING;
      loop.execute(() -> call.end(new Outcome.Failed<>(why)));
      return;
    }
    if (call.isStaffs && shard.format < Call.DATES_STAFF) {
      call.isBid = false;
    }
    boolean flat = call.isFlat() && shard.flatUnder == shard.fencingToken;
    call.earlierInDoubt |= call.link != null;
    call.link = owner;
    call.fencingToken = shard.fencingToken;
    call.forwardings++;
    long age = loop.millis() - call.cameAt;
    boolean delayed = call.kind == Call.Kind.COMMAND && age >= DELAYED_MILLIS;
    int timeout = (int) (delayed ? Math.max(0, Deadlines.CALL - age) : Deadlines.CALL);
    if (flat) {
      batches.add(call, shard, owner, timeout);
      return;
    }
    // It must not overtake its caller's bids.
    batches.send(shard);
    if (call.isBatched && owner.peerFormat() >= ReadBatches.FORMAT) {
      reads.add(call, shard, owner);
      return;
    }
    Request.Builder request =
        call.request().setId(call.requestId()).setShard(shard.id).setRoute(shard.route);
    if (call.isBid) {
      watermarks.date(call, owner).writeTo(request);
    }
    if (delayed) {
      request.setTimeoutMs(timeout);
    }
    watermarks.request(owner, request);
  }

  private void fail(Call call, Failure ifUnrecorded) {
    remove(call);
    if (ifUnrecorded != Failure.NO_SUCH_SALE) {
      turnedAway(call, call.shard);
    }
    call.end(new Outcome.Failed<>(call.inDoubt() ? Failure.OUTCOME_UNKNOWN : ifUnrecorded));
  }

  /** A long file is left to its hold: any clerk can send too much, which is no lane's fault. */
  private void turnedAway(Call call, @Nullable ShardRoute shard) {
    if (call.isBid && !call.isBulk()) {
      turnedAway(call.sale, shard);
    }
  }

  /** Has the sale's owner told that a bid got no answer but "try again". */
  void turnedAway(String sale, @Nullable ShardRoute shard) {
    if (shard != null) {
      shard.turnedAway.add(sale, loop.millis());
    } else {
      watermarks.unlocated.add(sale, loop.millis());
    }
  }

  private void remove(Call call) {
    call.finished = true;
    bySerial.remove(call.serial);
    rechecks.forget(call);
    count(call, -1);
    bytes -= call.size();
    if (call.shard != null) {
      call.shard.commands -= call.kind == Call.Kind.COMMAND ? 1 : 0;
      call.shard.window.leave(call);
    }
    if (call.isBulk()) {
      bulk.left(call);
    }
  }

  private void count(Call call, int more) {
    counts[slot(call)] += more;
    if (isHousesQuery(call)) {
      queriesByHouse.merge(call.share.house(), more, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  private static boolean isHousesQuery(Call call) {
    return call.kind == Call.Kind.QUERY && !call.share.house().isEmpty();
  }

  @SuppressWarnings("EnumOrdinal") // An index that never leaves this object.
  private static int slot(Call call) {
    return call.kind.ordinal();
  }
}
