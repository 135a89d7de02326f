package gavel.cli;

import static gavel.cli.Run.gavel;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Answer;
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

/**
 * Real processes under {@code gavel load}. {@code -Dgavel.faults=a,b} picks other faults, and
 * {@code -Dgavel.anySpeed} drops the demands on the machine's speed.
 */
@Tag("faults")
@Tag("timed")
class LoadIT {
  private static final long SEED = Long.getLong("gavel.seed", 1);
  private static final Duration BYSTANDER_PAUSE = Duration.ofMillis(100);

  private static final String SPEED = "--any-speed=" + Boolean.getBoolean("gavel.anySpeed");

  @TempDir static Path dir;

  @BeforeAll
  static void up() throws Exception {
    System.out.println("LoadIT's seed: " + SEED);
    gavel("up", "--dir", dir, "--port", FreePorts.range(), "--no-demo", "--detach").succeeded();
  }

  @AfterAll
  static void down() throws Exception {
    Run.discardCluster(dir);
  }

  static List<String> faults() {
    return List.of(
        System.getProperty("gavel.faults", "kill-owner-settling,replica-old,flood").split(","));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void everyPromiseHoldsThrough(String fault) throws Exception {
    JsonNode figures = figures(load("hot-lot", "--closing", 50, "--fault", fault));
    assertThat(figures.required("fault").asString()).isEqualTo(fault);
    assertThat(figures.required("lots").intValue()).isEqualTo(51);
  }

  /** Pages bid on their streams, and send copies over HTTP. */
  @Test
  void pagesAreAnsweredRightlyWhileAGatewayDies() throws Exception {
    JsonNode figures =
        figures(loadOf("pages", List.of("evening", "--sales", 2, "--fault", "kill-gateway")));
    assertThat(figures.required("clients").asString()).isEqualTo("pages");
    assertThat(figures.required("over_http").intValue()).isBetween(1, 899);
    assertThat(figures.required("watchers_cut_off").intValue()).isPositive();
    assertThat(figures.required("current_again_max_ms").isNumber()).isTrue();
    assertThat(figures.required("reads").intValue()).isPositive();
    assertThat(figures.required("outbid_notices").intValue()).isPositive();
  }

  @Test
  void aBystanderIsAnsweredRightlyBesideACrowdThatRetriesWithoutBound() throws Exception {
    String staff = cluster().required("staff_token").asString();
    String lot = GavelClient.path("bystanders", "1");
    try (var client = new GavelClient(gateways(), Duration.ofMinutes(2))) {
      createLot(client, "bystanders", "1");
      List<String> tokens = List.of(token(client, "left"), token(client, "right"));
      String storm =
          "hot-lot --unbounded-retries --fault no-quorum-twice --bids 40000 --seconds 20";
      List<Object> command =
          new ArrayList<>(List.of("load", "--dir", dir, "--json", "--seed", SEED));
      command.addAll(List.of(SPEED, "--clients", "silent"));
      command.addAll(List.of(storm.split(" ")));
      FutureTask<Run> crowd = new FutureTask<>(() -> gavel(command.toArray()));
      Thread.ofVirtual().start(crowd);

      // Two bidders outbid each other through both outages, and once more after the crowd has gone.
      List<Bid> bids = new ArrayList<>();
      List<Answer> receipts = new ArrayList<>();
      try {
        for (boolean last = false; !last; Thread.sleep(BYSTANDER_PAUSE)) {
          last = crowd.isDone();
          long ask = requireNonNull(client.lot("bystanders", "1").ask());
          Bid bid = Bid.of("bystanders", "1", ask, Bid.Kind.EXACT);
          receipts.add(client.bid(tokens.get(bids.size() % 2), bid));
          bids.add(bid);
          assertThat(receipts.getLast().status()).as(receipts.getLast().body()).isEqualTo(201);
        }
      } finally {
        crowd.get();
      }

      JsonNode figures = LoadFigures.ofSoundRun(crowd.get(), 40_000);
      assertThat(figures.required("errors").required("no_quorum").intValue()).isPositive();
      for (int i = 0; i < bids.size(); i++) {
        assertThat(client.bid(tokens.get(i % 2), bids.get(i))).isEqualTo(receipts.get(i));
      }
      assertThat(history(client, staff, lot))
          .filteredOn(event -> event.required("type").asString().startsWith("bid_"))
          .extracting(event -> event.required("key").asString())
          .containsExactlyElementsOf(bids.stream().map(Bid::key).toList());
      assertThat(client.lot("bystanders", "1").price()).isEqualTo(bids.getLast().amount());
    }
  }

  @Test
  void partsThatShareOnlyFilesMakeOneRun() throws Exception {
    Path out = dir.resolve("parts");
    List<Object> run = playInParts(out, Duration.ofSeconds(20));

    JsonNode figures = figures(load(run, "--merge"));
    assertThat(figures.required("clock_uncertainty_ms").isNumber()).isTrue();
    assertThat(out.resolve("timeline.csv")).content().startsWith("ms,bids,accepted");

    Files.delete(out.resolve("watchers-1.json.gz"));
    assertThat(load(run, "--merge").err()).contains("needs exactly one from each worker");
  }

  /** Returns the run's options. It allows more time if the parts were not ready at the start. */
  private static List<Object> playInParts(Path out, Duration lead) throws Exception {
    Instant start = Instant.now().plus(lead).truncatedTo(ChronoUnit.SECONDS);
    List<Object> run =
        List.of("evening", "--sales", 3, "--approval", "--start-at", start, "--out", out);
    Run prepared = load(run, "--prepare");
    FutureTask<Run> first = new FutureTask<>(() -> load(run, "--part", "1/2"));
    Thread.ofVirtual().start(first);
    List<Run> steps = List.of(prepared, load(run, "--part", "2/2"), first.get());
    if (lead.toMinutes() < 1
        && steps.stream().anyMatch(step -> step.err().contains("--start-at"))) {
      return playInParts(out, lead.multipliedBy(4));
    }
    steps.forEach(Run::succeeded);
    return run;
  }

  @Test
  void theClientFollowsALotWhileEachGatewayDiesInTurn() throws Exception {
    List<URI> gateways = gateways();
    BlockingQueue<LotState> shown = new LinkedBlockingQueue<>();
    try (var client = new GavelClient(gateways, Duration.ofMinutes(1));
        LotStream stream = client.stream(null, shown::add)) {
      createLot(client, "clocks", "27A");
      stream.watch("clocks", "27A");

      List<Long> versions = new ArrayList<>();
      for (int i = 1; i <= gateways.size(); i++) {
        String gateway = "gateway-" + i;
        kill(gateway);
        String token = token(client, "b" + i);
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

  private static void createLot(GavelClient client, String sale, String lot) throws Exception {
    String staff = cluster().required("staff_token").asString();
    var terms = Map.of("title", "Clocks", "currency", "GBP", "registration", "open");
    var entry = Map.of("title", "A clock", "opening", 10_000, "ends_at", "2099-01-01T00:00:00Z");
    client.call(staff, "PUT", GavelClient.path(sale), terms);
    client.call(staff, "PUT", GavelClient.path(sale, lot), entry);
  }

  private static String token(GavelClient client, String bidder) throws Exception {
    String staff = cluster().required("staff_token").asString();
    Answer answer = client.call(staff, "POST", "/v1/tokens", Map.of("bidder", bidder));
    return answer.json().required("token").asString();
  }

  private static List<JsonNode> history(GavelClient client, String staff, String lot)
      throws Exception {
    List<JsonNode> events = new ArrayList<>();
    for (String query = ""; ; ) {
      JsonNode page = client.call(staff, "GET", lot + "/history" + query, null).json();
      page.required("events").forEach(events::add);
      if (page.required("next").isNull()) {
        return events;
      }
      query = "?after=" + GavelClient.escape(page.required("next").asString());
    }
  }

  private static List<URI> gateways() throws Exception {
    return cluster()
        .required("gateways")
        .valueStream()
        .map(url -> URI.create(url.asString()))
        .toList();
  }

  private static JsonNode cluster() throws Exception {
    return Json.MAPPER.readTree(Files.readString(dir.resolve("cluster.json")));
  }

  private static void kill(String name) throws Exception {
    for (JsonNode node : cluster().required("nodes")) {
      if (node.required("name").asString().equals(name)) {
        ProcessHandle process = ProcessHandle.of(node.required("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().get();
      }
    }
  }

  private static Run load(Object... arguments) throws Exception {
    return load(List.of(), arguments);
  }

  private static Run load(List<Object> shared, Object... arguments) throws Exception {
    return loadOf("silent", shared, arguments);
  }

  private static Run loadOf(String clients, List<Object> shared, Object... arguments)
      throws Exception {
    List<Object> all = new ArrayList<>(List.of("load", "--dir", dir, "--json", "--seed", SEED));
    all.addAll(List.of("--clients", clients, "--watchers", 120, "--bids", 900, "--seconds", 3));
    all.add(SPEED);
    all.addAll(shared);
    all.addAll(List.of(arguments));
    return gavel(all.toArray());
  }

  private static JsonNode figures(Run run) {
    return LoadFigures.ofSoundRun(run, 900);
  }
}
