package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ledger.settlement.HandOver;
import gavel.protocol.directory.SalePlacement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShortfallTest {
  @Test
  void theWordForTheClustersBooksDoesNotExcuseAHousesShortOnes() {
    var marks = List.of(new HandOver("north", 1, 1).mark());
    var books = new ExportedBooks(List.of(), marks, List.of(), List.of(), 0, true, 1, 0);
    var sales = List.of(SalePlacement.newBuilder().setSale("n").setHouse("north").build());
    var shortfall = new Shortfall();
    shortfall.accepted = true;

    assertThatThrownBy(() -> shortfall.check(books, Map.of("n", 1L, "s", 1L), sales))
        .hasMessageContaining("0 lots of sale n");
    shortfall.acceptedHouses.add("north");
    shortfall.check(books, Map.of("n", 1L, "s", 1L), sales);
  }
}
