package gavel.load.worker;

import gavel.load.plan.Cohort;
import gavel.load.plan.Workload;
import gavel.load.trace.State;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Recovery;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Reactor;
import gavel.load.wire.Say;
import gavel.load.worker.Messages.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A worker's watchers. Each checks the order of everything that it is sent. */
final class Watchers implements Crowd {
  private static final int CONNECTING_AT_ONCE = 200;
  private static final int SLOW_RECEIVE_BUFFER = 2048;
  private static final long NEVER = Long.MIN_VALUE;

  private record Group(int lot, Cohort cohort) {}

  private final Workload workload;
  private final Reactor reactor;
  private final Device.Network network;
  private final long tick;
  private final List<Watcher> watchers = new ArrayList<>();
  private final Map<Group, Census> censuses = new LinkedHashMap<>();
  private final Recoveries recoveries = new Recoveries();
  private final Pulses pulses;
  private int dialled;
  private int connected;
  private long start = NEVER;
  private int awaitedCloses;
  private int lost;
  private long longestRecovery;
  private int staleNotices;

  Watchers(Assignment assignment, Workload workload, Reactor reactor, Messages messages) {
    this.workload = workload;
    this.reactor = reactor;
    Trace.Share share = assignment.share();
    this.network =
        new Device.Network(
            reactor,
            assignment.target().addresses(),
            messages,
            new SplittableRandom(workload.plan().seed() + share.index()));
    this.pulses = new Pulses(network, watchers);
    // Coarser with more workers, to keep their traces small in all.
    this.tick = share.count() <= 32 ? 250 : share.count() <= 200 ? 1_000 : 2_000;
    // Each worker's watchers sit on few gateways, so they see the same few messages.
    int size = Math.ceilDiv(workload.watchers() - share.index(), share.count());
    for (int i = 0; i < size; i++) {
      // The golden ratio spreads every audience and cohort evenly over those gateways.
      double place = (share.index() + i * 0.6180339887498949 % 1) / share.count();
      int gateway = (int) (place * network.gateways().size());
      watchers.add(new Watcher(share.index() + i * share.count(), gateway));
    }
    while (dialled < Math.min(CONNECTING_AT_ONCE, watchers.size())) {
      watchers.get(dialled++).connect();
    }
  }

  @Override
  public boolean connected() {
    return connected == watchers.size();
  }

  @Override
  public void begin(long start) {
    this.start = start;
    watchers.forEach(Watcher::begin);
    pulses.check();
  }

  @Override
  public boolean finished() {
    return awaitedCloses == 0;
  }

  @Override
  public List<Trace.Moves> moves() {
    return censuses.values().stream().map(Census::moves).toList();
  }

  @Override
  public Trace.Links links() {
    Recoveries unfinished = new Recoveries();
    List<Watcher> waiting = watchers.stream().filter(each -> each.lostAt != NEVER).toList();
    waiting.forEach(each -> unfinished.add(each.cohort, each.lostAt - start, Recovery.UNFINISHED));
    return new Trace.Links(lost, longestRecovery, 0, staleNotices, recoveries.all())
        .plus(new Trace.Links(0, 0, waiting.size(), 0, unfinished.all()));
  }

  private final class Watcher extends Device {
    private final Cohort cohort;
    private final int[] lots;
    private final long[] held;
    private final Census[] census;
    // One bit for each of this watcher's lots.
    private long closed;
    private long awaited;
    private boolean everOpened;
    private boolean dropping;
    private boolean pauseOwed;
    private long lostAt = NEVER;

    Watcher(int id, int gateway) {
      super(Watchers.this.network, gateway, Cohort.of(id) == Cohort.SLOW ? SLOW_RECEIVE_BUFFER : 0);
      cohort = Cohort.of(id);
      lots = workload.lotsWatchedBy(id).stream().mapToInt(lot -> lot).toArray();
      held = new long[lots.length];
      Arrays.fill(held, -1);
      census = new Census[lots.length];
      for (int i = 0; i < lots.length; i++) {
        census[i] =
            censuses.computeIfAbsent(
                new Group(lots[i], cohort), group -> new Census(group.lot(), cohort, tick));
        census[i].addWatcher();
      }
      awaitedCloses += lots.length;
    }

    void begin() {
      if (isOpen()) {
        watchAll();
      }
      long length = workload.plan().micros();
      long from = start + network.random().nextLong(length / 2);
      switch (cohort) {
        case STEADY -> {}
        case SLOW -> reactor.at(from, this::pauseReading);
        case FLAKY -> {
          reactor.at(from, this::dropOnPurpose);
          reactor.at(from + length / 2, this::dropOnPurpose);
        }
      }
    }

    /** Waits for the end of a recovery, in which the pause would be charged to the gateways. */
    private void pauseReading() {
      pauseOwed = lostAt != NEVER;
      if (!pauseOwed) {
        setReading(false);
        reactor.at(reactor.now() + workload.plan().micros() / 2, () -> setReading(true));
      }
    }

    private void dropOnPurpose() {
      dropping = true;
      drop();
      dropping = false;
    }

    private void watchAll() {
      // Order must hold across a reconnect whether or not the client says what it holds.
      boolean withSince = network.random().nextBoolean();
      for (int i = 0; i < lots.length; i++) {
        send(Say.watch(workload.lots().get(lots[i]), withSince ? held[i] : -1));
      }
      awaited = (1L << lots.length) - 1;
    }

    @Override
    void onOpen() {
      pulses.heard(gateway);
      if (!everOpened) {
        everOpened = true;
        connected++;
        if (dialled < watchers.size()) {
          watchers.get(dialled++).connect();
        }
      }
      if (start != NEVER) {
        watchAll();
      }
    }

    @Override
    void onLoss() {
      if (start != NEVER && !dropping && lostAt == NEVER) {
        lost++;
        lostAt = Math.max(listeningSince, reactor.now() - pulses.silentMicros(gateway));
      }
    }

    @Override
    void onMessage(Message message) {
      // What a slow reader reads may have been sent long ago.
      if (cohort != Cohort.SLOW || message.type().equals("pong")) {
        pulses.heard(gateway);
      }
      int slot = 0;
      while (slot < lots.length && lots[slot] != message.lot()) {
        slot++;
      }
      State state = message.state();
      if (slot < lots.length && state != null) {
        show(slot, state, message);
      } else if (slot < lots.length && message.type().equals("stale")) {
        staleNotices++;
      } else if (!message.type().equals("pong")) {
        network.messages().reject(Promise.RIGHT_ANSWERS, "a watcher was sent", message);
      }
    }

    private void show(int slot, State state, Message message) {
      long now = reactor.now();
      long bit = 1L << slot;
      if (state.version() < held[slot]) {
        network.messages().reject(Promise.ORDER, "after version " + held[slot], message);
      } else if (state.version() > held[slot]) {
        census[slot].move(now - start, held[slot], state.version());
        held[slot] = state.version();
      }
      if ((closed & bit) == 0 && state.closed()) {
        closed |= bit;
        awaitedCloses--;
      }
      awaited &= ~bit;
      if (lostAt != NEVER && awaited == 0) {
        longestRecovery = Math.max(longestRecovery, now - lostAt);
        recoveries.add(cohort, lostAt - start, now - start);
        lostAt = NEVER;
        if (pauseOwed) {
          pauseReading();
        }
      }
    }
  }
}
