package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Distance;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BroadcasterHealth;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Steer;
import gavel.routing.Fitness;
import gavel.routing.Seating;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Gateways and broadcasters around a real directory, with its caches. Each has its real {@link
 * Seating} and {@link Fitness}, and asks as often as it is told to. Only their pages are modelled.
 */
final class PoolWorld {
  /** A page here stands for this many, at as many lanes that all choose alike. */
  static final int PAGE = Integer.getInteger("gavel.page", 16);

  static final int PLACES = 19_000;

  private static final int STEP_MILLIS = 50;

  /** Times are from the start of its process, or of the world. */
  record Sickness(LongPredicate isFrozen, long crashesAfter) {
    static final Sickness NONE = new Sickness(_ -> false, Long.MAX_VALUE);
    static final Sickness FLAPS = new Sickness(at -> at % 3_000 < 2_000, Long.MAX_VALUE);
    static final Sickness STUTTERS = new Sickness(at -> at % 1_000 < 300, Long.MAX_VALUE);
    static final Sickness CRASHES = new Sickness(_ -> false, 1_000);
    static final Sickness FLAPS_SLOWLY = new Sickness(at -> at % 15_000 < 2_000, Long.MAX_VALUE);
    static final Sickness CRASHES_SLOWLY = new Sickness(_ -> false, 15_000);
  }

  final ToyCluster cluster;
  final List<Caster> broadcasters;
  final List<Front> gateways;
  final Random random = new Random(1);

  private final int ledgers;
  private final Link heartbeats = new ToyCluster.Wire(Link.Role.LEDGER, _ -> {});

  PoolWorld(int ledgers, int gateways, int broadcasters) {
    this.ledgers = ledgers;
    cluster = new ToyCluster(3, 3, 3, index -> "c" + index / 4);
    cluster.setFormat(Release.FORMAT);
    cluster.add(ledgers - 3);
    this.gateways = IntStream.range(0, gateways).mapToObj(Front::new).toList();
    this.broadcasters = IntStream.range(0, broadcasters).mapToObj(Caster::new).toList();
  }

  /** Calls back at each step, with the seconds that the step lasts. */
  void run(long millis, Consumer<Double> eachStep) {
    for (long end = cluster.now + millis; cluster.now < end; cluster.run(STEP_MILLIS)) {
      gateways.forEach(Front::step);
      broadcasters.forEach(Caster::step);
      eachStep.accept(STEP_MILLIS / 1e3);
    }
  }

  void run(long millis) {
    run(millis, _ -> {});
  }

  /** A page asks a gateway, and comes to its first broadcaster a little later. */
  void arrive(String sale, Front gateway) {
    gateway.withPool(
        () -> {
          Caster first = at(gateway.seating.lineUp(sale, cluster.now).getFirst());
          cluster.after(100 + random.nextInt(400), () -> first.admit(sale));
        });
  }

  void arrive(String sale) {
    arrive(sale, gateways.get(random.nextInt(gateways.size())));
  }

  List<Caster> carrying(String sale) {
    return broadcasters.stream().filter(it -> it.pages.getOrDefault(sale, 0) > 0).toList();
  }

  private Caster at(String url) {
    return broadcasters.get(Integer.parseInt(url.substring(1)));
  }

  /** How many are listed for a cell whose one gateway has these clients, beside an empty cell. */
  int listedForACellWith(int clients) {
    Front asker = gateways.getFirst();
    for (int second = 0; second < 3; second++) {
      for (String cell : List.of("a", "b")) {
        var offer = GatewayOffer.newBuilder().setName(cell).setCell(cell).setUrl(cell);
        offer.setCapacity(10_000).setPlaces(19_000).setClients(cell.equals("a") ? clients : 0);
        asker.ask(Ask.newBuilder().setOffer(offer), _ -> {});
      }
      run(1000);
    }
    int[] listed = {0};
    asker.ask(
        Ask.newBuilder().setSteer(Steer.newBuilder().setCell("a")),
        answer -> listed[0] = answer.getTargets().getTargetsCount());
    run(500);
    return listed[0];
  }

  /** What gateways and broadcasters have in common. */
  class Front {
    final int number;
    final Seating seating;
    private final List<Runnable> waiting = new ArrayList<>();
    long offerAt;
    private long staleAt = Long.MIN_VALUE;
    private boolean isAsking;

    Front(int number) {
      this.number = number;
      seating = new Seating(PAGE, number);
      offerAt = cluster.now + random.nextInt(5_000);
    }

    void step() {
      if (cluster.now >= offerAt) {
        offer(GatewayOffer.newBuilder().setName("g" + number).setCapacity(10_000), _ -> {});
      }
    }

