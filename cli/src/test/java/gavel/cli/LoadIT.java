package gavel.cli;

import static gavel.cli.Run.gavel;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.client.Json;
import gavel.client.LotState;
import gavel.client.LotStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Real processes under {@code gavel load}. {@code -Dgavel.faults=a,b} picks other faults. */
@Tag("faults")
class LoadIT {
  @TempDir static Path dir;

  @BeforeAll
  static void up() throws Exception {
    gavel("up", "--dir", dir, "--port", FreePorts.range(), "--no-demo", "--detach").succeeded();
  }

  @AfterAll
  static void down() throws Exception {
    gavel("down", "--dir", dir).succeeded();
  }

  static List<String> faults() {
    return List.of(
        System.getProperty("gavel.faults", "kill-owner-settling,replica-old").split(","));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void everyPromiseHoldsThrough(String fault) throws Exception {
    JsonNode figures = figures(load("hot-lot", "--closing", 50, "--fault", fault));
    assertThat(figures.path("fault").asString()).isEqualTo(fault);
    assertThat(figures.path("lots").asInt()).isEqualTo(51);
  }

  @Test
  void partsThatShareOnlyFilesMakeOneRun() throws Exception {
    Instant start = Instant.now().plusSeconds(20).truncatedTo(ChronoUnit.SECONDS);
    Path out = dir.resolve("parts");
    List<Object> run =
        List.of("evening", "--sales", 3, "--approval", "--start-at", start, "--out", out);
    load(run, "--prepare").succeeded();
    FutureTask<Run> first = new FutureTask<>(() -> load(run, "--part", "1/2"));
    Thread.ofVirtual().start(first);
    load(run, "--part", "2/2").succeeded();
    first.get().succeeded();

    JsonNode figures = figures(load(run, "--merge"));
    assertThat(figures.path("clock_uncertainty_ms").isNumber()).isTrue();
    assertThat(out.resolve("timeline.csv")).content().startsWith("ms,bids,accepted");

    Files.delete(out.resolve("watchers-1.json.gz"));
    assertThat(load(run, "--merge").err()).contains("needs exactly one from each worker");
  }

  @Test
  void theClientFollowsALotWhileEachGatewayDiesInTurn() throws Exception {
    JsonNode cluster = cluster();
    String staff = cluster.path("staff_token").asString();
    List<URI> gateways =
        cluster.path("gateways").valueStream().map(url -> URI.create(url.asString())).toList();
    BlockingQueue<LotState> shown = new LinkedBlockingQueue<>();
    try (var client = new GavelClient(gateways, Duration.ofMinutes(1));
        LotStream stream = client.stream(null, shown::add)) {
      var sale = Map.of("title", "Clocks", "currency", "GBP", "registration", "open");
      var lot = Map.of("title", "A clock", "opening", 10_000, "ends_at", "2099-01-01T00:00:00Z");
      client.call(staff, "PUT", GavelClient.path("clocks"), sale);
      client.call(staff, "PUT", GavelClient.path("clocks", "27A"), lot);
      stream.watch("clocks", "27A");

      List<Long> versions = new ArrayList<>();
      for (int i = 1; i <= gateways.size(); i++) {
        String gateway = "gateway-" + i;
        kill(gateway);
        var bidder = Map.of("bidder", "b" + i);
        String token =
            client.call(staff, "POST", "/v1/tokens", bidder).json().path("token").asString();
        Bid bid = Bid.of("clocks", "27A", 10_000L * i, Bid.Kind.EXACT);
        assertThat(client.bid(token, bid).status()).isEqualTo(201);
        LotState state;
        do {
          state = shown.poll(1, MINUTES);
          assertThat(state).isNotNull();
          versions.add(state.version());
        } while (state.bids() < i);
        assertThat(state).isEqualTo(client.lot("clocks", "27A"));
        gavel("start", gateway, "--dir", dir).succeeded();
      }
      assertThat(versions).isSorted();
    }
  }

  private static JsonNode cluster() throws Exception {
    return Json.MAPPER.readTree(Files.readString(dir.resolve("cluster.json")));
  }

  private static void kill(String name) throws Exception {
    for (JsonNode node : cluster().path("nodes")) {
      if (node.path("name").asString().equals(name)) {
        ProcessHandle process = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().get();
      }
    }
  }

  private static Run load(Object... arguments) throws Exception {
    return load(List.of(), arguments);
  }

  private static Run load(List<Object> shared, Object... arguments) throws Exception {
    List<Object> all = new ArrayList<>(List.of("load", "--dir", dir, "--json"));
    all.addAll(List.of("--watchers", 120, "--bids", 900, "--seconds", 3));
    all.addAll(shared);
    all.addAll(List.of(arguments));
    return gavel(all.toArray());
  }

  /** The figures of a run that did its work and found nothing wrong. */
  private static JsonNode figures(Run run) {
    JsonNode figures = Json.MAPPER.readTree(run.succeeded());
    assertThat(figures.path("violations").asInt()).isZero();
    assertThat(figures.path("unanswered").asInt()).isZero();
    assertThat(figures.path("bids").asInt()).isEqualTo(900);
    assertThat(figures.path("accepted").asInt()).isPositive();
    assertThat(figures.path("bid_to_screen_pairs").asInt()).isPositive();
    assertThat(figures.path("bid_to_screen_pairs_never").asInt()).isZero();
    return figures;
  }
}
