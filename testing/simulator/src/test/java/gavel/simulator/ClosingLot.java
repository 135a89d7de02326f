package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Watermark;
import gavel.routing.ConfirmedOwner;
import gavel.routing.Intake;
import gavel.routing.Outcome;
import gavel.routing.Router;
import gavel.routing.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A calm cluster with one timed lot, for faults and bids that are timed against its end. */
abstract class ClosingLot {
  static final Lot LOT = new Lot("evening", "1");

  final World world = new World(1, null);
  final Evidence evidence = new Evidence(world, true);
  final Cluster cluster;
  final Clients clients;
  long end;
  long amount;

  /** Where bids go after a failure, or -1 for the same gateway. */
  int retryAtGateway = -1;

  /** When an added lane was first told that it had lost a lease. */
  long leaseLostAt = Long.MAX_VALUE;

  ClosingLot(Scenario scenario) {
    cluster = new Cluster(world, scenario, evidence);
    clients = new Clients(world, cluster.gateways);
  }

  Gateway gateway(String name, List<String> seeds) {
    return new Gateway(cluster.network, evidence, name, seeds);
  }

  void cutGateways(List<String> ledgers, long from, long until) {
    cut(cluster.gateways, ledgers, from, until);
  }

  void cut(List<Gateway> which, List<String> ledgers, long from, long until) {
    List<String> gateways = which.stream().map(each -> each.process.name).toList();
    var cuts =
        List.of(new SimNetwork.Cut(ledgers, gateways), new SimNetwork.Cut(gateways, ledgers));
    at(from, () -> cuts.forEach(cluster.network::cut));
    at(until, () -> cuts.forEach(cluster.network::mend));
  }

  /** Has new connections wait until they are turned away, at every gateway that is running. */
  void jamDoors(long from, long until) {
    jamDoors(from, until, Deadlines.TURNED_AWAY);
  }

  void jamDoors(long from, long until, long longestWait) {
    Consumer<Router> jam = router -> router.intake().waitedAtDoor(longestWait);
    for (long time = from; time <= until; time += 500) {
      at(time, () -> cluster.gateways.forEach(gateway -> gateway.tell(jam)));
    }
  }

  /** Opens a lot that ends in 15 s, with both gateways in touch with its owner. */
  void open(long softClose) {
    open(softClose, 15_000);
  }

