package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BroadcasterHealth;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Topic;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries one gateway lane's requests to each shard's owner. Used only on its loop. Every callback
 * runs exactly once, on that loop, within 3 s, and never inside the call that asked.
 */
public final class Router {
  private static final long TICK_MILLIS = 50;
  private static final long SWEEP_MILLIS = 500;

  private final Loop loop;
  private final LedgerLinks ledgers;
  private final ShardRoutes shards;
  private final Watermarks watermarks;
  private final Calls calls;
  private final HeldLeases leases;
  private final Visits visits;
  private final Invitations invitations;
  private final Cell cell;
  private final Subscriptions subscriptions;
  private final Questions questions;
  private final ClockBounds clock;
  private final WallClockCheck wallClock;
  private Consumer<Consumer<Router>> otherLanes = _ -> {};
  private long tickedAt;
  private @Nullable Permit permit;
  private Runnable onLeaseLost = () -> {};

  /** The router of a gateway's only lane. */
  public Router(Loop loop, Network network, List<String> seeds) {
    this(loop, network, seeds, newId(loop), Cell.NONE);
  }

  /**
   * Starts linking to {@code seeds}, the host:port of one or more ledger nodes. Any thread may
   * construct it.
   *
   * @param gateway an id that all of a gateway's lanes share, so that its wall clock counts once
   */
  public Router(Loop loop, Network network, List<String> seeds, long gateway, Cell cell) {
    this.loop = loop;
    this.cell = cell;
    long lane = newId(loop);
    ledgers = new LedgerLinks(loop, network, lane, seeds, cell, this::received, this::closed);
    shards = new ShardRoutes(loop, ledgers, new Ownership());
    watermarks = new Watermarks(loop, lane, gateway, cell, shards);
    questions = new Questions(loop, ledgers);
    calls = new Calls(loop, ledgers, shards, watermarks, questions);
    leases = new HeldLeases(loop, cell, shards::get, this::leaseLost);
    visits = new Visits(loop, cell, shards, new Guest());
    invitations = new Invitations(loop, shards, visits, watermarks.intake);
    subscriptions = new Subscriptions(loop, shards, calls);
    clock = new ClockBounds(loop);
    wallClock = new WallClockCheck(loop);
    loop.execute(
        () -> {
          ledgers.start();
          loop.every(TICK_MILLIS, this::tick);
          loop.every(SWEEP_MILLIS, this::sweep);
        });
  }

  /** No two lanes start in the same nanosecond of both clocks. */
  private static long newId(Loop loop) {
    return loop.nanos() ^ Long.reverse(loop.wallMillis());
  }

  /**
   * Commits a Command and yields the Result. It may be applied twice, across a failover. If
   * commands must wait, callers take turns, and each caller's keep their order.
   */
  public void command(
      String sale, String caller, ByteString command, Consumer<Outcome<ByteString>> done) {
    Call call = new Call(Call.Kind.COMMAND, sale, command, to(done));
    call.caller = caller;
    calls.start(call, permit);
  }

  /** For a router with one caller. */
  public void command(String sale, ByteString command, Consumer<Outcome<ByteString>> done) {
    command(sale, "", command, done);
  }

  /**
   * Like {@link #command}, for a bid that has just been read. No lot closes while it is delayed. A
   * bid that is a flat record may get a flat outcome in place of a Result.
   */
  public void bid(
      String sale, String caller, ByteString command, Consumer<Outcome<ByteString>> done) {
    startDated(new Call(Call.Kind.COMMAND, sale, command, to(done)), caller);
  }

  /**
   * Like {@link #bid}, for a pause or for staff's change to one lot. A shard whose rules are too
   * old to date it gets it as a {@link #command}.
   */
  public void staffCommand(
      String sale, String caller, ByteString command, Consumer<Outcome<ByteString>> done) {
    Call call = new Call(Call.Kind.COMMAND, sale, command, to(done));
    call.isStaffs = true;
    startDated(call, caller);
  }

  private void startDated(Call call, String caller) {
    call.caller = caller;
    call.isBid = true;
    call.reading = watermarks.intake.reading();
    visit(call.sale);
    calls.start(call, permit);
  }

  /** For a router with one caller. */
  public void bid(String sale, ByteString command, Consumer<Outcome<ByteString>> done) {
    bid(sale, "", command, done);
  }

  /** Call on refusing a bid for want of time, so that its lot stays open for the retry. */
  public void turnedAway(String sale) {
    visit(sale);
    calls.turnedAway(sale, shards.holding(sale));
  }

  /**
   * Call when a bidder whose token is good reads, watches or registers in a sale, and again every
   * {@link Deadlines#REVISIT} while a watch lasts. The lane then asks for the sale's lease if it is
   * not at home there, so as to hold that before the first bid.
   */
  public void visit(String sale) {
    if (!cell.byInvitation()) {
      visits.add(sale, false);
    }
  }

