package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.routing.Intake;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One sale's end waits for a bid. Another sale of the shard ends 0.3 s later, and does not. */
class SalesApartTest extends ClosingLot {
  private static final long LATER = 300;

  private final Gateway gateway = cluster.gateways.get(1);
  private Lot other = LOT;

  SalesApartTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void openALotInEach() {
    open(0);
    other = new Lot(anotherSaleInTheShard(), "1");
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot("1").setTitle("Jug").setOpening(100).setEndsAt(end + LATER);
    clients.staff(other.sale(), lot, _ -> cluster.gateways.getFirst().watch(other));
    world.run(100);
  }

  @Test
  void aBidThatWaitsInItsGatewayDelaysOnlyItsOwnSale() {
    List<Result> answers = holdABid(2000);

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertTheOtherClosedOnTime();
  }

  @Test
  void soDoesALateBidThatWaitsForThatEnd() {
    at(-200, () -> gateway.tell(router -> router.intake().hold(LOT.sale())));
    List<Result> late = bidAt(150, 0);

    closed();
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
    assertTheOtherClosedOnTime();
  }

  @Test
  void soDoBiddersAtAGatewayWithNoLease() {
    cluster.machines.forEach(it -> cluster.network.slow(gateway.process.name, it.name, 1000));
    at(-3000, () -> gateway.visit(LOT.sale()));
    retryAtGateway = 0;
    List<Result> answers = bidAt(-110, 1);
    at(0, () -> cluster.gateways.remove(gateway));

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertTheOtherClosedOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGapStillMovesTheEndThatWaits(boolean ownerDies) {
    cluster.gateways.add(cluster.newGateway("gateway-3"));
    at(-200, () -> gateway.tell(router -> router.intake().hold(LOT.sale())));
    at(
        LATER + 100,
        ownerDies
            ? () -> owner().stop(true)
            : () -> cluster.gateways.remove(1).process.kill(false));
    List<Result> retry = bidAt(2200, 0);

    closed();
    assertThat(retry).singleElement().matches(Result::hasReceipt);
    assertTheOtherClosedOnTime();
  }

  /** It is read 200 ms before the end, as a pipelined bid or one that awaits keys may be. */
  private List<Result> holdABid(long millis) {
    List<Result> answers = new ArrayList<>();
    amount += 100;
    ByteString bid = command(LOT.id(), amount).toByteString();
    Consumer<Outcome<ByteString>> done =
        outcome ->
            answers.add(
                Messages.parse(Result.parser(), ((Outcome.Done<ByteString>) outcome).value()));
    List<Intake.Hold> holds = new ArrayList<>();
    at(-200, () -> gateway.tell(router -> holds.add(router.intake().hold(LOT.sale()))));
    at(
        millis - 200,
        () ->
            gateway.tell(router -> holds.getFirst().resume(() -> Clients.bid(router, bid, done))));
    return answers;
  }

  private void assertTheOtherClosedOnTime() {
    assertThat(evidence.firstSeenClosed(other) - end - LATER).isBetween(0L, 50L);
  }
}
