package gavel.ledger.publishing;

import gavel.ledger.lanes.LaneLink;
import gavel.ledger.lanes.LaneLinks;
import gavel.ledger.proposing.Credits;
import gavel.ledger.publishing.Watches.Watch;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Region;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Watermark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends gateways the newest state of the lots that they watch. Gateways take turns within a fixed
 * budget of writes, so however many there are, publishing takes a bounded share of the node, and
 * the versions that pass between a gateway's turns are merged.
 */
public final class Publisher {
  /** The budget: one write to one gateway in this time, on average. */
  private static final long NANOS_PER_WRITE = 60_000;

  private static final int BURST_WRITES = 32;
  private static final int UPDATES_PER_WRITE = 128;

  /** Between two requests to one lane, or longer if they would take over half of the budget. */
  private static final long ASK_MILLIS = 20;

  /** Between two to a far lane that has yet to answer the first. */
  private static final long ASK_FAR_MILLIS = 50;

  /** The heap for all of a node's watches. One sale may have three quarters. */
  private static final long WATCH_BYTES = 160L << 20;

  /** Updates that stay encoded, for the gateways whose turn is still to come. */
  static final int ENCODED_UPDATES = 4096;

  private static final int OWED_A_TURN = 8192;
  private static final int ENDED_A_TURN = 2048;

  /** What the owner of one of the node's shards tells a lane. */
  public interface LeaseLookup {
    GatewayHeartbeat.Lease of(int shard, long lane);
  }

  /** A link to a gateway, and what it is owed. */
  public static final class Gateway {
    public final LaneLink lane;

    /** By shard, its account with the latest owner that it has sent a command. */
    public final Map<Integer, Credits.Account> accounts = new HashMap<>();

    /** From a heartbeat to the last watermark, which answered it. */
    public long roundTripMillis;

    private final Link link;
    private final SequencedSet<Watch> watches = new LinkedHashSet<>();
    private final SequencedSet<Watch> owed = new LinkedHashSet<>();
    private boolean queued;
    private boolean closed;
    private int gapMicros;

    private Gateway(Link link) {
      this.link = link;
      lane = new LaneLink(link);
    }

    boolean isClosed() {
      return closed;
    }

    void remember(Watch watch) {
      watches.add(watch);
    }

    void forget(Watch watch) {
      watches.remove(watch);
      owed.remove(watch);
    }

    /** Sends a reply. Updates ride along, since they cost no further write. */
    public void reply(Message reply) {
      link.send(reply);
      pay();
    }

    private void pay() {
      for (int i = 0; i < UPDATES_PER_WRITE && !owed.isEmpty() && link.isWritable(); i++) {
        Message update = owed.removeFirst().update();
        if (update != null) {
          link.send(update);
        }
      }
    }
  }

  private final Loop loop;
  private final Supplier<GatewayHeartbeat.Builder> heartbeat;
  private final LeaseLookup leases;
  private final LaneLinks lanes;
  private final Pace pace = new Pace();
  private final Map<Link, Gateway> gateways = new LinkedHashMap<>();
  private final Deque<Gateway> turns = new ArrayDeque<>();
  private final SequencedSet<Watch> encoded = new LinkedHashSet<>();
  private final SequencedSet<Watch> changing = new LinkedHashSet<>();

  /** Closed, with watches that have yet to end. */
  private final Deque<Gateway> departed = new ArrayDeque<>();

  /** Each sale's watches that ended with an owner's token, and that gateways have yet to forget. */
  private final Deque<Iterator<Watch>> dropping = new ArrayDeque<>();

  private long watchBytes;

  /** When the writes made so far will have been paid for. */
  private long budgetSpentUntil;

  private boolean running;
  private @Nullable GatewayHeartbeat question;
  private final PublishedLedgers ledgers = new PublishedLedgers();

  public Publisher(
      Loop loop, Region region, Supplier<GatewayHeartbeat.Builder> heartbeat, LeaseLookup leases) {
    this.loop = loop;
    this.heartbeat = heartbeat;
    this.leases = leases;
    lanes = new LaneLinks(loop, region);
    budgetSpentUntil = loop.nanos();
  }

