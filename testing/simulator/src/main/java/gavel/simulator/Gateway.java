package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.auction.state.RetiredSale;
import gavel.auction.state.Wait;
import gavel.ports.Canvass;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.auction.LotView;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Targets;
import gavel.routing.Cell;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Steering;
import gavel.routing.Watcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a gateway. Each lane is a production router, with a screen for each lot that it
 * watches. Chance picks a request's lane. The lanes freeze and die together.
 */
final class Gateway {
  private static final long PROMISED_MILLIS = 3000;
  private static final int CAPACITY = 20_000;

  final SimProcess process;
  final Cell cell;

  /** Whether it turns bids away, as one does that has no time for them. */
  boolean refusesBids;

  /** Whether it has been made sick. Only then does the loss of a lease excuse anything. */
  boolean sickened;

  /** Whether it has had a sickness that waiting 1.3 s for it cannot make up for. */
  boolean gravelySickened;

  /** Whether a sale has a replica in another cell. Its lanes have no say in this. */
  Predicate<String> isGuestIn = _ -> false;

  /** The ledger nodes that hold a sale. */
  Function<String, List<String>> replicasOf = _ -> List.of();

  /** How far its wall clock is ahead. */
  long clockError;

  private final World world;
  private final SimNetwork network;
  private final Evidence evidence;

  private static final long LONGEST_LINKING_MILLIS = 3000;

  private final long id;
  private final List<Lane> lanes;
  private boolean listens = true;
  private long stalledAt;

  /** A real gateway reads no bid until it first holds its leases, or this time has come. */
  private long opensBy;

  private @Nullable Steering steering;

  /** When it last failed a request with a lease lost, after its bidders had had time to move. */
  private long unleasedAt;

  Gateway(SimNetwork network, Evidence evidence, String name, List<String> seeds) {
    this(network, evidence, name, seeds, "");
  }

  Gateway(SimNetwork network, Evidence evidence, String name, List<String> seeds, String pin) {
    this(network, evidence, name, seeds, pin, 1, Cell.NONE);
  }

  Gateway(
      SimNetwork network,
      Evidence evidence,
      String name,
      List<String> seeds,
      String pin,
      int laneCount,
      Cell cell) {
    this.cell = cell;
    lanes = Stream.generate(Lane::new).limit(laneCount).toList();
    this.world = network.world;
    id = (world.time() << 32) ^ Integer.toUnsignedLong(name.hashCode());
    this.evidence = evidence;
    clockError = world.between(-7_200_000, 7_200_000);
    process = new SimProcess(world, network, name, Link.Role.GATEWAY, () -> clockError);
    process.cluster = new OwnCluster(pin);
    this.network = network;
    process.onRunning = _ -> stalledAt = world.time();
    Canvass.learn(process, process, process.role, seeds, process.cluster, _ -> start(0, seeds));
  }

  /** Lanes start in turn, as real ones do, since each takes its id from the clock. */
  private void start(int index, List<String> seeds) {
    Lane lane = lanes.get(index);
    if (lane.router == null) {
      lane.router = new Router(process, process, seeds, id, cell);
      lane.router.shareVisitsWith(
          step ->
              lanes.stream()
                  .filter(other -> !other.equals(lane))
                  .forEach(other -> other.tell(step)));
      stalledAt = world.time();
      opensBy = world.time() + LONGEST_LINKING_MILLIS;
      lane.router.onLeaseLost(() -> lane.leaseLostAt = Math.min(lane.leaseLostAt, world.time()));
      if (index == 0) {
        steering = new Steering(process, lane.router, cell.name(), "", 1);
        steering.offer(this::offer, _ -> {});
      }
      lane.untilStarted.forEach(lane::call);
      if (index + 1 < lanes.size()) {
        process.schedule(0, () -> start(index + 1, seeds));
      } else {
        awaitOpening();
      }
    }
  }

  /** Notices the last lease even if no request comes before one is lost again. */
  private void awaitOpening() {
    if (!hasOpened()) {
      world.after(1, this::awaitOpening);
    }
  }

  private boolean hasOpened() {
    if (lanes.stream().allMatch(Lane::holdsLeases)) {
      opensBy = 0;
    }
    return world.time() >= opensBy;
  }

  private GatewayOffer offer() {
    Router router = Objects.requireNonNull(lanes.getFirst().router);
    boolean isReady = listens && router.reachesItsCell() && !router.leases().areMostLost();
    return GatewayOffer.newBuilder()
        .setName(process.name)
        .setUrl(process.name)
        .setCell(cell.name())
        .setCapacity(isReady ? CAPACITY : 0)
        .build();
  }

