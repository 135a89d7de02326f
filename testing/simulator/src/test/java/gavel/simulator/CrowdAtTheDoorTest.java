package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.routing.Intake;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One of two gateways takes 0.7 s to accept each connection, for as long as the test lasts. */
class CrowdAtTheDoorTest extends ClosingLot {
  private record Socket(long openedAt, long acceptedAt, long quietFor)
      implements Intake.Connection {}

  private final Gateway crowded = cluster.gateways.getFirst();
  private final long acceptedEarlier;

  CrowdAtTheDoorTest() {
    super(Scenario.calm(3));
    open(0);
    acceptedEarlier = crowded.process.millis();
    at(
        -5000,
        () ->
            crowded.tell(
                router ->
                    router
                        .intake()
                        .acceptsWith(
                            marker -> crowded.process.schedule(700 * World.MILLI, marker))));
  }

  @Test
  void theCrowdAloneDelaysTheCloseAndMovesNoEnd() {
    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end).isBetween(600L, 5000L);
  }

  @Test
  void aBidThatMayHaveWaitedInTheCrowdCounts() {
    List<Result> answers = bidAt(500, 0);
    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void lateBidsOnAnOlderConnectionMoveNoEnd() {
    keepBidding(() -> new Socket(acceptedEarlier, acceptedEarlier, 0));
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
  }

  @Test
  void lateBidsOnConnectionsThatAreKnownToBeLateMoveNoEnd() {
    keepBidding(() -> new Socket(crowded.process.millis(), Long.MAX_VALUE, 0));
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
  }

  @Test
  void lateBidsOnNewConnectionsMoveTheEndOnlyUntilTheLeaseIsLost() {
    keepBidding(() -> new Socket(Long.MIN_VALUE, Long.MAX_VALUE, 0));
    assertThat(closed().getView().getEndsAt() - end).isBetween(10_000L, 25_000L);
  }

  /** An open bug. Any connection in the crowd may hold a bid, so the close waits for them all. */
  @Test
  @Tag("known-limit")
  void aCrowdAtTheOnlyGatewayStillMakesTheCloseLate() {
    relyOn(0);
    assertThat(closed().getSettlement().getSettlement().getClosedAt() - end).isGreaterThan(600);
  }

  /** An open bug. Each of these bids looks like that of the next test. */
  @Test
  @Tag("known-limit")
  void aBidderWhoConnectsEarlyAndSendsLateStillKeepsTheOnlyGatewaysLotOpen() {
    relyOn(0);
    keepBidding(this::justAccepted);
    assertThat(lotAt(50_000).getView().getStatus()).isEqualTo(LotStatus.OPEN);
  }

  /** It was sent as its connection opened, and a later byte set the kernel's only time for it. */
  @Test
  void aTimelyBidThatMoreInputFollowedInTheCrowdCounts() {
    relyOn(0);
    sendAt(300, 100, this::justAccepted);
    assertThat(closed().getView().getStatus()).isEqualTo(LotStatus.SOLD);
  }

  private Socket justAccepted() {
    return new Socket(crowded.process.millis() - 700, Long.MAX_VALUE, 0);
  }

  /** The bids are too low to count. */
  private void keepBidding(Supplier<Socket> socket) {
    for (long time = 100; time < 60_000; time += 200) {
      sendAt(time, 1, socket);
    }
  }

  private void sendAt(long time, long offered, Supplier<Socket> socket) {
    ByteString bid = command(LOT.id(), offered).toByteString();
    at(
        time,
        () ->
            crowded.tell(
                router -> {
                  var outer = router.intake().swapConnection(socket.get());
                  Clients.bid(router, bid, _ -> {});
                  router.intake().swapConnection(outer);
                }));
  }
}
