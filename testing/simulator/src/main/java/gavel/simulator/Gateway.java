package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.ports.Canvass;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.auction.LotView;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Watcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a gateway: the production router, and a screen for each lot that it watches. */
final class Gateway {
  private static final long PROMISED_MILLIS = 3000;

  final SimProcess process;

  private final World world;
  private final SimNetwork network;
  private final Evidence evidence;

  private final Map<Lot, Screen> screens = new LinkedHashMap<>();
  private final List<Consumer<Router>> untilListening = new ArrayList<>();

  /**
   * Null until the seeds have been asked for their cluster. A real gateway is not listening yet.
   */
  private @Nullable Router router;

  private long stalledAt;

  Gateway(SimNetwork network, Evidence evidence, String name, List<String> seeds) {
    this(network, evidence, name, seeds, "");
  }

  Gateway(SimNetwork network, Evidence evidence, String name, List<String> seeds, String pin) {
    this.world = network.world;
    this.evidence = evidence;
    long clockError = world.between(-7_200_000, 7_200_000);
    process = new SimProcess(world, network, name, Link.Role.GATEWAY, () -> clockError);
    process.cluster = new OwnCluster(pin);
    this.network = network;
    process.onRunning = _ -> stalledAt = world.time();
    Canvass.learn(process, process, seeds, process.cluster, _ -> listen(seeds));
  }

  private void listen(List<String> seeds) {
    if (router == null) {
      router = new Router(process, process, seeds);
      stalledAt = world.time();
      untilListening.forEach(this::call);
    }
  }

  private void call(Consumer<Router> call) {
    if (router == null) {
      untilListening.add(call);
    } else {
      call.accept(router);
    }
  }

  /** Makes one request. A client whose gateway has died or frozen cannot know what became of it. */
  <T> void request(BiConsumer<Router, Consumer<Outcome<T>>> request, Consumer<Outcome<T>> done) {
    if (router == null) {
      world.after(1, () -> done.accept(new Outcome.Failed<>(Failure.NO_QUORUM)));
      return;
    }
    var exchange =
        new Object() {
          final int pausesBefore = process.isRunning() ? process.pauses() : -1;
          boolean answered;
          boolean abandoned;
        };
    tell(
        router ->
            request.accept(
                router,
                outcome -> {
                  Check.HONEST_REFUSAL.require(!exchange.answered, () -> "answered twice");
                  exchange.answered = true;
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

  /** Calls the router, for something that has no answer. */
  void tell(Consumer<Router> notice) {
    process.execute(() -> call(notice));
  }

  /** An owner's "try again" for an undecided bid is a 503 like any other. */
  private static <T> Outcome<T> asClientsSeeIt(Outcome<T> outcome) {
    return outcome instanceof Outcome.Done<T>(ByteString bytes) && AuctionMachine.isUndecided(bytes)
        ? new Outcome.Failed<>(Failure.OUTCOME_UNKNOWN)
        : outcome;
  }

  /** Whether it has run, and could reach some ledger node if any gateway could, since that time. */
  boolean hasWorkedSince(long time) {
    return process.isRunning() && Math.max(stalledAt, network.strandedAt(process.name)) < time;
  }

  void watch(Lot lot) {
    if (!screens.containsKey(lot)) {
      Screen screen = new Screen();
      screens.put(lot, screen);
      tell(router -> router.watch(lot.topic(), screen));
    }
  }

  void unwatch(Lot lot) {
    screens.remove(lot);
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

  /** Whether server time is right, though this machine's clock is hours out. */
  boolean knowsTheTime() {
    return router != null && Math.abs(router.serverTime() - world.time()) < 100;
  }

  /** Whether every screen shows its lot's newest version, with no warning. */
  boolean isCurrent() {
    return screens.entrySet().stream()
        .allMatch(
            e -> !e.getValue().stale && e.getValue().version == evidence.newestVersion(e.getKey()));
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
