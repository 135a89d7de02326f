package gavel.load.worker;

import gavel.load.page.Page;
import gavel.load.page.Pages;
import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Cohort;
import gavel.load.plan.Lot;
import gavel.load.plan.Workload;
import gavel.load.trace.Rushed;
import gavel.load.trace.State;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Recovery;
import gavel.load.trace.Trace.Turnover.Kind;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker's watchers. Each checks the order of everything that it is sent. */
final class Watchers implements Crowd {
  private static final int CONNECTING_AT_ONCE = 200;
  private static final int SLOW_RECEIVE_BUFFER = 2048;
  private static final long NEVER = Long.MIN_VALUE;

  private record Group(int lot, Cohort cohort, int server) {}

  private final Workload workload;
  private final Reactor reactor;
  private final Network network;
  private final long tick;
  private final List<Watcher> watchers = new ArrayList<>();

  /** Those who are in no rush. Each connects when another has joined. */
  private final List<Client> queueing = new ArrayList<>();

  private final Map<Group, Census> censuses = new LinkedHashMap<>();
  private final Recoveries recoveries = new Recoveries();
  private final TurnoverCount turnover = new TurnoverCount();
  private final Map<Long, Integer> waits = new TreeMap<>();
  private final List<SilentClient> silent = new ArrayList<>();
  private final GatewayLiveness liveness;
  private final Pages pages;
  private final Rushing rushing;
  private int dialled;
  private int connected;
  private long start = NEVER;
  private int awaitedCloses;
  private int recoveringPages;
  private int lost;
  private int staleNotices;

  Watchers(Assignment assignment, Workload workload, Reactor reactor, Messages messages)
      throws IOException {
    this.workload = workload;
    this.reactor = reactor;
    Trace.Share share = assignment.share();
    this.network =
        new Network(
            reactor,
            assignment.target().addresses(),
            messages,
            new SplittableRandom(workload.plan().seed() + share.index()));
    this.liveness = new GatewayLiveness(network, silent);
    this.pages = new Pages(network, assignment.target());
    if (assignment.steered()) {
      pages.followSteering();
    }
    this.rushing = new Rushing(workload.plan().arrivals().rush(), reactor, pages);
    // Coarser with more workers, to keep their traces small in all.
    this.tick = share.count() <= 32 ? 250 : share.count() <= 200 ? 1_000 : 2_000;
    // Each worker's watchers sit on few gateways, so they see the same few messages.
    int size = Math.ceilDiv(workload.watchers() - share.index(), share.count());
    for (int i = 0; i < size; i++) {
      // The golden ratio spreads every audience and cohort evenly over those gateways.
      double place = (share.index() + i * 0.6180339887498949 % 1) / share.count();
      int gateway = (int) (place * assignment.target().near());
      watchers.add(new Watcher(share.index() + i * share.count(), gateway));
    }
    int atOnce = workload.plan().clients().arePages() ? Pages.JOINING_AT_ONCE : CONNECTING_AT_ONCE;
    while (dialled < Math.min(atOnce, queueing.size())) {
      queueing.get(dialled++).connect();
    }
    rushing.getTokens(network.gateways().size());
  }

  @Override
  public boolean connected() {
    return connected == queueing.size() && rushing.isReady();
  }

  @Override
  public void begin(long start) {
    this.start = start;
    pages.countFrom(start);
    watchers.forEach(Watcher::begin);
    rushing.begin(start);
    liveness.check();
  }

  @Override
  public boolean finished() {
    return awaitedCloses == 0 && recoveringPages == 0;
  }

  @Override
  public Trace.Reads reads() {
    return pages.reads();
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
    List<Recovery> all = new ArrayList<>(recoveries.all());
    all.addAll(unfinished.all());
    return new Trace.Links(lost, waits, waiting.size(), staleNotices, pages.streams(), all);
  }

  @Override
  public List<Trace.Turnover> turnover() {
    return turnover.since(start);
  }

  @Override
  public Rushed rushed() {
    return rushing.record();
  }

  private Census censusOf(Group group) {
    return censuses.computeIfAbsent(
        group, _ -> new Census(group.lot(), group.cohort(), group.server(), tick));
  }