  public void opened(Link link) {
    var gateway = new Gateway(link);
    gateways.put(link, gateway);
    link.send(ledgers.whole());
    send(heartbeat(), gateway.lane);
  }

  /** Tells each lane of any change in the nodes at which it is at home, to which it must link. */
  public void name(List<Node> nodes, List<Node> spares) {
    ledgers.change(
        nodes, spares, () -> gateways.values().stream().map(gateway -> gateway.lane).toList());
  }

  public void closed(Link link) {
    Gateway gateway = gateways.remove(link);
    if (gateway != null) {
      gateway.closed = true;
      gateway.lane.closed = true;
      departed.add(gateway);
      if (departed.size() == 1) {
        endSomeWatches();
      }
    }
  }

  private void endSomeWatches() {
    for (int ended = 0; ended < ENDED_A_TURN && !departed.isEmpty(); ended++) {
      Gateway gateway = departed.element();
      if (gateway.watches.isEmpty()) {
        departed.remove();
      } else {
        gateway.watches.getFirst().remove(gateway);
      }
    }
    if (!departed.isEmpty()) {
      loop.schedule(0, this::endSomeWatches);
    }
  }

  void dropSoon(List<Iterator<Watch>> sales) {
    boolean idle = dropping.isEmpty();
    dropping.addAll(sales);
    if (idle) {
      dropSome();
    }
  }

  private void dropSome() {
    for (int ended = 0; ended < ENDED_A_TURN && !dropping.isEmpty(); ended++) {
      if (dropping.element().hasNext()) {
        ended += dropping.element().next().drop();
      } else {
        dropping.remove();
      }
    }
    if (!dropping.isEmpty()) {
      loop.schedule(0, this::dropSome);
    }
  }

  public @Nullable Gateway gateway(Link link) {
    return gateways.get(link);
  }

  public int gatewayCount() {
    return gateways.size();
  }

  /** Tells every gateway which shards this node owns, and resumes any whose link had backed up. */
  public void announce() {
    if (gateways.isEmpty()) {
      return;
    }
    GatewayHeartbeat common = heartbeat();
    for (Gateway gateway : gateways.values()) {
      gateway.lane.echo();
      send(common, gateway.lane);
      if (gateway.gapMicros > 0) {
        // It carries the time.
        gateway.link.flush();
      }
      if (gateway.gapMicros != pace.gapMicros()) {
        gateway.gapMicros = pace.gapMicros();
        gateway.link.pace(gateway.gapMicros);
      }
      requeue(gateway);
    }
  }

  public LaneLinks lanes() {
    return lanes;
  }

  /**
   * Asks a lane for its watermark ahead of the next heartbeat, even if one is on its way: that may
   * be too old for the next end. See journal/one-round-trip-a-close.md.
   */
  public void ask(long id) {
    LaneLink lane = lanes.of(id);
    long now = loop.millis();
    if (lane != null
        && lane.watermark != null
        && (lane.watermark.getHeartbeat() >= lane.askedAt || mayAskAgain(lane, now))
        && now
            >= lane.askedAt
                + Math.max(ASK_MILLIS, 2L * gateways.size() * NANOS_PER_WRITE / 1_000_000)) {
      lane.askedAt = now;
      if (question == null || question.getClock() != now) {
        question = heartbeat();
      }
      send(question, lane);
    }
  }

  private static boolean mayAskAgain(LaneLink lane, long now) {
    return (!lane.distance().isFar() || now >= lane.askedAt + ASK_FAR_MILLIS)
        && now - lane.heardAt < Deadlines.QUIET;
  }

  /**
   * Takes a lane's watermark. A link's first is echoed at once, since the lane cannot bound this
   * node's time until then.
   */
  public void reported(Gateway gateway, Watermark watermark) {
    boolean isFirst = gateway.lane.watermark == null;
    gateway.roundTripMillis = loop.millis() - watermark.getHeartbeat();
    lanes.reported(gateway.lane, watermark);
    if (isFirst && watermark.hasSentAt()) {
      gateway.lane.echo();
      send(heartbeat(), gateway.lane);
    }
  }