  /**
   * The same for staff, but only if the owner is in another region. From nearer, a first command
   * reaches it in time, and their tools would make every gateway a guest everywhere.
   */
  public void visitIfFar(String sale) {
    if (isFar(sale)) {
      visit(sale);
    }
  }

  /** Call when anyone else has read a sale, and often while one who is signed in watches it. */
  public void noteReader(String sale) {
    if (!cell.byInvitation() && isFar(sale) && watermarks.farReaders.add(sale)) {
      otherLanes.accept(lane -> lane.readOnAnotherLane(sale));
    }
  }

  private void readOnAnotherLane(String sale) {
    watermarks.farReaders.add(sale);
    if (shards.holding(sale) == null) {
      calls.locator().relocate(sale);
    }
  }

  private boolean isFar(String sale) {
    ShardRoute shard = shards.holding(sale);
    return shard != null && shard.owner != null && watermarks.isFar(shard.owner);
  }

  /** Null for a gateway, which takes bids in any sale. */
  public @Nullable Invitations invitations() {
    return cell.byInvitation() ? invitations : null;
  }

  /** How well the lane has lately been. */
  public BroadcasterHealth.Builder health() {
    return invitations.fitness.health();
  }

  /** Without one it is at home everywhere, and needs no visit for a lease. */
  public boolean hasCell() {
    return !cell.name().isEmpty();
  }

  /** Sets what runs a step on the gateway's other lanes, since a client may next connect to any. */
  public void shareVisitsWith(Consumer<Consumer<Router>> otherLanes) {
    this.otherLanes = otherLanes;
    visits.passOnTo(sale -> otherLanes.accept(lane -> lane.visitedOnAnotherLane(sale)));
  }

  private void visitedOnAnotherLane(String sale) {
    if (visits.add(sale, true)) {
      calls.locator().relocate(sale);
    }
  }

  /** What to say of a bid that the lane has no time for. In an outage its retries are the load. */
  public Failure whyNoTime(String sale) {
    ShardRoute shard = shards.holding(sale);
    return shard != null && shard.stale ? Failure.NO_QUORUM : Failure.OVERLOADED;
  }

  /** When the request in hand was read, on the loop's clock. */
  public long cameAt() {
    return watermarks.intake.cameAt();
  }

  /** Runs a later step of a request. The calls that it makes keep the request's deadline. */
  public void since(long cameAt, Runnable step) {
    watermarks.intake.since(cameAt, step);
  }

  /** Runs a step whose commands and queries are not sent until the permit has been rechecked. */
  public void provisionally(Permit stale, Runnable step) {
    permit = stale;
    try {
      step.run();
    } finally {
      permit = null;
    }
  }

  /** For bids that the lane has read and cannot pass to {@link #bid} at once. */
  public Intake intake() {
    return watermarks.intake;
  }

  /** Tells owners whether new bidders are sent to this lane. It serves any who come either way. */
  public void setWayIn(boolean wayIn) {
    watermarks.setWayIn(wayIn);
  }

  /** Tells owners that this lane takes no more clients, so that it is no way in for bidders. */
  public void leaving() {
    watermarks.leaving();
  }

  /** Whether the lane must take no new client. */
  public boolean isLeaving() {
    return watermarks.isLeaving();
  }

  /**
   * Says that the gateway does not listen yet, so that the lane wants no lease; or that it will.
   */
  public void setStarting(boolean starting) {
    watermarks.setStarting(starting);
  }

  /** What owners have said of this lane's leases. */
  public HeldLeases leases() {
    return leases;
  }

  /** Whether the sale's ends are known to wait for this lane. */
  public boolean holdsLease(String sale) {
    ShardRoute shard = shards.holding(sale);
    return shard != null && shard.lease.isHeld();
  }

  /** Whether the sale's bids get {@link Failure#NO_LEASE}. */
  public boolean hasLostLease(String sale) {
    ShardRoute shard = shards.holding(sale);
    return shard != null && shard.lease.isLost();
  }

  /** Whether the sale's bidders should try another gateway, as its ends may not wait for this. */
  public boolean isUnfitFor(String sale) {
    ShardRoute shard = shards.holding(sale);
    return shard != null && (shard.lease.isLost() || shard.isCutOff);
  }

  /** Sets what sends a shard's bidders away. */
  public void onLeaseLost(Runnable sendAway) {
    onLeaseLost = sendAway;
  }

  /** Tells owners that this lane is about to stop, so that they do not take that for a fault. */
  public void stopping() {
    watermarks.stopping();
  }

