package gavel.accounts;

import static gavel.accounts.Samples.ANY_PORT;
import static gavel.accounts.Samples.SECRET;
import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.sold;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatestBookingsTest {
  @TempDir Path data;

  @Test
  void theReceiverNamesEachShardsLatestCloseToThoseWhoHaveItsSecret() throws Exception {
    try (var receiver = Receiver.start(ANY_PORT, null, data, List.of(SECRET), "", (it, _) -> it)) {
      URI url = Samples.url(receiver.address(), "/v1/settlements");
      Map<Integer, Instant> expected = new TreeMap<>();
      try (var sink =
          new WebhookSink(
              url, List.of(SECRET), List::of, () -> "live", "live:1", Duration.ofMinutes(5))) {
        for (int shard = 1; shard <= 130; shard++) {
          deliver(sink, shard, 1, sold(shard).setClosedAt(1000 + shard)).get();
          expected.put(shard, Instant.ofEpochMilli(1000 + shard));
        }
        deliver(sink, 1, 1, sold(200).setClosedAt(5)).get();
        deliver(sink, 1, 7, sold(201).setId("rcv_1_1").setClosedAt(9000)).get();
        deliver(sink, 1, 7, sold(202).setId("rcv_to_1_h1").setClosedAt(9000)).get();
      }

      assertThat(LatestBookings.ask(url, List.of(SECRET), List::of))
          .contains(new LatestBookings(expected, 7, 1));
      assertThat(Bookings.latest(data)).isEqualTo(expected);
      assertThatThrownBy(
              () -> LatestBookings.ask(url, List.of("whsec_" + "A".repeat(44)), List::of))
          .hasMessage("HTTP 401");
    }
  }
}