  /** Yields the names of the gateways that a sale's clients should use. */
  void steer(String sale, Consumer<List<String>> done) {
    lanes
        .getFirst()
        .tell(
            _ ->
                Objects.requireNonNull(steering)
                    .targets(
                        sale,
                        targets ->
                            done.accept(
                                targets.getTargetsList().stream()
                                    .map(Targets.Target::getUrl)
                                    .toList())));
  }

  /** Makes this run one that links to the ledgers, but fails to open its port. */
  void neverListen() {
    listens = false;
    tell(router -> router.setStarting(true));
  }

  private boolean isListening() {
    return listens && lanes.getLast().router != null;
  }

  private Lane anyLane() {
    return lanes.size() == 1 ? lanes.getFirst() : world.pick(lanes);
  }

  /** Makes one request. A client whose gateway has died or frozen cannot know what became of it. */
  <T> void request(BiConsumer<Router, Consumer<Outcome<T>>> request, Consumer<Outcome<T>> done) {
    if (!isListening()) {
      world.after(1, () -> done.accept(new Outcome.Failed<>(Failure.NO_QUORUM)));
      return;
    }
    if (!hasOpened()) {
      stalledAt = world.time();
    }
    var exchange =
        new Object() {
          final int pausesBefore = process.isRunning() ? process.pauses() : -1;
          boolean answered;
          boolean abandoned;
        };
    Lane lane = anyLane();
    lane.tell(
        router ->
            request.accept(
                router,
                outcome -> {
                  Check.HONEST_REFUSAL.require(!exchange.answered, () -> "answered twice");
                  exchange.answered = true;
                  if (!router.leases().isAnyLost()) {
                    lane.leaseLostAt = Long.MAX_VALUE;
                  } else if (outcome instanceof Outcome.Failed
                      && world.time() - lane.leaseLostAt >= Deadlines.NOTICE) {
                    unleasedAt = world.time();
                  }
                  if (!exchange.abandoned) {
                    done.accept(asClientsSeeIt(outcome));
                  }
                }));
    world.after(
        PROMISED_MILLIS,
        () -> {
          if (!exchange.answered) {
            Check.HONEST_REFUSAL.require(
                !process.isAlive() || process.pauses() != exchange.pausesBefore,
                () -> process.name + " gave no answer within 3 s");
            exchange.abandoned = true;
            done.accept(new Outcome.Failed<>(Failure.OUTCOME_UNKNOWN));
          }
        });
  }

  /** What one of its lanes has had to do with each sale's bidders. */
  Contacts contactsOf(Router router) {
    return lanes.stream()
        .filter(lane -> router.equals(lane.router))
        .findFirst()
        .orElseThrow()
        .contacts;
  }

  /** Calls each lane's router, for something that has no answer. */
  void tell(Consumer<Router> notice) {
    lanes.forEach(lane -> lane.tell(notice));
  }

  /** An owner's "try again" for an undecided bid is a 503 like any other. */
  private static <T> Outcome<T> asClientsSeeIt(Outcome<T> outcome) {
    return outcome instanceof Outcome.Done<T>(ByteString bytes)
            && List.of(Wait.OPEN_END.bytes(), RetiredSale.RETRY, RetiredSale.NO_ROOM)
                .contains(bytes)
        ? new Outcome.Failed<>(Failure.OUTCOME_UNKNOWN)
        : outcome;
  }

  /**
   * Whether it has run, held its leases, and could reach some ledger node if any gateway could,
   * since that time.
   */
  boolean hasWorkedSince(long time) {
    return listens
        && process.isRunning()
        && (!sickened || unleasedAt < time)
        && Math.max(stalledAt, network.strandedAt(process.name)) < time;
  }

  /**
   * Whether an end had to wait for it even with no lease. It had passed on a bid in the sale some
   * seconds before, and had a way to the shard from the next one until that wait was over.
   */
  boolean wasAwaited(String sale, LongStream earlierBids, long madeAt, long end) {
    CutOffs cutOffs = network.cutOffs();
    List<String> replicas = replicasOf.apply(sale);
    return listens
        && !gravelySickened
        && cutOffs.hadWay(process, replicas, madeAt, end + Deadlines.STRAGGLING)
        && earlierBids
            .filter(at -> at + Deadlines.STRAGGLING >= process.firstLinkedAt)
            .filter(
                at ->
                    at + Deadlines.STRAGGLING < end
                        && end + Deadlines.STRAGGLING < at + Deadlines.IN_USE)
            .anyMatch(at -> cutOffs.hadWay(process, replicas, at, at + Deadlines.STRAGGLING));
  }

