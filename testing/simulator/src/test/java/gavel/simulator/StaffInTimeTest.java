package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7, for staff's commands. Lot 1 has a bid that buys it, and lot 2 may have a strike. */
class StaffInTimeTest extends ClosingLot {
  enum Act {
    PAUSE(LotStatus.OPEN),
    WITHDRAW(LotStatus.WITHDRAWN),
    SAVE(LotStatus.OPEN),
    REOFFER(LotStatus.VOID),
    LOWER_RESERVE(LotStatus.SOLD),
    LOWER_MAXIMUM(LotStatus.SOLD);

    final LotStatus leaves;

    Act(LotStatus leaves) {
      this.leaves = leaves;
    }
  }

  enum Fault {
    NONE,
    DEAD_OWNER,
    STRIKE,
    STRIKE_AND_FAILOVER,
    STRIKE_AND_LATE_BIDS,
    STRIKE_AND_CLERKS_LATE_BIDS,
    LONG_STRIKE,
    LONG_STRIKE_AND_FAILOVER,
    EARLIER_END_AND_FAILOVER,
    STALLED_LINK,
    SLOW_LINK,
    IMPORT
  }

  private static final int SHORT_STRIKE = 500;
  private static final int LONG_STRIKE = 2500;

  /** The lot's version, which staff's pages send with a correction. */
  private long seen;

  StaffInTimeTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void stock() {
    open(0);
    world.allow(50);
    put(lot("2", end + 600_000));
    var client = Command.newBuilder();
    client.getPutBidderBuilder().setBidder("ada");
    put(client);
    var maximum = command("1", 900).toBuilder();
    maximum.getBidBuilder().setKind(BidKind.MAX);
    send(maximum.build().toByteString(), 0, new ArrayList<>());
    world.run(100);
    seen = view("1").getVersion();
  }