    void offer(GatewayOffer.Builder offer, Consumer<Answer> heed) {
      offerAt = Long.MAX_VALUE;
      ask(
          Ask.newBuilder().setOffer(offer),
          answer -> {
            offerAt = cluster.now + Math.max(Deadlines.OFFER, answer.getAgainMs());
            heed.accept(answer);
          });
    }

    /** As {@code Steering} keeps it. */
    void withPool(Runnable then) {
      boolean isUsable = cluster.now - 10_000 <= staleAt;
      if (isUsable) {
        then.run();
      } else {
        waiting.add(then);
      }
      if (cluster.now >= staleAt && !isAsking) {
        isAsking = true;
        ask(Ask.newBuilder().setSteer(Steer.newBuilder().setPool(true)), this::takePool);
      }
    }

    private void takePool(Answer answer) {
      isAsking = false;
      staleAt = cluster.now + Math.max(Deadlines.OFFER, answer.getAgainMs());
      seating.take(answer.getTargets().getPool(), answer.getAgainMs(), cluster.now);
      waiting.forEach(Runnable::run);
      waiting.clear();
    }

    private void ask(Ask.Builder ask, Consumer<Answer> done) {
      var link =
          new ToyCluster.Wire(
              Link.Role.GATEWAY, reply -> done.accept(reply.getControl().getAnswer()));
      cluster.node(number % ledgers).agent.received(link, Control.newBuilder().setAsk(ask).build());
    }
  }

  final class Caster extends Front {
    /** What it measures once it has a thousand pages. */
    int speed = 12_000;

    /** A sample may be wrong by this factor, either way. */
    double noise = 1.1;

    Sickness sickness = Sickness.NONE;
    boolean isCalm = true;
    int clients;
    int everAdmitted;
    int mostInASecond;
    int movedAway;

    private final Map<String, Integer> pages = new HashMap<>();
    private Fitness fitness = new Fitness(() -> cluster.now);
    private long startedAt = cluster.now;
    private final Deque<Integer> samples = new ArrayDeque<>();
    private int inThisSecond;

    Caster(int number) {
      super(number);
    }

    /** The time that a price takes to reach all its pages. */
    double lapMillis() {
      return 200.0 * clients / speed;
    }

    @Override
    void step() {
      inThisSecond = cluster.now % 1_000 < STEP_MILLIS ? 0 : inThisSecond;
      if (cluster.now - startedAt > sickness.crashesAfter) {
        startedAt = cluster.now;
        offerAt = cluster.now;
        fitness = new Fitness(() -> cluster.now);
        pages.clear();
        clients = 0;
      }
      if (sickness.isFrozen.test(cluster.now - startedAt)) {
        return;
      }
      fitness.tick();
      fitness.heard(heartbeats, new Distance(0), false);
      if (cluster.now >= offerAt) {
        offer(
            GatewayOffer.newBuilder()
                .setName("b" + number)
                .setBroadcasterUrl("b" + number)
                .setCapacity(1)
                .setClients(clients)
                .setPlaces(PLACES)
                .setHealth(measure(fitness.health().setCalm(isCalm))),
            this::heed);
      }
    }

    private BroadcasterHealth.Builder measure(BroadcasterHealth.Builder health) {
      if (clients >= 1_000) {
        samples.add((int) (speed * Math.pow(noise, random.nextDouble(-1, 1))));
      }
      if (samples.size() > 7) {
        samples.remove();
      }
      List<Integer> sorted = samples.stream().sorted().toList();
      return sorted.size() < 5
          ? health
          : health
              .setSlowest(sorted.getFirst())
              .setSpeed(sorted.get(sorted.size() / 2))
              .setFastest(sorted.getLast());
    }

    private void heed(Answer answer) {
      int pagesToMove = Math.min(answer.getSurplus(), answer.getAgainMs() * 600 / 1000) / PAGE;
      for (int i = 0; i < pagesToMove; i++) {
        cluster.after(1000L * i * PAGE / 600, () -> withPool(this::moveOne));
      }
    }

    private void moveOne() {
      if (isCalm && clients > 0) {
        String sale = pages.keySet().stream().max(Comparator.comparing(pages::get)).orElseThrow();
        String to = seating.destination(sale, "b" + number, cluster.now);
        if (to != null) {
          pages.merge(sale, -PAGE, Integer::sum);
          clients -= PAGE;
          movedAway += PAGE;
          at(to).admit(sale);
        }
      }
    }

    private void admit(String sale) {
      pages.merge(sale, PAGE, Integer::sum);
      clients += PAGE;
      everAdmitted += PAGE;
      inThisSecond += PAGE;
      mostInASecond = Math.max(mostInASecond, inThisSecond);
    }
  }
}
