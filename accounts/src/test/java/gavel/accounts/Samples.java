package gavel.accounts;

import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

final class Samples {
  static final String SECRET = "whsec_" + "QUJD".repeat(11);
  static final String OTHER_SECRET = "whsec_" + "WFla".repeat(11);
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private Samples() {}

  /** Lot {@code number}, sold to Ann for 100.00 with 24% premium and 20% tax on that. */
  static Settlement.Builder sold(int number) {
    return Settlement.newBuilder()
        .setId("st_" + number)
        .setSequence(number)
        .setHouse("north")
        .setSale("spring")
        .setLot(Integer.toString(number))
        .setOutcome(LotStatus.SOLD)
        .setCurrency("GBP")
        .setBuyer("ann")
        .setPaddle(7)
        .setHammer(10_000)
        .setPremium(2_400)
        .setTax(480)
        .setTotal(12_880)
        .setClosedAt(1_900_000_000_000L);
  }

  static URI url(InetSocketAddress server, String path) {
    return URI.create("http://127.0.0.1:" + server.getPort() + path);
  }

  /** A sink that waits for longer than any test may last. */
  static WebhookSink patientSink(URI url, String... secrets) {
    return new WebhookSink(url, List.of(secrets), List::of, () -> "", "l:1", Duration.ofMinutes(5));
  }

  static CompletableFuture<Outcome> deliver(
      SettlementSink sink, int shard, long token, Settlement.Builder settlement) {
    var outcome = new CompletableFuture<Outcome>();
    sink.deliver(
        shard,
        token,
        System.currentTimeMillis(),
        settlement.build().toByteString(),
        outcome::complete);
    return outcome;
  }
}
