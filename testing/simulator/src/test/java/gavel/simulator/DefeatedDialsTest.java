package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The gateways' links to an owner are dropped, and it pauses just as each new dial arrives. */
class DefeatedDialsTest {
  /** A lane first dials 0.8 s after the last that it heard, and then every 0.6 s. */
  static IntStream firstPauses() {
    return IntStream.iterate(600, at -> at <= 900, at -> at + 50);
  }

  @ParameterizedTest
  @MethodSource("firstPauses")
  void noBidderSeesAnError(int firstPause) {
    var sale = new CalmSale(0, 3, false);
    SimProcess owner = Objects.requireNonNull(sale.owner().running()).process();
    List<Long> tokens = sale.tokens();
    owner.links.stream().filter(l -> l.peerRole() == Link.Role.GATEWAY).forEach(SimLink::sever);
    for (int at : List.of(firstPause, firstPause + 600)) {
      sale.world.after(at, owner::pause);
      sale.world.after(at + 240, owner::resume);
    }

    sale.world.run(3000);
    sale.bidding = false;
    sale.world.run(3000);

    assertThat(sale.bidders.bids()).hasSizeGreaterThan(150).allMatch(bid -> bid.answer != null);
    assertThat(sale.tokens()).as("the pauses are too short for an election").isEqualTo(tokens);
  }
}
