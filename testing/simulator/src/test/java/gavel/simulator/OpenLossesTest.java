package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a recovery cannot bring back. */
@Tag("known-limit")
class OpenLossesTest {
  @Test
  void aRestoreFromTheArchiveStillLosesTheLastMomentsReceipt() throws IOException {
    var sale = new ArchivedSale(1, 3);
    long archived = sale.bid();
    sale.awaitArchived();
    List<Result> last = new ArrayList<>();
    sale.bid(last::add);
    for (int millis = 0; millis < 1000 && last.isEmpty(); millis++) {
      sale.world.run(1);
    }
    assertThat(last).singleElement().matches(Result::hasReceipt);

    sale.loseEverythingAndRestore();

    assertThat(sale.view(ArchivedSale.LOT).getPrice()).isEqualTo(archived);
  }
}