  /** Tells a lane of its leases ahead of the next heartbeat. */
  public void tell(long id) {
    LaneLink lane = lanes.of(id);
    if (lane != null) {
      send(heartbeat(), lane);
    }
  }

  /** Counts a gateway's requests toward the pace. */
  public void requested(Gateway gateway, int requests) {
    pace.count(gateway.link, requests);
  }

  /** Whether requests come fast enough to be worth gathering. */
  public boolean isBusy() {
    return pace.isBusy();
  }

  /** A storm is announced at once, and its end with the next heartbeat. */
  public void reviewPace() {
    boolean wasPaced = pace.gapMicros() > 0;
    pace.endPeriod();
    if (!wasPaced && pace.gapMicros() > 0) {
      announce();
    }
  }

  private GatewayHeartbeat heartbeat() {
    return heartbeat.get().setWriteGapMicros(pace.gapMicros()).setClock(loop.millis()).build();
  }

  private void send(GatewayHeartbeat common, LaneLink to) {
    long lane = to.id();
    GatewayHeartbeat.Builder own = common.toBuilder().setDistanceMs((int) to.distance().millis());
    own.getOwnedBuilderList().forEach(owned -> owned.setLease(leases.of(owned.getShard(), lane)));
    to.link.send(Message.newBuilder().setHeartbeat(own).build());
  }

  /**
   * Whether a sale whose watches take this much may have another. Anyone can name lots that do not
   * exist, so those are followed only while there is plenty of room.
   */
  boolean hasRoomForWatches(long saleBytes, boolean lotIsMissing, boolean forStrangers) {
    long keptForBidders = forStrangers ? WATCH_BYTES / 8 : 0;
    return watchBytes < (lotIsMissing ? WATCH_BYTES / 16 : WATCH_BYTES - keptForBidders)
        && saleBytes < WATCH_BYTES / 4 * 3 - keptForBidders;
  }

  void chargeWatches(long bytes) {
    watchBytes += bytes;
  }

  /** Makes room for this watch's new update, never at the cost of that update itself. */
  void encoded(Watch watch) {
    encoded.addLast(watch);
    if (encoded.size() > ENCODED_UPDATES) {
      encoded.removeFirst().forgetUpdate();
    }
  }

  /** Takes a change to one of many topics, whose gateways need not all be told in this turn. */
  void changeSoon(Watch watch) {
    watch.forgetUpdate();
    if (changing.isEmpty()) {
      loop.schedule(0, this::changeSome);
    }
    changing.add(watch);
  }

  void inNextTurn(Runnable task) {
    loop.schedule(0, task);
  }

  private void changeSome() {
    for (int owed = 0; owed < OWED_A_TURN && !changing.isEmpty(); owed++) {
      owed += changing.removeFirst().changed();
    }
    if (!changing.isEmpty()) {
      loop.schedule(0, this::changeSome);
    }
  }

  /** Sends what a gateway is owed, and returns whether it now has every topic's newest state. */
  boolean catchUp(Gateway gateway) {
    gateway.pay();
    return gateway.owed.isEmpty() && changing.isEmpty();
  }

  /** Notes that a gateway lacks a topic's newest state. */
  void owe(Gateway gateway, Watch watch) {
    gateway.owed.add(watch);
    requeue(gateway);
  }

  private void requeue(Gateway gateway) {
    if (gateway.queued || gateway.closed || gateway.owed.isEmpty() || !gateway.link.isWritable()) {
      return;
    }
    gateway.queued = true;
    turns.add(gateway);
    if (!running) {
      running = true;
      loop.execute(this::run);
    }
  }

  private void run() {
    long now = loop.nanos();
    budgetSpentUntil = Math.max(budgetSpentUntil, now - BURST_WRITES * NANOS_PER_WRITE);
    while (!turns.isEmpty() && budgetSpentUntil < now) {
      Gateway gateway = turns.remove();
      gateway.queued = false;
      if (!gateway.owed.isEmpty()) {
        gateway.pay();
        budgetSpentUntil += NANOS_PER_WRITE;
        requeue(gateway);
      }
    }
    running = !turns.isEmpty();
    if (running) {
      loop.schedule(BURST_WRITES / 4 * NANOS_PER_WRITE, this::run);
    }
  }
}