  private final class Watcher implements Client.Listener {
    private final Client client;
    private final Rushing.@Nullable Arrival arrival;
    private final boolean onPage;
    private final Cohort cohort;
    private final int firstLot;
    private final long[] held;
    private final Census[] census;
    // One bit for each of this watcher's lots.
    private long closed;
    private boolean dropping;
    private boolean pauseOwed;
    private long lostAt = NEVER;

    Watcher(int id, int gateway) {
      onPage = workload.watchesOnAPage(id);
      cohort = onPage && workload.plan().arrivals().vanishes(id) ? Cohort.VANISHING : Cohort.of(id);
      List<Lot> lots = workload.lotsWatchedBy(id);
      firstLot = lots.getFirst().index();
      held = new long[lots.size()];
      Arrays.fill(held, -1);
      census = new Census[lots.size()];
      for (int i = 0; i < census.length; i++) {
        census[i] = censusOf(new Group(firstLot + i, cohort, gateway));
        census[i].addWatcher();
      }
      awaitedCloses += lots.size();
      int buffer = cohort == Cohort.SLOW ? SLOW_RECEIVE_BUFFER : 0;
      if (onPage) {
        boolean isGuest = workload.plan().clients() == Clients.GUESTS;
        client = pages.add(isGuest ? Page.GUEST : "w" + id, lots, gateway, buffer, this);
      } else {
        silent.add(new SilentClient(network, lots, gateway, buffer, liveness, this));
        client = silent.getLast();
      }
      boolean rushes = onPage && workload.plan().arrivals().rush().happens();
      arrival = rushes ? rushing.add(id, gateway, (Page) client) : null;
      if (!rushes) {
        queueing.add(client);
      }
    }

    void begin() {
      client.begin();
      long length = workload.plan().micros();
      long from = start + network.random().nextLong(length / 2);
      switch (cohort) {
        case STEADY -> {}
        case VANISHING ->
            reactor.at(
                start + workload.plan().arrival() + network.random().nextLong(Arrivals.MICROS),
                () -> vanish((Page) client));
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
        client.setReading(false);
        reactor.at(reactor.now() + workload.plan().micros() / 2, () -> client.setReading(true));
      }
    }

    private void vanish(Page page) {
      page.vanish();
      long back = reactor.now() + Arrivals.MICROS;
      lost(back);
      reactor.at(back, page::arrive);
    }

    private void dropOnPurpose() {
      dropping = true;
      client.drop();
      dropping = false;
    }

    @Override
    public void joined() {
      turnover.add(client.gateway(), Kind.JOINED, reactor.now());
      if (workload.plan().arrivals().redials() && client instanceof Page page) {
        page.prepareHellos();
      }
      if (arrival != null) {
        arrival.joined();
        return;
      }
      connected++;
      if (dialled < queueing.size()) {
        queueing.get(dialled++).connect();
      }
    }

    @Override
    public void lost(long since) {
      if (start != NEVER && !dropping && lostAt == NEVER) {
        lost++;
        turnover.addLoss(client.gateway(), since, reactor.now());
        lostAt = since;
        recoveringPages += onPage ? 1 : 0;
      }
    }

    @Override
    public void stale() {
      staleNotices++;
    }

    @Override
    public void shown(State state, Message message) {
      int slot = message.lot() - firstLot;
      if (network.messages().isInOrder(held[slot], message) && state.version() > held[slot]) {
        if (census[slot].server != client.gateway()) {
          census[slot] = censusOf(new Group(message.lot(), cohort, client.gateway()));
        }
        census[slot].move(reactor.now() - start, held[slot], state.version());
        held[slot] = state.version();
      }
      if ((closed & (1L << slot)) == 0 && state.closed()) {
        closed |= 1L << slot;
        awaitedCloses--;
      }
    }

    @Override
    public void current() {
      if (lostAt != NEVER) {
        long now = reactor.now();
        recoveringPages -= onPage ? 1 : 0;
        waits.merge(Math.ceilDiv(now - lostAt, 1000), 1, Integer::sum);
        recoveries.add(cohort, lostAt - start, now - start);
        turnover.add(client.gateway(), Kind.CURRENT_AGAIN, now);
        lostAt = NEVER;
        if (pauseOwed) {
          pauseReading();
        }
      }
    }
  }
}
