package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A sale that is owned in London, with a gateway in each region and a close every second. */
final class WorldSale {
  static final String SALE = "evening";
  static final Lot HOT = new Lot(SALE, "1");

  record Attempt(String region, long sentAt, long answeredAt, boolean failed) {}

  final World world;
  final Cluster cluster;
  final Map<Lot, Long> ends = new LinkedHashMap<>();
  final List<Attempt> attempts = new ArrayList<>();
  private final Evidence evidence;
  private final Clients staff;
  private long amount;

  /** Has a replica in each of these regions. */
  WorldSale(long seed, List<String> replicas, int seconds) {
    world = new World(seed, null);
    world.allow(4);
    evidence = new Evidence(world, true);
    cluster =
        new Cluster(world, Scenario.calm(replicas.size()), new GatewayTier(3, 1, 0), evidence);
    Geography geography = cluster.network.geography;
    geography.scatter(cluster.gateways.stream().map(gateway -> gateway.process.name).toList());
    for (int i = 0; i < replicas.size(); i++) {
      geography.put(cluster.machines.get(i).name, replicas.get(i));
      cluster.machines.get(i).zone = replicas.get(i);
    }
    staff = new Clients(world, cluster.gateways.subList(0, 1));
    assertThat(world.poll(cluster::isWhole, 60_000)).isTrue();
    world.run(15_000);
    List<String> names = cluster.machines.stream().map(machine -> machine.name).toList();
    new Operator(cluster.network, names)
        .ask(names.getFirst(), Ask.newBuilder().setPreferZone(Geography.LONDON), _ -> {});
    world.run(15_000);
    long first = world.time() + 20_000;
    List<Long> all = LongStream.range(0, seconds).map(n -> first + n * 1037).boxed().toList();
    all.forEach(end -> ends.put(new Lot(SALE, String.valueOf(ends.size() + 2)), end));
    List<Long> withHot = new ArrayList<>(all);
    withHot.addFirst(first + 3_600_000);
    PlainSale.open(staff, SALE, withHot);
    assertThat(world.poll(staff::isIdle, 17_000)).isTrue();
    ends.keySet().forEach(in(Geography.LONDON)::watch);
    world.run(first - 2000 - world.time());
  }

  Gateway in(String region) {
    return cluster.gateways.get(Geography.REGIONS.indexOf(region));
  }

  String ownersRegion() {
    return cluster.machines.stream()
        .filter(
            it ->
                Cluster.replicasOn(it).stream().anyMatch(r -> r.getOwner() && r.getOpenLots() > 0))
        .map(machine -> cluster.network.geography.regionOf(machine.name))
        .findFirst()
        .orElse("");
  }

  /** Their sum rises with every change of owner. */
  long tokens() {
    return cluster.machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .mapToLong(ReplicaStatus::getFencingToken)
        .sum();
  }

  /** Bids ten times a second in each region. */
  void keepBidding() {
    Geography.REGIONS.forEach(region -> bid(region, HOT, _ -> {}));
    world.after(world.between(50, 150), this::keepBidding);
  }

  /** Bids about 300 times a second in all. */
  void keepStorming() {
    bid(Geography.REGIONS.get((int) world.between(0, 2)), HOT, _ -> {});
    world.after(world.between(1, 5), this::keepStorming);
  }

  void bid(String region, Lot lot, Consumer<Result> done) {
    String key = staff.newKey();
    var bid = Command.newBuilder().setActor(Messages.actor(key, Actor.Role.BIDDER));
    amount += Staff.INCREMENT;
    bid.setSale(SALE).setKey(key).getBidBuilder().setLot(lot.id()).setAmount(amount);
    long sentAt = world.time();
    in(region)
        .<ByteString>request(
            (router, answer) -> Clients.bid(router, bid.build().toByteString(), answer),
            outcome -> {
              attempts.add(
                  new Attempt(region, sentAt, world.time(), outcome instanceof Outcome.Failed));
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                done.accept(Messages.parse(Result.parser(), bytes));
              }
            });
  }

  void at(long time, Runnable action) {
    world.after(time - world.time(), action);
  }

  void runToTheEnd() {
    world.run(ends.size() * 1037L + 6000);
  }

  /** Takes the present ends for the planned ones. */
  void planAsMoved() {
    ends.replaceAll((lot, _) -> Objects.requireNonNull(evidence.newestView(lot)).getEndsAt());
  }

  List<Lot> moved() {
    return ends.entrySet().stream()
        .filter(
            lot ->
                Objects.requireNonNull(evidence.newestView(lot.getKey())).getEndsAt()
                    != lot.getValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** How long after its planned end London saw each close. */
  List<Long> lateness() {
    return ends.entrySet().stream()
        .map(lot -> evidence.firstSeenClosed(lot.getKey()) - lot.getValue())
        .toList();
  }
}
