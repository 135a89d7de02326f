package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lot with two gateways and a broadcaster, whose bidders bid there only when invited. */
class InvitationTest extends ClosingLot {
  private final int caster;

  InvitationTest() {
    super(Scenario.calm(3));
    open(0);
    caster = cluster.addBroadcaster("broadcaster");
    broadcaster().watch(LOT);
    retryAtGateway = 0;
  }

  @Test
  void anInvitedBidCountsThoughTheLinkSlows() {
    attendAt(-6000, LOT.sale());
    at(-120, () -> slow(900));
    List<Result> answers = invitedBidAt(-110);
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void noBidIsInvitedUntilTheOwnerHasReadTheSalesName() {
    String other = anotherSaleInTheShard();
    attendAt(-6000, other);
    at(-400, () -> slow(900));
    attendAt(-400, LOT.sale());
    at(-110, () -> assertThat(broadcaster().invites(other)).isTrue());
    at(-110, () -> assertThat(broadcaster().invites(LOT.sale())).isFalse());
    assertClosesOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEndMovesIfTheBroadcasterIsLostWithAnInvitedBid(boolean isKilled) {
    attendAt(-6000, LOT.sale());
    at(-120, () -> slow(900));
    List<Result> answers = invitedBidAt(-110);
    SimProcess process = broadcaster().process;
    at(-100, isKilled ? () -> process.kill(false) : process::pause);
    // A page that hears nothing sends a copy through a gateway.
    List<Result> copy = bidAt(600, 0);
    assertThat(closed().getView().getEndsAt()).isGreaterThan(end);
    assertThat(copy).singleElement().matches(Result::hasReceipt);
    assertThat(answers).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextOwnerWaitsForItToo(boolean planned) {
    attendAt(-6000, LOT.sale());
    Machine first = owner();
    Machine.Running running = Objects.requireNonNull(first.running());
    at(
        -4000,
        planned
            ? () -> running.process().execute(() -> running.node().agent().handOver(() -> {}))
            : () -> first.stop(true));
    at(-120, () -> slow(900));
    List<Result> answers = invitedBidAt(-110);
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatInvitesBidsInAnotherSaleOfTheShardCostsThisOneNothing(boolean freezes) {
    String other = anotherSaleInTheShard();
    attendAt(-6000, other);
    at(-1300, () -> assertThat(broadcaster().invites(other)).isTrue());
    at(-1200, freezes ? broadcaster().process::pause : () -> slow(900));
    assertClosesOnTime();
  }

  /** Hundreds may carry a crowd in the shard, whose other sales close lots all the while. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsAskedForAnEarlyWatermarkOnlyInItsOwnSale(boolean isOwn) {
    attendAt(-6000, isOwn ? LOT.sale() : anotherSaleInTheShard());
    String owner = owner().name;
    List<Long> heartbeats = new ArrayList<>();
    SimNetwork.Tap count =
        (from, to, message) -> {
          if (message.hasHeartbeat() && from.equals(owner) && to.equals("broadcaster")) {
            heartbeats.add(world.time());
          }
        };
    at(-100, () -> cluster.network.tap = count);
    assertClosesOnTime();
    heartbeats.removeIf(time -> time >= end - 100 + Deadlines.GATEWAY_HEARTBEAT);
    assertThat(heartbeats.size() > 1).isEqualTo(isOwn);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"REFUSES", "LOSES_5_PERCENT"})
  void oneThatIsSickBeforeItsBiddersComeNeitherDelaysNorMovesTheEnd(Sickness sickness) {
    at(-9000, () -> at(4000, new SickGateway(cluster, caster, sickness)::cure));
    for (long time = -6000; time < 0; time += 250) {
      attendAt(time, LOT.sale());
    }
    assertClosesOnTime();
  }

  @Test
  void oneThatLosesItsLeaseWithdrawsAndThenDelaysNothing() {
    attendAt(-7500, LOT.sale());
    at(-6600, () -> assertThat(broadcaster().invites(LOT.sale())).isTrue());
    at(-6500, () -> new SickGateway(cluster, caster, Sickness.FREEZES_2000_MS));
    at(-3600, () -> assertThat(broadcaster().invites(LOT.sale())).isFalse());
    for (long time = -3000; time < 0; time += 250) {
      at(time, () -> assertThat(broadcaster().invites(LOT.sale())).isFalse());
    }
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
  }

  /** It has lost its lease but does not know, and the owner first hears it after the end. */
  @ParameterizedTest
  @ValueSource(ints = {-3800, -6000})
  void aBidCountsAtOneThatWakesJustBeforeTheEnd(int frozenAt) {
    attendAt(-7500, LOT.sale());
    at(frozenAt - 10, () -> assertThat(broadcaster().invites(LOT.sale())).isTrue());
    at(frozenAt, broadcaster().process::pause);
    at(-300, broadcaster().process::resume);
    cut(List.of(broadcaster()), List.of(owner().name), -400, 100);
    List<Result> answers = bidAt(-200, caster);
    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void oneThatHasLongBeenSilentDelaysACloseOnlyAsAGatewayWould(boolean isKilled, boolean heldBids) {
    attendAt(-6000, LOT.sale());
    if (heldBids) {
      // Its last word names them.
      at(-4600, () -> slow(50));
      for (long time = -4400; time < -3800; time += 40) {
        invitedBidAt(time);
      }
    }
    SimProcess process = broadcaster().process;
    at(-3800, isKilled ? () -> process.kill(false) : process::pause);
    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end)
        .isLessThan(Deadlines.STRAGGLING + 50);
  }

  @Test
  void itInvitesAgainAfterASpellOfHealth() {
    attendAt(-7000, LOT.sale());
    at(-6000, broadcaster().process::pause);
    at(-4000, broadcaster().process::resume);
    at(-3500, () -> assertThat(broadcaster().invites(LOT.sale())).isFalse());
    world.run(end - 3000 - world.time());
    assertThat(world.poll(() -> broadcaster().invites(LOT.sale()), Deadlines.FORGIVEN)).isTrue();
    assertThat(world.time() - (end - 4000)).isGreaterThanOrEqualTo(Deadlines.FIT);
  }

  /** Otherwise the storm that follows an outage would dial the gateways. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInvitationIsBackAsSoonAsAnOutageOfTheLedgersIsOver(boolean restart) {
    attendAt(-7000, LOT.sale());
    for (Machine machine : cluster.machines) {
      SimProcess process = Objects.requireNonNull(machine.running()).process();
      at(-6000, restart ? () -> machine.stop(true) : process::pause);
      at(-3000, restart ? machine::start : process::resume);
    }
    // Until then it cannot be told from a failover, and afterwards not from a cut.
    for (long time = -6000; time <= -4750; time += 250) {
      at(time, () -> assertThat(broadcaster().invites(LOT.sale())).isTrue());
    }
    Runnable isBack = () -> assertThat(broadcaster().invites(LOT.sale())).isTrue();
    long echoed = 3 * Deadlines.GATEWAY_HEARTBEAT;
    at(-3000, () -> clients.insist(command(LOT.id(), 100), _ -> world.after(echoed, isBack)));
    // This is well short of a new spell of fitness.
    for (long time = -1500; time < 3000; time += 250) {
      at(time, () -> assertThat(broadcaster().invites(LOT.sale())).isTrue());
    }
    closed();
  }

  @Test
  void oneThatIsCutOffStopsInvitingBeforeALotCanCloseWithoutIt() {
    attendAt(-7000, LOT.sale());
    at(-6100, () -> assertThat(broadcaster().invites(LOT.sale())).isTrue());
    List<String> ledgers = cluster.machines.stream().map(machine -> machine.name).toList();
    cut(List.of(broadcaster()), ledgers, -6000, 5000);
    for (long time = -4250; time < 0; time += 250) {
      at(time, () -> assertThat(broadcaster().invites(LOT.sale())).isFalse());
    }
    closed();
  }

  @Test
  void oneThatAloneWasCutOffWithdrawsOnItsReturn() {
    attendAt(-7000, LOT.sale());
    List<String> ledgers = cluster.machines.stream().map(machine -> machine.name).toList();
    cut(List.of(broadcaster()), ledgers, -6000, -3000);
    at(-1000, () -> assertThat(broadcaster().invites(LOT.sale())).isFalse());
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
  }

  @Test
  void itIsNoWayInWhileEveryGatewayIsDown() {
    attendAt(-6000, LOT.sale());
    at(-4000, () -> cluster.gateways.subList(0, caster).forEach(it -> it.process.kill(true)));
    at(5000, () -> cluster.restartGateway(0, true));
    at(5000, () -> cluster.restartGateway(1, true));
    assertThat(closed().getView().getEndsAt()).isGreaterThan(end + 5000);
  }

  /** The question goes to a gateway. */
  @Override
  LotEntry lotAt(long fromEnd) {
    world.run(end + fromEnd - world.time());
    cluster.gateways.remove(caster);
    return super.lotAt(fromEnd);
  }

  private void assertClosesOnTime() {
    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end).isLessThan(50);
  }

  private List<Result> invitedBidAt(long fromEnd) {
    at(fromEnd, () -> assertThat(broadcaster().invites(LOT.sale())).isTrue());
    return bidAt(fromEnd, caster);
  }

  private void attendAt(long fromEnd, String sale) {
    at(fromEnd, () -> broadcaster().attend(new Lot(sale, "1")));
  }

  private void slow(long millis) {
    cluster.network.impair("broadcaster", new SimNetwork.Impairment(() -> millis, () -> 0));
  }

  private Gateway broadcaster() {
    return cluster.gateways.get(caster);
  }
}