  void open(long softClose, long endsIn) {
    world.run(5000);
    end = world.time() + endsIn;
    var terms = terms().setSoftCloseMs(softClose);
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot(LOT.id()).setTitle("Vase").setOpening(100).setEndsAt(end);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutSale(terms),
        _ -> clients.staff(LOT.sale(), lot, _ -> cluster.gateways.forEach(g -> g.watch(LOT))));
    world.run(2000);
  }

  String anotherSaleInTheShard() {
    return anotherSaleInTheShard(Messages.HOUSE);
  }

  String anotherSaleInTheShard(String house) {
    List<String> others = new ArrayList<>();
    while (others.isEmpty() || shardOf(others.getLast()) != shardOf(LOT.sale())) {
      others.add("other" + others.size());
      var sale = Command.newBuilder().setPutSale(terms());
      clients.insist(fromStaffOf(house, others.getLast(), sale), _ -> {});
      world.run(200);
    }
    return others.getLast();
  }

  Command fromStaffOf(String house, String sale, Command.Builder body) {
    Command.Builder command = clients.fromStaff(sale, body).toBuilder();
    command.getActorBuilder().setHouse(house);
    return command.build();
  }

  /** Has a gateway leave a connection's input undecoded for a time. Its house may be "". */
  void putOff(Gateway gateway, String house, long from, long until, Consumer<Router> decode) {
    record Bound(long openedAt, long acceptedAt, long quietFor, Share share, String onlyHouse)
        implements Intake.Connection {}
    Consumer<Router> defer =
        router -> {
          router.intake().swapConnection(new Bound(0, 0, 0, new Share(house, false), house));
          Intake.Deferral input = router.intake().defer(null);
          router.intake().swapConnection(null);
          Consumer<Router> resume =
              _ -> {
                input.run(() -> decode.accept(router));
                input.release();
              };
          at(until, () -> gateway.tell(resume));
        };
    at(from, () -> gateway.tell(defer));
  }

  private int shardOf(String sale) {
    List<Outcome<ConfirmedOwner>> found = new ArrayList<>();
    cluster.gateways.get(1).tell(router -> router.owner(sale, found::add));
    world.run(50);
    return ((Outcome.Done<ConfirmedOwner>) found.getFirst()).value().shard();
  }

  static SaleTerms.Builder terms() {
    var terms =
        SaleTerms.newBuilder()
            .setTitle("Evening")
            .setCurrency("GBP")
            .setRegistration(SaleTerms.Admission.OPEN);
    terms.addIncrementsBuilder().setStep(100);
    return terms;
  }

  /** Bids above all earlier bids through one gateway, and again a second after each failure. */
  List<Result> bidAt(long fromEnd, int gateway) {
    List<Result> answers = new ArrayList<>();
    amount += 100;
    ByteString bid = command(LOT.id(), amount).toByteString();
    at(fromEnd, () -> send(bid, gateway, answers));
    return answers;
  }

  /** Bids 100, which waits in the lane as it would for a provider's keys. */
  void bidAfterAHold(long from, long until, Gateway gateway) {
    ByteString bid = command(LOT.id(), 100).toByteString();
    at(
        from,
        () ->
            gateway.tell(
                router -> {
                  Intake.Hold hold = router.intake().hold(LOT.sale());
                  Runnable place = () -> Clients.bid(router, bid, _ -> {});
                  at(until, () -> gateway.tell(_ -> hold.resume(place)));
                }));
  }

  Command command(String lot, long amount) {
    String key = clients.newKey();
    var bid = Command.newBuilder().setActor(Messages.actor(key, Actor.Role.BIDDER));
    bid.setSale(LOT.sale()).setKey(key).getBidBuilder().setLot(lot).setAmount(amount);
    return bid.build();
  }

  void send(ByteString bid, int gateway, List<Result> answers) {
    cluster
        .gateways
        .get(gateway)
        .<ByteString>request(
            (router, done) -> Clients.bid(router, bid, done),
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                answers.add(Messages.parse(Result.parser(), bytes));
              } else {
                world.after(
                    1000, () -> send(bid, retryAtGateway < 0 ? gateway : retryAtGateway, answers));
              }
            });
  }

  void sendInTurn(List<ByteString> steps) {
    if (!steps.isEmpty()) {
      cluster
          .gateways
          .getFirst()
          .<ByteString>request(
              (router, done) -> router.command(LOT.sale(), steps.getFirst(), done),
              _ -> sendInTurn(steps.subList(1, steps.size())));
    }
  }

  /**
   * Links a lane to the owner that says, for each heartbeat, whatever it is told to. For a minute
   * after it first loses a lease it has no clients, and so no bids to report.
   */
  void addLane(UnaryOperator<Watermark.Builder> report) {
    var lane = new SimProcess(world, cluster.network, "odd", Link.Role.GATEWAY, () -> 0);
    lane.cluster.set(owner().affiliation());
    lane.dial(
        owner().name,
        new Link.Listener() {
          @Override
          public void opened(Link link) {}

          @Override
          public void received(Link link, Message message) {
            if (!message.hasHeartbeat()) {
              return;
            }
            long clock = message.getHeartbeat().getClock();
            var watermark = Watermark.newBuilder().setHeartbeat(clock);
            for (GatewayHeartbeat.Owned owned : message.getHeartbeat().getOwnedList()) {
              boolean lost = owned.getLease() == GatewayHeartbeat.Lease.LOST;
              watermark.addShardsBuilder().setShard(owned.getShard()).setLeaseLost(lost);
              leaseLostAt = lost ? Math.min(leaseLostAt, world.time()) : leaseLostAt;
            }
            var said = report.apply(watermark);
            if (leaseLostAt <= world.time() && world.time() - leaseLostAt < 60_000) {
              said.getShardsBuilderList().forEach(Watermark.Shard.Builder::clearTurnedAwayAt);
            }
            link.send(Message.newBuilder().setWatermark(said).build());
          }

          @Override
          public void closed(Link link) {}
        });
  }

  /** Leaves one gateway as the only way in, so that it keeps its lease however it lags. */
  void relyOn(int gateway) {
    for (Gateway each : cluster.gateways) {
      boolean wayIn = each.equals(cluster.gateways.get(gateway));
      each.tell(router -> router.setWayIn(wayIn));
    }
  }

  void at(long fromEnd, Runnable action) {
    world.after(end + fromEnd - world.time(), action);
  }

  LotEntry closed() {
    LotEntry lot = lotAt(60_000);
    assertThat(lot.getView().getStatus()).matches(Messages::isClosed);
    return lot;
  }

  LotEntry lotAt(long fromEnd) {
    world.run(end + fromEnd - world.time());
    List<LotEntry> found = new ArrayList<>();
    clients.query(Messages.query(Query.Kind.LOT, LOT), result -> found.add(result.getLot()));
    world.run(1000);
    return found.getFirst();
  }

  Machine owner() {
    return cluster.machines.stream()
        .filter(
            machine ->
                Cluster.replicasOn(machine).stream()
                    .anyMatch(r -> r.getOwner() && r.getOpenLots() > 0))
        .findFirst()
        .orElseThrow();
  }
}
