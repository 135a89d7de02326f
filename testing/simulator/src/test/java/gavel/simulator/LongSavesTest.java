package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongSavesTest {
  private static final int SAVES = 30;

  /** However slow a ledger is, a bid then waits only for what it does with these few. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void fewOfAFloodThroughEveryGatewayAreAheadOfABidAndNoneIsTurnedAway(int seed) {
    var sale = new CalmSale(seed, 3, false);
    sale.world.run(1000);
    sale.bidding = false;
    sale.world.run(1000);
    Lot lot = sale.staff.lots().getFirst();
    List<Outcome<ByteString>> saved = new ArrayList<>();
    for (int i = 0; i < SAVES; i++) {
      var save = Command.newBuilder().setActor(Messages.STAFF).setSale(lot.sale());
      save.getPutLotBuilder().setLot("l" + i).setTitle("T").setDescription("語".repeat(70_000));
      sale.clients.attempt(save.build(), saved::add);
    }
    while (saved.isEmpty()) {
      sale.world.run(1);
    }

    int before = saved.size();
    List<Integer> ahead = new ArrayList<>();
    Command bid = sale.bidders.bids().getFirst().command.toBuilder().setKey("late").build();
    sale.clients.attempt(bid, _ -> ahead.add(saved.size() - before));
    sale.world.run(3000);

    assertThat(ahead).singleElement().satisfies(it -> assertThat(it).isLessThanOrEqualTo(4));
    assertThat(saved).hasSize(SAVES).allMatch(Outcome.Done.class::isInstance);
  }
}
