package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.SalePlacement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Three machines, of which C is cut off while A and B go on, and an operator to hand. */
final class Evening {
  final World world;
  final Cluster cluster;
  final Machine a;
  final Machine b;
  final Machine c;

  private final Clients clients;
  private final Bidders bidders;
  private final Staff staff;
  private final Operator operator;
  private List<SimNetwork.Cut> cuts = List.of();

  /** The three hold the directory. With three nodes in all, they hold every shard. */
  Evening(int seed, int nodes) {
    world = new World(seed, null);
    var evidence = new Evidence(world, true);
    Scenario scenario = Scenario.calm(3, nodes);
    cluster = new Cluster(world, scenario, evidence);
    clients = new Clients(world, cluster.gateways);
    bidders = new Bidders(world, clients, evidence, true);
    staff = new Staff(world, clients, evidence);
    operator = new Operator(cluster.network, scenario.ledgers());
    Recovery.watch(cluster, operator, staff);
    world.run(10_000);
    staff.openSale(false, 100_000_000);
    await(() -> !staff.lots().isEmpty() && cluster.isWhole());
    List<String> members = survey().newest.getShards(0).getVotersList();
    var three = cluster.machines.stream().filter(m -> members.contains(m.name)).toList();
    a = three.get(seed % 3);
    b = three.get((seed + 1) % 3);
    c = three.get((seed + 2) % 3);
    isolate(c);
  }

  private Lot lot() {
    return staff.lots().getFirst();
  }

  /** Takes bids on the first lot, under several owners. */
  Evening withBids() {
    for (Machine machine : List.of(a, b, a, b)) {
      machine.stop(true);
      machine.start();
      world.run(2000);
      for (int i = 0; i < 5; i++) {
        bidders.bid(lot());
        world.run(50);
      }
    }
    world.run(3000);
    assertThat(bidders.bids()).anyMatch(bid -> bid.answer != null && bid.answer.hasReceipt());
    return this;
  }

  void isolate(Machine machine) {
    reconnect();
    cuts = Disaster.isolate(cluster, machine);
  }

  void reconnect() {
    cuts.forEach(cluster.network::mend);
    cuts = List.of();
  }

  void reboot(Machine machine) {
    machine.stop(false);
    machine.start();
  }

  void empty(Machine machine) {
    machine.stop(false);
    machine.stopFounding();
    machine.disk.wipe();
    machine.start();
  }

  void vouch(Machine... lost) {
    operator.vouch(names(lost), () -> true);
  }

  String obstacle(Machine... lost) {
    Operator.Survey survey = survey();
    return operator.plan(names(lost), survey).obstacle(survey.statuses);
  }

  Operator.Survey survey() {
    return answer(operator::survey);
  }

  void bid() {
    bidders.bid(lot());
  }

  EventPage history() {
    Result result = answer(done -> clients.query(Messages.query(Query.Kind.HISTORY, lot()), done));
    return result.getHistory();
  }

  long version() {
    Result result = answer(done -> clients.query(Messages.query(Query.Kind.LOT, lot()), done));
    return result.getLot().getView().getVersion();
  }

  /** Adds a lot that is about to end, and waits until the receiver has booked it. */
  Settlement settleOne() {
    var lot = new Lot(lot().sale(), clients.newKey());
    add(lot);
    await(() -> cluster.receiver.bookingFor(lot) != null);
    return Objects.requireNonNull(cluster.receiver.bookingFor(lot));
  }

  /** Adds a lot that is about to end. */
  void add(Lot lot) {
    var put = PutLots.newBuilder();
    put.addLotsBuilder()
        .setLot(lot.id())
        .setTitle("Vase")
        .setOpening(Staff.INCREMENT)
        .setEndsAt(world.time() + 3000);
    clients.list(lot.sale(), Command.newBuilder().setPutLots(put), _ -> {});
  }

  void openSale(String sale) {
    var terms = SaleTerms.newBuilder().setTitle(sale).setCurrency("GBP");
    Result result =
        answer(done -> clients.staff(sale, Command.newBuilder().setPutSale(terms), done));
    assertThat(result.getCreated()).isTrue();
  }

  List<String> listedSales() {
    var list = Ask.newBuilder().setListSales(ListSales.newBuilder().setHouse(Messages.HOUSE));
    Answer answer = answer(done -> operator.ask(c.name, list, done));
    return answer.getSales().getSalesList().stream().map(SalePlacement::getSale).toList();
  }

  /** {@link Bidders} fails the test if any bid now gets another answer. */
  void assertNothingIsLost() {
    bidders.repeatAll();
    await(clients::isIdle);
    settleOne();
  }

  void assertWhole() {
    await(cluster::isWhole);
    cluster.requireEqualReplicas();
  }

  private void await(BooleanSupplier goal) {
    assertThat(world.poll(goal, 30_000)).isTrue();
  }

  private <T> T answer(Consumer<Consumer<T>> request) {
    List<T> answers = new ArrayList<>();
    request.accept(answers::add);
    await(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static List<String> names(Machine... machines) {
    return Arrays.stream(machines).map(machine -> machine.name).toList();
  }
}