  /** Whether it was long cut off from a sale's shard, or only just back, between two times. */
  boolean wasLongCutOff(String sale, long from, long until) {
    return network.cutOffs().wasLongCutOff(process, replicasOf.apply(sale), from, until);
  }

  void watch(Lot lot) {
    Lane lane = anyLane();
    if (!lane.screens.containsKey(lot)) {
      Screen screen = new Screen();
      lane.screens.put(lot, screen);
      lane.tell(router -> router.watch(lot.topic(), screen));
    }
  }

  /** As when a bidder opens the sale's page. */
  void visit(String sale) {
    anyLane().tell(router -> router.visit(sale));
  }

  /** As when a bidder joins the lot's sale at a broadcaster. */
  void attend(Lot lot) {
    lanes
        .getFirst()
        .tell(
            router -> {
              router.confirm(lot.topic(), _ -> {});
              Objects.requireNonNull(router.invitations()).want(lot.sale());
            });
  }

  /** Whether a broadcaster's bidders have been told to bid there. */
  boolean invites(String sale) {
    Router router = lanes.getFirst().router;
    return router != null && Objects.requireNonNull(router.invitations()).isOpen(sale);
  }

  void unwatch(Lot lot) {
    lanes.forEach(lane -> lane.screens.remove(lot));
    tell(router -> router.unwatch(lot.topic()));
  }

  /** Reads a lot, as for a GET or a new watcher's first view. */
  void read(Lot lot) {
    long alreadyShown = evidence.newestVersion(lot);
    this.<ByteString>request(
        (router, done) -> router.confirm(lot.topic(), done),
        outcome -> {
          if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
            LotView view = Messages.parse(LotView.parser(), bytes);
            Check.FRESH_READ.require(
                view.getVersion() >= alreadyShown,
                () -> lot + " had shown version " + alreadyShown + ", then read as " + view);
            if (!bytes.isEmpty()) {
              evidence.shown(view);
            }
          } else if (outcome instanceof Outcome.Failed<ByteString>(Failure why)) {
            Check.FRESH_READ.require(
                why != Failure.NO_SUCH_SALE || alreadyShown == 0,
                () -> lot + " was shown, and then its sale did not exist");
          }
        });
  }

  /**
   * Whether server time is right, though this machine's clock is hours out. Nothing can show it a
   * heartbeat's journey from another region.
   */
  boolean knowsTheTime() {
    long limit = 100 + network.geography.longestRoundTripMillis(process.name) / 2;
    return lanes.stream()
        .allMatch(
            lane ->
                lane.router != null && Math.abs(lane.router.serverTime() - world.time()) < limit);
  }

  /** Whether every screen shows its lot's newest version, with no warning. */
  boolean isCurrent() {
    return lanes.stream()
        .flatMap(lane -> lane.screens.entrySet().stream())
        .allMatch(
            e -> !e.getValue().stale && e.getValue().version == evidence.newestVersion(e.getKey()));
  }

  private final class Lane {
    final Map<Lot, Screen> screens = new LinkedHashMap<>();
    final List<Consumer<Router>> untilStarted = new ArrayList<>();
    final Contacts contacts = new Contacts();

    /** Null until the seeds have been asked for their cluster. */
    @Nullable Router router;

    /** Since when it has been without some lease. */
    long leaseLostAt = Long.MAX_VALUE;

    boolean holdsLeases() {
      return router != null && !router.isLinking() && router.leases().areAllHeld();
    }

    void tell(Consumer<Router> notice) {
      process.execute(() -> call(notice));
    }

    void call(Consumer<Router> call) {
      if (router == null) {
        untilStarted.add(call);
      } else {
        call.accept(router);
      }
    }
  }

  private final class Screen implements Watcher {
    long version;
    boolean stale;

    @Override
    public void updated(ByteString bytes) {
      LotView view = Messages.parse(LotView.parser(), bytes);
      evidence.shown(view);
      version = Math.max(version, view.getVersion());
    }

    @Override
    public void stale() {
      stale = true;
    }

    @Override
    public void fresh() {
      stale = false;
    }
  }
}
