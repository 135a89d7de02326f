package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.auction.Result;
import gavel.routing.Router;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time that gateway 1 tells its clients, while its links to the ledgers are slow. */
class CountdownTest extends ClosingLot {
  /** The shard's time is itself some milliseconds from the world's. */
  private static final long ERROR = 10;

  private final Gateway slow = cluster.gateways.get(1);

  CountdownTest() {
    super(Scenario.calm(3));
  }

  @ParameterizedTest
  @CsvSource({
    "220, 0, true", "160, 60, true", "110, 110, true", "0, 220, true",
    "220, 0, false", "160, 60, false", "110, 110, false", "0, 220, false",
  })
  void aBidWith150MsLeftCountsAndMovesNoEnd(long down, long up, boolean slowFromTheStart) {
    if (slowFromTheStart) {
      slowDown(slow, down, up);
    }
    open(0);
    slowDown(slow, down, up);
    world.run(end - 1000 - world.time());

    long ahead = ahead(slow, router -> router.countdownTime(LOT.sale()));
    List<Result> answers = bidAt(-150 - ahead, 1);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertThat(ahead).isBetween(-ERROR, (slowFromTheStart ? up : 0) + ERROR);
  }

  /** A bid that is dated by it must not seem to have been made after a change that followed it. */
  @ParameterizedTest
  @CsvSource({"220, 0", "0, 220"})
  void theTimeThatBidsAreDatedByIsNeverAhead(long down, long up) {
    slowDown(slow, down, up);
    open(0);

    assertThat(ahead(slow, router -> router.serverTime(LOT.sale()))).isLessThan(ERROR);
    assertThat(ahead(slow, Router::serverTime)).isLessThan(ERROR);
    assertThat(ahead(slow, Router::countdownTime)).isBetween(-ERROR, up + ERROR);
  }

  /** A page asks the time when it has its first state, which can take one round trip. */
  @ParameterizedTest
  @CsvSource({"0", "50", "100", "150"})
  void aNewLinkTellsTheTimeAfterOneRoundTrip(long phase) {
    open(0);
    world.run(phase);
    Gateway fresh = gateway("fresh", List.of(owner().name));
    slowDown(fresh, 220, 0);
    fresh.watch(LOT);
    boolean[] connected = {false};
    while (!connected[0]) {
      fresh.tell(router -> connected[0] |= router.isConnected());
      world.run(1);
    }
    world.run(220 + Deadlines.GATEWAY_HEARTBEAT / 4);

    assertThat(ahead(fresh, router -> router.countdownTime(LOT.sale()))).isBetween(-ERROR, ERROR);
  }

  private void slowDown(Gateway gateway, long down, long up) {
    for (Machine ledger : cluster.machines) {
      cluster.network.slow(ledger.name, gateway.process.name, down);
      cluster.network.slow(gateway.process.name, ledger.name, up);
    }
  }

  private long ahead(Gateway gateway, ToLongFunction<Router> clock) {
    LongStream.Builder lanes = LongStream.builder();
    gateway.tell(router -> lanes.add(clock.applyAsLong(router) - world.time()));
    world.run(10);
    return lanes.build().min().orElseThrow();
  }
}
