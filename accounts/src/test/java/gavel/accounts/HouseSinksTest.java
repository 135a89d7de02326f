package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import gavel.ports.HouseCalls.Delivery;
import gavel.ports.HouseCalls.Target;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls to a house's URL. Every name leads to this test's own server on loopback. */
class HouseSinksTest {
  private static final String SECRET = "whsec_" + "A".repeat(44);
  private static final String FORMER = "whsec_" + "B".repeat(44);

  private final List<Headers> calls = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> slowName = new CompletableFuture<>();
  private volatile int status = 204;
  private HttpServer server;

  @BeforeEach
  void serve() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          calls.add(call.getRequestHeaders());
          call.getResponseHeaders().add("Retry-After", "120");
          call.sendResponseHeaders(status, -1);
          call.close();
        });
    server.start();
  }

  @AfterEach
  void stop() {
    slowName.complete(null);
    server.stop(0);
  }

  @Test
  void anEventIsSignedWithBothSecrets() {
    try (HouseSinks sinks = sinks("loopback")) {
      assertThat(post(sinks, "north.example").join()).isEqualTo(Delivery.TAKEN);
    }
    Headers call = calls.getFirst();
    assertThat(call.getFirst("User-Agent")).isEqualTo("Gavel");
    for (String secret : List.of(SECRET, FORMER)) {
      assertThat(
              new Signatures(List.of(secret))
                  .fault(
                      "evt_1",
                      call.getFirst(Signatures.TIMESTAMP),
                      call.getFirst(Signatures.OF_BODY),
                      "{}"))
          .isNull();
    }
  }

  @Test
  void aNameThatLeadsOutsideTheAllowedNetworksIsNeverDialled() {
    try (HouseSinks sinks = sinks("public")) {
      assertThat(post(sinks, "north.example").join().failure()).contains("outside the networks");
      assertThat(settle(sinks)).isEqualTo(Outcome.FAILED);
    }
    assertThat(calls).isEmpty();
  }

  @Test
  void aNameThatHangsHoldsUpNoOtherHouse() {
    try (HouseSinks sinks = sinks("loopback")) {
      var stuck = post(sinks, "slow.example");
      assertThat(post(sinks, "north.example").join()).isEqualTo(Delivery.TAKEN);
      assertThat(stuck.getNow(null)).isNotEqualTo(Delivery.TAKEN);
    }
  }

  @Test
  void retryAfterIsHeeded() {
    status = 429;
    try (HouseSinks sinks = sinks("loopback")) {
      assertThat(post(sinks, "north.example").join()).isEqualTo(new Delivery("HTTP 429", 120_000));
      assertThat(settle(sinks)).isEqualTo(Outcome.FAILED);
      status = 204;
      assertThat(settle(sinks)).isEqualTo(Outcome.FAILED);
    }
    assertThat(calls).hasSize(2);
  }

  private HouseSinks sinks(String network) {
    return new HouseSinks(
        new HouseNetworks(List.of(network)),
        host -> {
          if (host.startsWith("slow")) {
            slowName.join();
          }
          return new InetAddress[] {InetAddress.getLoopbackAddress()};
        },
        List::of,
        () -> "",
        "",
        new HouseSinks.Rendering(_ -> "evt_1", _ -> "{}".getBytes(UTF_8)),
        WebhookSink.TIMEOUT);
  }

  private Target target(String host) {
    return new Target(
        "http://" + host + ":" + server.getAddress().getPort(), List.of(SECRET, FORMER));
  }

  private CompletableFuture<Delivery> post(HouseSinks sinks, String host) {
    var done = new CompletableFuture<Delivery>();
    sinks
        .webhook(host, "w", target(host))
        .post(FeedEvent.getDefaultInstance(), System.currentTimeMillis(), done::complete);
    return done;
  }

  private Outcome settle(HouseSinks sinks) {
    var done = new CompletableFuture<Outcome>();
    ByteString settlement = Settlement.newBuilder().setId("stl_1").build().toByteString();
    sinks.accounts("north", target("north.example")).deliver(1, 1, 0, settlement, done::complete);
    return done.join();
  }
}
