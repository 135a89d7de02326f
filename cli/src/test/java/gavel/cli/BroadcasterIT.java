package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.client.LotState;
import gavel.client.LotStream;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A broadcaster with TLS, beside a cluster whose gateway takes the bids. */
class BroadcasterIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path temp;
  private ClusterFolder folder;
  private ClusterFile cluster;
  private Process broadcaster;
  private String url;
  private Path authority;

  @BeforeEach
  void up() throws Exception {
    folder = Run.smallCluster(temp.resolve("cluster"), "--ledgers=1");
    cluster = folder.read();
    String listen = "127.0.0.1:" + (cluster.port() + 1);
    url = "https://" + listen;
    String secrets = "--secrets=" + folder.secretsFile();
    broadcaster =
        Run.command(
                Run.GAVEL,
                "broadcaster",
                "--listen=" + listen,
                "--ledger=" + cluster.node("ledger-1").address(),
                "--tls-name=localhost",
                "--no-balancer",
                secrets)
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve("broadcaster.log").toFile())
            .start();
    authority = Files.writeString(temp.resolve("ca.pem"), gavel("ca", secrets).succeeded());
  }

  @AfterEach
  void down() throws Exception {
    broadcaster.destroyForcibly().waitFor();
    Run.discardCluster(temp.resolve("cluster"));
  }

  @Test
  void showsPricesAndNoticesAcrossTheOwnersDeathAndStopsOnSigterm() throws Exception {
    var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    staff.sendJson(
        "PUT", "/v1/sales/s", Map.of("title", "S", "currency", "GBP", "registration", "open"));
    staff.sendJson(
        "PUT",
        "/v1/sales/s/lots/1",
        Map.of("title", "Vase", "opening", 10_000, "ends_at", "2099-01-01T00:00:00Z"));
    ApiClient anyone = new ApiClient(url, "").trusting(authority);
    assertThat(Poll.until(PATIENCE, () -> anyone.get("/readyz").ok())).isTrue();

    Set<String> seen = ConcurrentHashMap.newKeySet();
    var trust = HttpOptions.jdk(SslContextBuilder.forClient().trustManager(authority.toFile()));
    String ann = tokenOf("ann", staff);
    try (var bids = new GavelClient(List.of(URI.create(cluster.gateways().getFirst())), PATIENCE);
        var pages =
            new GavelClient(
                List.of(URI.create(url)), PATIENCE, HttpClient.newBuilder().sslContext(trust));
        LotStream stream = pages.stream(ann, noting(seen))) {
      stream.watch("s", "1");
      bids.bid(ann, new Bid("s", "1", "k", 10_000, Bid.Kind.EXACT));
      assertThat(Poll.until(PATIENCE, () -> seen.contains("10000"))).as("%s", seen).isTrue();

      long owner = Objects.requireNonNull(cluster.node("ledger-1").pid());
      ProcessHandle.of(owner).orElseThrow().destroyForcibly();
      assertThat(Poll.until(PATIENCE, () -> anyone.get("/readyz").status() == 503)).isTrue();
      gavel("start", "ledger-1", "--dir", temp.resolve("cluster")).succeeded();
      bids.bid(tokenOf("bob", staff), new Bid("s", "1", "k", 20_000, Bid.Kind.EXACT));
      assertThat(Poll.until(PATIENCE, () -> seen.containsAll(Set.of("20000", "outbid"))))
          .as("%s", seen)
          .isTrue();

      broadcaster.destroy();
      assertThat(broadcaster.waitFor(PATIENCE)).isTrue();
      assertThat(Files.readString(temp.resolve("broadcaster.log")))
          .contains("stopped")
          .doesNotContain("ERROR");
    }
  }

  private static String tokenOf(String bidder, PatientApi staff) throws Exception {
    var issued = staff.sendJson("POST", "/v1/tokens", Map.of("bidder", bidder));
    return issued.body().get("token").asString();
  }

  /** Notes each price, and the type of each notice. */
  private static LotStream.Listener noting(Set<String> seen) {
    return new LotStream.Listener() {
      @Override
      public void lot(LotState state) {
        seen.add(String.valueOf(state.price()));
      }

      @Override
      public void notice(JsonNode message) {
        seen.add(message.path("type").asString());
      }
    };
  }
}
