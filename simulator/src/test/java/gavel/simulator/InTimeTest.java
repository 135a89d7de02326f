package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Link;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Watermark;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7, with faults that are timed against one lot's end. */
class InTimeTest {
  private static final Lot LOT = new Lot("evening", "1");

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));
  private final Clients clients = new Clients(world, cluster.gateways);
  private long end;
  private long amount;

  @Test
  void aHealthyCloseWaitsForNothingAndMovesNoEnd() {
    open(0);
    List<Result> inTime = bidAt(-100, 0);
    List<Result> late = bidAt(50, 1);

    LotEntry lot = closed();
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(closedAt(lot) - end).isBetween(0L, 10L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void aBidIsInTimeThoughTheOwnerFreezesAcrossTheEnd(long softClose) {
    open(softClose);
    freeze(List.of(process(owner())), -270, 20);
    List<Result> inTime = bidAt(-150, 0);

    LotEntry lot = closed();
    assertThat(inTime.getFirst().getReceipt().getAt()).isBetween(end - 150, end - 1);
    assertThat(lot.getView().getPrice()).isEqualTo(amount);
    assertThat(lot.getView().getEndsAt())
        .isEqualTo(Math.max(end, inTime.getFirst().getReceipt().getAt() + softClose));
  }

  @Test
  void aBidIsInTimeThoughTheFollowersFreezeWithTheLogFull() {
    open(0);
    Machine owner = owner();
    var followers = cluster.machines.stream().filter(machine -> !machine.equals(owner));
    freeze(followers.map(InTimeTest::process).toList(), -270, 20);
    for (int at = -260; at < -200; at += 10) {
      bidAt(at, 1);
    }
    List<Result> inTime = bidAt(-150, 0);

    assertThat(closed().getView().getPrice()).isEqualTo(amount);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLateBidGainsNothingFromAWaitForAnotherGateway() {
    open(0);
    freeze(List.of(cluster.gateways.get(1).process), -300, 600);
    List<Result> late = bidAt(50, 0);

    LotEntry lot = closed();
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
    assertThat(late.getFirst().getRefusal().getReceivedAt()).isBetween(end, end + 100);
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(closedAt(lot) - end).isBetween(600L - Evidence.SKEW_MILLIS, 900L);
  }

  @Test
  void theTimeInWhichNoGatewayCanReachTheOwnerIsGivenBack() {
    open(0);
    List<String> owner = List.of(owner().name);
    List<String> gateways = cluster.gateways.stream().map(each -> each.process.name).toList();
    var cuts = List.of(new SimNetwork.Cut(owner, gateways), new SimNetwork.Cut(gateways, owner));
    at(-12_000, () -> cuts.forEach(cluster.network::cut));
    at(3000, () -> cuts.forEach(cluster.network::mend));
    List<Result> retried = bidAt(-1000, 0);

    LotEntry lot = closed();
    assertThat(retried).singleElement().matches(Result::hasReceipt);
    assertThat(lot.getView().getEndsAt() - end).isBetween(18_000L, 21_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeWithoutGatewaysIsGivenBack(boolean ledgersRestart) {
    open(0);
    at(-2000, () -> cluster.gateways.forEach(gateway -> gateway.process.kill(true)));
    if (ledgersRestart) {
      at(-1500, () -> cluster.machines.forEach(machine -> machine.stop(true)));
      at(-1000, () -> cluster.machines.forEach(Machine::start));
    }
    at(20_000, () -> cluster.gateways.replaceAll(old -> cluster.newGateway(old.process.name)));
    List<Result> retried = bidAt(22_000, 0);

    assertThat(closed().getView().getPrice()).isEqualTo(amount);
    assertThat(retried).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLostGatewayCostsOneShortGap() {
    open(0);
    at(-200, () -> cluster.gateways.remove(1).process.kill(false));

    assertThat(closed().getView().getEndsAt() - end).isBetween(2500L, 3500L);
  }

  @Test
  void aGatewayThatStopsInGoodOrderCostsNothing() {
    open(0);
    Gateway leaving = cluster.gateways.remove(1);
    at(-300, () -> leaving.request((router, _) -> router.stopping(), _ -> {}));
    at(-200, () -> leaving.process.kill(true));

    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(closedAt(lot) - end).isBetween(0L, 10L);
  }

  @Test
  void aBidThatAFullOwnerTurnsAwayIsInTimeWhenItIsRetried() {
    open(0);
    ByteString noise = command("no such lot", 100).toByteString();
    freeze(List.of(process(owner())), -300, -120);
    at(
        -290,
        () ->
            cluster
                .gateways
                .get(1)
                .request(
                    (router, done) -> {
                      done.accept(new Outcome.Done<>("sent"));
                      for (int i = 0; i < 55_000; i++) {
                        router.bid(LOT.sale(), noise, _ -> {});
                      }
                    },
                    _ -> {}));
    List<Result> retried = bidAt(-150, 0);

    LotEntry lot = closed();
    assertThat(retried.getFirst().getReceipt().getAt()).isGreaterThan(end);
    assertThat(lot.getView().getPrice()).isEqualTo(amount);
  }

  @Test
  void oneLaneThatAlwaysTurnsBidsAwayCannotKeepALotOpen() {
    open(0);
    at(
        -500,
        () ->
            addLane(
                mark -> {
                  mark.getShardsBuilderList().forEach(s -> s.setTurnedAwayAt(mark.getBeat()));
                  return mark;
                }));

    assertThat(closed().getView().getEndsAt() - end).isBetween(10_000L, 25_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {3000, 60_000})
  void oneLaneThatIsAlwaysBehindCannotKeepALotOpen(long lag) {
    open(0);
    at(-500, () -> addLane(mark -> mark.setBeat(mark.getBeat() - lag).setThrough(mark.getBeat())));

    assertThat(closedAt(closed()) - end).isBetween(0L, 12_000L);
  }

  /** Opens a lot that ends in 15 s, with both gateways in touch with its owner. */
  private void open(long softClose) {
    world.run(5000);
    end = world.time() + 15_000;
    var terms =
        SaleTerms.newBuilder()
            .setTitle("Evening")
            .setCurrency("GBP")
            .setRegistration(SaleTerms.Admission.OPEN)
            .setSoftCloseMs(softClose);
    terms.addIncrementsBuilder().setStep(100);
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot(LOT.id()).setTitle("Vase").setOpening(100).setEndsAt(end);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutSale(terms),
        _ -> clients.staff(LOT.sale(), lot, _ -> cluster.gateways.forEach(g -> g.watch(LOT))));
    world.run(2000);
  }

  /** Bids above all earlier bids through one gateway, and again a second after each failure. */
  private List<Result> bidAt(long fromEnd, int gateway) {
    List<Result> answers = new ArrayList<>();
    amount += 100;
    ByteString bid = command(LOT.id(), amount).toByteString();
    at(fromEnd, () -> send(bid, gateway, answers));
    return answers;
  }

  private Command command(String lot, long amount) {
    String key = clients.newKey();
    var bid = Command.newBuilder().setActor(Messages.actor(key, Actor.Role.BIDDER));
    bid.setSale(LOT.sale()).setKey(key).getBidBuilder().setLot(lot).setAmount(amount);
    return bid.build();
  }

  private void send(ByteString bid, int gateway, List<Result> answers) {
    cluster
        .gateways
        .get(gateway)
        .<ByteString>request(
            (router, done) -> router.bid(LOT.sale(), bid, done),
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                answers.add(Messages.parse(Result.parser(), bytes));
              } else {
                world.after(1000, () -> send(bid, gateway, answers));
              }
            });
  }

  /** Links a lane to the owner that says, for each beat, whatever it is told to. */
  private void addLane(UnaryOperator<Watermark.Builder> report) {
    new SimProcess(world, cluster.network, "odd", Link.Role.GATEWAY, () -> 0)
        .dial(
            owner().name,
            new Link.Listener() {
              @Override
              public void opened(Link link) {}

              @Override
              public void received(Link link, Message message) {
                long clock = message.getBeat().getClock();
                var mark = Watermark.newBuilder().setBeat(clock).setThrough(clock);
                message
                    .getBeat()
                    .getOwnedList()
                    .forEach(o -> mark.addShardsBuilder().setShard(o.getShard()));
                link.send(Message.newBuilder().setWatermark(report.apply(mark)).build());
              }

              @Override
              public void closed(Link link) {}
            });
  }

  private void freeze(List<SimProcess> processes, long from, long until) {
    at(from, () -> processes.forEach(SimProcess::pause));
    at(until, () -> processes.forEach(SimProcess::resume));
  }

  private void at(long fromEnd, Runnable action) {
    world.after(end + fromEnd - world.time(), action);
  }

  private LotEntry closed() {
    world.run(end + 60_000 - world.time());
    List<LotEntry> found = new ArrayList<>();
    clients.query(Messages.query(Query.Kind.LOT, LOT), result -> found.add(result.getLot()));
    world.run(1000);
    assertThat(found.getFirst().getView().getStatus()).matches(Messages::isClosed);
    return found.getFirst();
  }

  private static long closedAt(LotEntry lot) {
    return lot.getSettlement().getSettlement().getClosedAt();
  }

  private Machine owner() {
    return cluster.machines.stream()
        .filter(machine -> Cluster.replicasOn(machine).stream().anyMatch(r -> r.getOpenLots() > 0))
        .findFirst()
        .orElseThrow();
  }

  private static SimProcess process(Machine machine) {
    return Objects.requireNonNull(machine.running()).process();
  }
}