  static Stream<Arguments> cases() {
    return Stream.of(Fault.values())
        .flatMap(fault -> Stream.of(Act.values()).map(act -> Arguments.of(fault, act)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aTimelyCommandCounts(Fault fault, Act act) {
    cause(fault);
    List<Result> answers = act(-400, act);

    assertThat(lotAt(15_000).getView().getStatus()).isEqualTo(act.leaves);
    assertThat(answers).singleElement().matches(answer -> !answer.hasRefusal());
  }

  @ParameterizedTest
  @EnumSource
  void aLateOneGainsNothingFromAWaitForAnotherGateway(Act act) {
    freezeTheOtherGateway(-300, 600);
    List<Result> answers = act(150, act);

    LotView lot = closed().getView();
    assertThat(lot.getStatus()).isEqualTo(LotStatus.SOLD);
    assertThat(lot.getEndsAt()).isEqualTo(end);
    assertThat(answers.getFirst().hasRefusal()).isEqualTo(act != Act.PAUSE);
  }

  @Test
  void aReofferDoesNotWaitForItsGroupsEndIfItCameBeforeThat() {
    for (String id : List.of("3", "4")) {
      var linked = lot(id, end);
      linked.getPutLotBuilder().setClosingGroup("pair");
      put(linked);
    }
    cause(Fault.STALLED_LINK);
    var reoffer = Command.newBuilder();
    reoffer.getReofferBuilder().setLot("3");
    evidence.countVoids(new Lot(LOT.sale(), "3"), 1);
    sendAt(-400, reoffer);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(view("4").getEndsAt()).isEqualTo(view("3-R").getEndsAt());
  }

  @Test
  void aStrikeThatIsUnderWayHoldsUpNoClose() {
    List<Result> struck = strike(LONG_STRIKE);

    world.run(end + 500 - world.time());
    assertThat(evidence.firstSeenClosed(LOT)).isLessThan(world.time());
    assertThat(struck).isEmpty();
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(struck.getFirst().getLot().getCarried().getBids()).isEqualTo(LONG_STRIKE);
  }

  /** No watermark speaks for it then, so the sale's own note of what waits must. */
  @Test
  void aCommandBehindAStrikeCountsThoughItsGatewayDies() {
    strike(3 * LONG_STRIKE);
    act(-400, Act.WITHDRAW);
    Gateway gateway = cluster.gateways.getFirst();
    at(-300, () -> gateway.process.kill(true));

    world.run(end + 15_000 - world.time());
    assertThat(evidence.newestView(LOT))
        .extracting(LotView::getStatus)
        .isEqualTo(LotStatus.WITHDRAWN);
  }

  /** The failover gives time back, and a bid uses it first. */
  @ParameterizedTest
  @ValueSource(longs = {300, 2000})
  void aWithdrawalThatABidOvertakesLeavesTimeToRepeatIt(long bid) {
    cause(Fault.LONG_STRIKE_AND_FAILOVER);
    List<Result> answers = act(-400, Act.WITHDRAW);
    at(700, () -> send(command("1", bid).toByteString(), 1, new ArrayList<>()));

    assertThat(lotAt(15_000).getView().getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("stale_version");

    seen = answers.getFirst().getRefusal().getVersion();
    List<Result> again = act(20_000, Act.WITHDRAW);
    world.run(end + 21_000 - world.time());
    assertThat(again.getFirst().getLot().getView().getStatus()).isEqualTo(LotStatus.WITHDRAWN);
  }

  private void cause(Fault fault) {
    switch (fault) {
      case NONE -> {}
      case DEAD_OWNER -> at(-420, () -> owner().stop(true));
      case STRIKE, STRIKE_AND_FAILOVER -> strike(SHORT_STRIKE);
      case LONG_STRIKE, LONG_STRIKE_AND_FAILOVER -> strike(LONG_STRIKE);
      case STRIKE_AND_LATE_BIDS, STRIKE_AND_CLERKS_LATE_BIDS -> {
        strike(SHORT_STRIKE);
        bidLate(fault == Fault.STRIKE_AND_CLERKS_LATE_BIDS);
      }
      case EARLIER_END_AND_FAILOVER -> {
        put(lot("0", end - 500));
        freezeTheOtherGateway(-700, 400);
      }
      case IMPORT -> importBidders();
      case STALLED_LINK -> stall(-450, 50);
      case SLOW_LINK -> {
        relyOn(0);
        at(
            -9000,
            () -> SickGateway.lag(cluster.network, cluster.gateways.getFirst().process.name, 450));
      }
    }
    if (fault.name().endsWith("FAILOVER")) {
      at(150, () -> owner().stop(true));
    }
  }

  /** Its rows are put in place from just before the command until after the end. */
  private void importBidders() {
    var list = Command.newBuilder();
    for (int i = 0; i < 1200; i++) {
      list.getPutBiddersBuilder().addBiddersBuilder().setBidder("b" + i);
    }
    List<ByteString> steps = ImportSteps.of(clients.fromStaff(LOT.sale(), list), 2);
    at(-9000, () -> sendInTurn(steps.subList(0, steps.size() - 1)));
    at(-410, () -> sendInTurn(List.of(steps.getLast())));
  }

  private void stall(long from, long until) {
    List<String> ledgers = cluster.machines.stream().map(machine -> machine.name).toList();
    cut(List.of(cluster.gateways.getFirst()), ledgers, from, until);
  }

  private void freezeTheOtherGateway(long from, long until) {
    SimProcess other = cluster.gateways.get(1).process;
    at(from, other::pause);
    at(until, other::resume);
  }

  /** Begins 0.6 s before the end, and carries one bid in each entry. */
  private List<Result> strike(int bids) {
    for (int i = 1; i <= bids; i++) {
      send(command("2", 100L * i).toByteString(), 0, new ArrayList<>());
      world.run(1);
    }
    var strike = Command.newBuilder();
    strike.getReofferBuilder().setLot("2").setCarryBids(true).setBidsAStep(1);
    return sendAt(-600, strike);
  }

  /** They are under the ask, so that only being told of the end can matter. */
  private void bidLate(boolean byAClerk) {
    Gateway other = cluster.gateways.get(1);
    for (int time = 200; time < 1500; time++) {
      var forClient = Command.newBuilder();
      forClient.getClientBidBuilder().setLot("1").setBidder("ada").setAmount(100);
      Command bid = byAClerk ? clients.fromStaff(LOT.sale(), forClient) : command("1", 100);
      at(time, () -> other.tell(router -> router.bid(LOT.sale(), bid.toByteString(), _ -> {})));
    }
  }

  private List<Result> act(long fromEnd, Act act) {
    var command = Command.newBuilder();
    switch (act) {
      case PAUSE -> command.getPauseBuilder();
      case WITHDRAW -> command.getWithdrawBuilder().setLot("1").setVersion(seen);
      case SAVE -> command.mergeFrom(lot("1", end + 300_000).build());
      case REOFFER -> command.getReofferBuilder().setLot("1").setVersion(seen);
      case LOWER_RESERVE -> command.getLowerReserveBuilder().setLot("1");
      case LOWER_MAXIMUM ->
          command.getLowerMaximumBuilder().setLot("1").setAmount(500).setVersion(seen);
    }
    evidence.countVoids(LOT, act == Act.WITHDRAW || act == Act.REOFFER ? 1 : 0);
    return sendAt(fromEnd, command);
  }

  private List<Result> sendAt(long fromEnd, Command.Builder body) {
    Command command = clients.fromStaff(LOT.sale(), body);
    List<Result> answers = new ArrayList<>();
    at(fromEnd, () -> sendUntilAnswered(command, answers));
    return answers;
  }

  private void sendUntilAnswered(Command command, List<Result> answers) {
    cluster
        .gateways
        .getFirst()
        .request(
            Clients.send(command),
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)
                  && Clients.isAnswer(bytes)) {
                answers.add(Messages.parse(Result.parser(), bytes));
              } else {
                long wait = outcome instanceof Outcome.Done ? 50 : 1000;
                world.after(wait, () -> sendUntilAnswered(command, answers));
              }
            });
  }

  private static Command.Builder lot(String id, long endsAt) {
    var command = Command.newBuilder();
    command.getPutLotBuilder().setLot(id).setTitle("Vase").setOpening(100).setEndsAt(endsAt);
    return command;
  }

  private void put(Command.Builder command) {
    clients.staff(LOT.sale(), command, Staff::requireAccepted);
    world.run(100);
  }

  private LotView view(String id) {
    List<Result> found = new ArrayList<>();
    clients.query(Messages.query(Query.Kind.LOT, new Lot(LOT.sale(), id)), found::add);
    world.run(1000);
    return found.getFirst().getLot().getView();
  }
}
