package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Settlement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HouseBookingsTest {
  private static Settlement.Builder booking(long sequence) {
    return Settlement.newBuilder().setSequence(sequence);
  }

  @Test
  void eachBookingSaysWhichReceiverHadItUnlessOneSystemIsBoth() {
    var clusters = List.of(booking(2).build(), booking(3).build());
    var houses = new HashMap<>(Map.of(booking(1).build(), 7L, booking(3).build(), 7L));
    assertThat(HouseBookings.withReceivers(clusters, houses))
        .containsExactly(
            booking(1).setBookedByHouse(true).setAddressGivenAt(7).build(),
            booking(2).setBookedByHouse(false).build(),
            booking(3).build());
  }
}