  /**
   * Gives a sale a shard and a place in the house's list, and yields no bytes.
   *
   * @param salt a random text, which the house keeps if this is its first sale
   */
  public void place(
      String sale,
      String house,
      List<String> home,
      String salt,
      Consumer<Outcome<ByteString>> done) {
    Call call = new Call(Call.Kind.QUERY, sale, ByteString.EMPTY, to(done));
    call.salt = salt;
    call.house = house;
    call.home = home;
    calls.start(call, permit);
  }

  /** Like {@link #command}, but first gives the sale a shard and a place in the house's list. */
  public void create(
      String sale, String house, ByteString command, Consumer<Outcome<ByteString>> done) {
    create(sale, house, List.of(), command, done);
  }

  /** Likewise within these regions, in place of the house's home. */
  public void create(
      String sale,
      String house,
      List<String> home,
      ByteString command,
      Consumer<Outcome<ByteString>> done) {
    Call call = new Call(Call.Kind.COMMAND, sale, command, to(done));
    call.house = house;
    call.home = home;
    calls.start(call, permit);
  }

  /** Yields a Query's Result, confirmed by a quorum. */
  public void query(String sale, ByteString query, Consumer<Outcome<ByteString>> done) {
    var call = new Call(Call.Kind.QUERY, sale, query, to(done));
    call.isBatched = cell.byInvitation() && ReadBatches.takes(query);
    calls.start(call, permit);
  }

  /** Holds a bid that anyone may have sent, unless its sale turns out not to exist. */
  public Intake.Hold holdUnverified(String sale) {
    Intake.Hold hold = intake().hold(sale);
    if (shards.holding(sale) == null) {
      owner(
          sale,
          outcome -> {
            if (outcome instanceof Outcome.Failed<?>(Failure why) && why == Failure.NO_SUCH_SALE) {
              hold.release();
            }
          });
    }
    return hold;
  }

  /** Yields the sale's owner, confirmed by a quorum. */
  public void owner(String sale, Consumer<Outcome<ConfirmedOwner>> done) {
    calls.start(
        new Call(
            Call.Kind.QUERY,
            sale,
            ByteString.EMPTY,
            (call, outcome) ->
                done.accept(
                    outcome instanceof Outcome.Failed<ByteString>(Failure why)
                        ? new Outcome.Failed<>(why)
                        : new Outcome.Done<>(whoAnswered(call)))));
  }

  /** Follows a topic across failovers until {@link #unwatch}. A topic has one watcher. */
  public void watch(Topic topic, Watcher watcher) {
    subscriptions.watch(topic, watcher);
  }

  public void unwatch(Topic topic) {
    subscriptions.unwatch(topic);
  }

  /**
   * Yields a LotView no older than any shown to anyone before this call, or no bytes if there is no
   * such lot. The topic need not be watched; if it is, its watcher gets the view first.
   */
  public void confirm(Topic topic, Consumer<Outcome<ByteString>> done) {
    subscriptions.confirm(topic, true, done);
  }

  /**
   * Like {@link #confirm}, for a watch, but the view may be older than one that the watcher has had
   * by then. However many of these wait, reads have their turns.
   */
  public void confirmWatch(Topic topic, Consumer<Outcome<ByteString>> done) {
    subscriptions.confirm(topic, false, done);
  }

  /** Asks the directory something that may be repeated, until it is answered or refused. */
  public void ask(Ask ask, Consumer<Outcome<Answer>> done) {
    questions.ask(ask, cameAt(), done);
  }

  /**
   * A time that the ledgers have reached, in Unix milliseconds, for clients to date bids by. It is
   * this machine's until one of them has been heard.
   */
  public long serverTime() {
    return clock.earliest();
  }

  /** Likewise a time that they have not passed, for clients to count down by. */
  public long countdownTime() {
    return clock.latest();
  }

  /** What to add to this machine's wall clock, if most clocks say that it is wrong. Else 0. */
  public long clockCorrection() {
    return wallClock.correction();
  }

  /** Whether that has been settled since the start. */
  public boolean isClockMeasured() {
    return wallClock.isMeasured();
  }

  /** How wrong the wall clock may be until then, by the nodes heard so far. For any thread. */
  public long firstClockDisagreement() {
    return wallClock.firstDisagreement();
  }

  /** When a ledger last told its time, on the loop's clock. */
  public long serverTimeHeardAt() {
    return clock.heardAt();
  }

  /** As {@link #serverTime()}, by the clock that closes a sale's lots once that is known. */
  public long serverTime(String sale) {
    return timeOf(sale, ClockBounds::earliest);
  }

  /** Likewise for {@link #countdownTime()}. No bid that is read now is dated later. */
  public long countdownTime(String sale) {
    return timeOf(sale, ClockBounds::latest);
  }

  private long timeOf(String sale, ToLongFunction<ClockBounds> side) {
    ShardRoute shard = shards.holding(sale);
    if (shard == null) {
      return side.applyAsLong(clock);
    }
    return Math.max(shard.stamp, side.applyAsLong(shard.clock == null ? clock : shard.clock));
  }

