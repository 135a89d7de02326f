package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lane whose packets queue, as in a storm, costs closes one round trip and no more. */
class QueuedLaneTest extends ClosingLot {
  private static final int LOTS = 60;
  private static final int TO_ASK_AND_COMMIT_MILLIS = 65;

  QueuedLaneTest() {
    super(Scenario.calm(3));
  }

  @ParameterizedTest
  @CsvSource({"70, 47, false", "70, 47, true", "70, 530, true", "140, 47, true"})
  void aCloseWaitsForOneRoundTrip(int roundTrip, long apart, boolean hasBids) {
    world.run(5000);
    end = world.time() + 15_000;
    List<Long> ends = new ArrayList<>(List.of(end + 3_600_000));
    LongStream.range(0, LOTS).forEach(n -> ends.add(end + n * apart));
    PlainSale.open(clients, LOT.sale(), ends);
    world.run(2000);
    List<Lot> lots =
        IntStream.range(0, LOTS).mapToObj(n -> new Lot(LOT.sale(), "" + (n + 2))).toList();
    lots.forEach(cluster.gateways.getFirst()::watch);
    var queues = new SimNetwork.Impairment(() -> roundTrip / 2, () -> roundTrip / 2);
    at(-1000, () -> cluster.network.impair(cluster.gateways.get(1).process.name, queues));
    for (long at = -500; hasBids && at < LOTS * apart; at += 13) {
      bidAt(at, 1);
    }
    world.run(end + LOTS * apart + 2000 - world.time());

    assertThat(IntStream.range(0, LOTS))
        .map(n -> evidence.firstSeenClosed(lots.get(n)) - ends.get(n + 1))
        .allMatch(late -> late <= roundTrip - Deadlines.SLACK + TO_ASK_AND_COMMIT_MILLIS);
  }
}
