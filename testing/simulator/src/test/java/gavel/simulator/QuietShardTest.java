package gavel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shards that have long had only coalesced heartbeats and idle entries. All times are simulated.
 */
class QuietShardTest {
  private static CalmSale quiet(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    sale.bidding = false;
    sale.world.run(sale.world.between(10_000, 11_000));
    return sale;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void onlyAnEntryIsFollowedByHeartbeats(int replicas) {
    CalmSale sale = quiet(0, replicas);
    List<Long> tokens = sale.tokens();
    List<Message> messages = new ArrayList<>();
    sale.cluster.network.tap = (_, _, message) -> messages.add(message);

    sale.world.run(10_000);

    var raft = messages.stream().map(message -> message.getReplication().getRaft()).toList();
    long appends = raft.stream().filter(message -> message.hasAppend()).count();
    assertThat(appends).isPositive();
    assertThat(raft.stream().filter(message -> message.hasHeartbeat()).count())
        .isLessThanOrEqualTo(3 * appends);
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @CsvSource({"0, 3, true", "1, 3, false", "2, 5, true", "3, 5, false"})
  void theFirstBidAfterTheOwnerIsLostWaitsForOneElection(int seed, int replicas, boolean frozen) {
    CalmSale sale = quiet(seed, replicas);
    if (frozen) {
      requireNonNull(sale.owner().running()).process().pause();
    } else {
      sale.owner().stop(true);
    }

    sale.bidders.bid(sale.staff.lots().getFirst());
    sale.world.run(frozen ? 450 : 150);

    assertThat(sale.bidders.bids()).allMatch(bid -> bid.answer != null);
  }
}