  /** Whether a ledger node has been heard from lately, and an owner may be within reach. */
  public boolean isConnected() {
    return !ledgers.responsive().isEmpty() && !ledgers.isCutOff();
  }

  /** Whether it is connected, and to its own cell too, whose bidders a balancer sends here. */
  public boolean reachesItsCell() {
    return isConnected() && !ledgers.isCutOffFromHome();
  }

  /** Whether it is back from a cut, so lately that calls still wait for their permits. */
  public boolean hasJustReconnected() {
    return calls.rechecks.isPatient(loop.millis()) && isConnected();
  }

  /** Whether some node has yet to answer or refuse this lane's first attempt to link to it. */
  public boolean isLinking() {
    return ledgers.isLinking();
  }

  private static Call.Ending to(Consumer<Outcome<ByteString>> done) {
    return (call, outcome) -> done.accept(outcome);
  }

  private static ConfirmedOwner whoAnswered(Call call) {
    ShardRoute shard = Objects.requireNonNull(call.shard);
    return new ConfirmedOwner(
        shard.id,
        Objects.requireNonNull(call.link).peer(),
        shard.cell,
        call.fencingToken,
        shard.replicas.stream().map(Node::getName).toList());
  }

  private void received(Link link, Message message) {
    switch (message.getBodyCase()) {
      case REPLY -> calls.replied(link, message.getReply());
      case UPDATE -> subscriptions.updated(link, message.getUpdate());
      case LOCATED -> calls.locator().answered(message.getLocated());
      case CONTROL -> questions.answered(message.getControl());
      case HEARTBEAT -> {
        if (message.getHeartbeat().hasWallClock()) {
          wallClock.heard(link.peer(), message.getHeartbeat().getWallClock());
        }
        link.pace(message.getHeartbeat().getWriteGapMicros());
        boolean unheard = watermarks.isUnheard(link);
        leases.heard(message.getHeartbeat(), watermarks.lastEchoed(link), unheard);
        watermarks.answer(link, message.getHeartbeat(), leases.isAnyLost());
        long journey = watermarks.journey(link);
        clock.heard(link.peer(), message.getHeartbeat().getTime(), journey);
        shards.heartbeat(link, message.getHeartbeat(), journey);
        var distance = new Distance(message.getHeartbeat().getDistanceMs());
        invitations.fitness.heard(
            link, distance, unheard || journey > Deadlines.LAG + distance.lag());
        questions.tick();
      }
      case CREDIT -> calls.granted(link, message.getCredit());
      case ECHO -> watermarks.echoed(link, message.getEcho());
      default -> {
        // A newer ledger node may say things that this gateway has no use for.
      }
    }
  }

  private void leaseLost(ShardRoute shard) {
    calls.leaseLost(shard);
    onLeaseLost.run();
  }

  private void closed(Link link) {
    shards.closed(link);
    calls.rechecks.ownersLists.closed(link);
    watermarks.closed(link);
    invitations.fitness.closed(link);
  }

  private void tick() {
    watermarks.intake.tick();
    invitations.fitness.tick();
    boolean late = loop.millis() - tickedAt > 2 * TICK_MILLIS;
    tickedAt = loop.millis();
    if (late) {
      // The answers and heartbeats that came meanwhile are read first.
      loop.schedule(0, this::actOnSilences);
    } else {
      actOnSilences();
    }
  }

  private void actOnSilences() {
    ledgers.tick(shards.lackAnOwner());
    shards.tick();
    wallClock.tick(ledgers.homeNodes());
    calls.tick(isConnected());
    invitations.review();
    subscriptions.tick();
    questions.tick();
  }

  private void sweep() {
    invitations.review();
    invitations.sweep(calls.locator());
    shards.sweep(calls.locator());
    subscriptions.sweep();
    ledgers.prune();
    leases.sweep();
    visits.sweep(calls.locator());
    watermarks.farReaders.sweep();
  }

  private final class Ownership implements ShardRoutes.Listener {
    @Override
    public void owned(ShardRoute shard) {
      // Bids go ahead of watches.
      calls.owned(shard);
      subscriptions.owned(shard);
    }

    @Override
    public void silent(ShardRoute shard) {
      subscriptions.silent(shard);
    }

    @Override
    public void cutOff(ShardRoute shard) {
      leases.cutOff(shard);
    }

    @Override
    public void located(String sale) {
      visits.located(sale);
      invitations.ask(sale);
    }
  }

  private final class Guest implements Visits.Listener {
    @Override
    public void began(ShardRoute shard) {
      watermarks.visitBegan(shard);
    }

    @Override
    public void ended(ShardRoute shard) {
      leases.left(shard);
    }
  }
}
