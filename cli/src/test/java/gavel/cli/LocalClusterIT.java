package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import gavel.cli.ClusterFile.Node;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One cluster of real processes, taken through its life in order. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(OrderAnnotation.class)
class LocalClusterIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String LOT = "/v1/sales/evening/lots/27A";
  private static final String TIMED_LOT = "/v1/sales/spring/lots/1";

  private Path temp;
  private Path dir;
  private ClusterFolder folder;
  private ClusterFile first;
  private String bidder = "";
  private String receipt = "";

  @BeforeAll
  void up(@TempDir Path shared) throws Exception {
    temp = shared;
    dir = shared.resolve("a #1 \"cluster\"");
    folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    String printed = gavel("up", "--dir", dir, "--port", FreePorts.range(), "--detach").succeeded();
    first = folder.read();
    assertThat(printed)
        .contains(first.gateways().stream().map(url -> url + "/sales/demo").toList());
  }

  @AfterAll
  void down() throws Exception {
    gavel("down", "--dir", dir).succeeded();
  }

  @Test
  @Order(1)
  void servesTheDemoAndKeepsItsSecrets() throws Exception {
    assertThat(json(staff("GET", "/v1/sales/demo/lots/8", "")).get("status").asString())
        .isEqualTo("open");
    for (String name : List.of("cluster.json", "secrets")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(name))))
          .isEqualTo("rw-------");
    }
    String secret = folder.secrets().cluster().getFirst();
    for (Node node : first.nodes()) {
      assertThat(process(node).info().commandLine().orElseThrow()).doesNotContain(secret);
    }
    gavel("up", "--dir", dir, "--detach").failedWithOneLine("already running");
    gavel("start", "ledger-1", "--dir", dir).failedWithOneLine("already running");
  }

  /** The sale is live, so that the bids race no clock. */
  @Test
  @Order(2)
  void aLotIsBidOnClosedAndBookedOnce() throws Exception {
    staff(
        "PUT",
        "/v1/sales/evening",
        """
        {"title": "Evening", "currency": "GBP", "kind": "live", "registration": "open",
         "premium": [{"from": 0, "bps": 2400}], "tax_bps": 2000}
        """);
    bidder = json(staff("POST", "/v1/tokens", "{\"bidder\": \"ann\"}")).get("token").asString();
    staff("PUT", LOT, "{\"title\": \"Vase\", \"opening\": 10000}");
    rostrum("open");

    HttpResponse<String> accepted = bid(0, 10_000);
    assertThat(accepted.statusCode()).as(accepted.body()).isEqualTo(201);
    receipt = accepted.body();
    assertThat(bid(1, 10_000).body()).isEqualTo(receipt);
    assertThat(bid(1, 11_000).statusCode()).isEqualTo(422);

    rostrum("hammer");
    rostrum("confirm");
    JsonNode settlement = awaitSettlement(LOT);
    assertThat(settlement.get("buyer").asString()).isEqualTo("ann");
    assertThat(settlement.get("total").asLong()).isEqualTo(12_880);
    assertThat(booked("evening")).containsExactly("27A");
    assertThat(
            send("GET", first.accounts() + "/v1/settlements?sale=evening", bidder, "").statusCode())
        .isEqualTo(403);
  }

  @Test
  @Order(2)
  void aRevokedTokenIsRefusedByEveryGatewayAndByTheBooks() throws Exception {
    String viewer = "{\"staff\": \"temp\", \"role\": \"viewer\"}";
    String token = json(staff("POST", "/v1/tokens", viewer)).get("token").asString();
    staff("POST", "/v1/revocations", "{\"staff\": \"temp\"}");
    String later = json(staff("POST", "/v1/tokens", viewer)).get("token").asString();
    List<String> urls = new ArrayList<>(List.of(first.accounts() + "/v1/balances?sale=demo"));
    first.gateways().forEach(gateway -> urls.add(gateway + "/v1/me"));
    for (String url : urls) {
      assertThat(Poll.until(PATIENCE, () -> send("GET", url, token, "").statusCode() == 401))
          .isTrue();
      assertThat(send("GET", url, later, "").statusCode()).isEqualTo(200);
    }
  }

  @Test
  @Order(3)
  void aTimedLotClosesByItselfAndIsBookedOnce() throws Exception {
    staff(
        "PUT",
        "/v1/sales/spring",
        """
        {"title": "Spring", "currency": "GBP", "time_zone": "Europe/London"}
        """);
    Instant end = createLotThatEndsSoon();
    assertThat(awaitSettlement(TIMED_LOT).get("outcome").asString()).isEqualTo("passed");
    assertThat(Instant.now()).isAfterOrEqualTo(end);
    assertBookedOnce();
  }

  /** An end must still be ahead when it reaches the ledger, so a slow machine needs a later one. */
  private Instant createLotThatEndsSoon() throws InterruptedException {
    var api = new PatientApi(gateway(0), first.staffToken());
    for (Duration lead = Duration.ofSeconds(1); ; lead = lead.multipliedBy(2)) {
      Instant end = Instant.now().plus(lead).truncatedTo(ChronoUnit.MILLIS);
      var spec = Map.of("title", "Jug", "opening", 10_000, "ends_at", end.toString());
      ApiClient.Answer answer = api.sendJson("PUT", TIMED_LOT, spec);
      if (answer.ok()) {
        return end;
      }
      assertThat(answer.detail()).contains("must be after");
      assertThat(Instant.now()).isAfterOrEqualTo(end);
    }
  }

  @Test
  @Order(4)
  void importsAllOfACatalogueOrNone() throws Exception {
    var rows = new StringBuilder("LotNum\tTitle\tStartPrice\tTax Code\r\n");
    for (int lot = 101; lot <= 10_150; lot++) {
      rows.append(lot).append("\tSèvres vase\t£1,200\r\n");
    }
    // Only the ledger can fault the last row, and by then it has taken all the others.
    Run refused = importing(rows + "99999\tRug\t5\tzero\r\n");
    assertThat(refused.status()).isOne();
    assertThat(refused.err()).contains("row 10052, column Tax Code (cell D10052)");
    assertThat(importing(rows, "--dry-run").succeeded()).contains("10,050 new");
    assertThat(json(staff("GET", "/v1/sales/spring", "")).get("lots").asInt()).isOne();

    assertThat(importing(rows).succeeded()).contains("10,050 new");
    assertThat(importing(rows).succeeded()).contains("0 new, 0 changed, 10,050 unchanged");
    JsonNode second = json(staff("GET", "/v1/sales/spring/lots/102", ""));
    assertThat(second.get("title").asString()).isEqualTo("Sèvres vase");
    assertThat(second.get("ask").asLong()).isEqualTo(120_000);
    assertThat(second.get("ends_at").asString()).isEqualTo("2099-07-01T18:00:30.000Z");

    assertThat(importing("Bidder\nbob\ncy\n", "--bidders", "--same-goods").succeeded())
        .contains("2 of them can bid");
    assertThat(importing("Bidder,Limit\nbob,250\n", "--bidders", "--dry-run").succeeded())
        .contains("Row 2, bidder bob: limit from none to 250.00 GBP");
  }

  /** This one's first thread has ended, and another holds the port for 4 s more. */
  private static void assertWaitsForADyingProcess(Node node, int port) throws Exception {
    String script =
        """
        import ctypes, socket, sys, threading, time
        held = socket.create_server(("127.0.0.1", int(sys.argv[1])))
        threading.Thread(target=time.sleep, args=[4]).start()
        print(flush=True)
        ctypes.CDLL(None).pthread_exit(None)
        """;
    Process dying = new ProcessBuilder("python3", "-c", script, Integer.toString(port)).start();
    assertThat(dying.getInputStream().read()).isPositive();
    assertThat(Poll.until(PATIENCE, () -> dying.info().commandLine().orElse("").isEmpty()))
        .isTrue();
    LocalCluster.requireFreePorts(List.of(node.withPid(dying.pid())));
    assertThat(FreePorts.isFree(port)).isTrue();
  }

  @Test
  @Order(5)
  void startsAKilledNodeWhosePidHasBeenReused() throws Exception {
    Node node = first.node("accounts");
    process(node).destroyForcibly();
    var processes = new NodeProcesses(folder);
    assertThat(Poll.until(PATIENCE, () -> !processes.isRunning(node))).isTrue();
    // A killed process loses its command line some time before its port.
    int port = Addresses.parse(node.address()).getPort();
    assertThat(Poll.until(PATIENCE, () -> FreePorts.isFree(port))).isTrue();
    assertWaitsForADyingProcess(node, port);
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try {
      folder.write(
          first.withNodes(
              first.nodes().stream()
                  .map(n -> n.equals(node) ? n.withPid(stranger.pid()) : n)
                  .toList()));
      LocalCluster.stop(folder, "accounts");
      gavel("start", "accounts", "--dir", dir).succeeded();
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
    assertBookedOnce();
  }

  @Test
  @Order(6)
  void downStopsAPausedNodeGracefully() throws Exception {
    List<Node> nodes = folder.read().nodes();
    Run.of(new ProcessBuilder("sh", "-c", "kill -STOP " + first.node("ledger-2").pid()))
        .succeeded();
    gavel("down", "--dir", dir).succeeded();
    assertThat(nodes).noneMatch(new NodeProcesses(folder)::isRunning);
    assertThat(folder.logFile("ledger-2")).content().contains("msg=\"stopping\"");
  }

  @Test
  @Order(7)
  void aSecondUpKeepsEverythingAddsALedgerAndEndsOnASignal() throws Exception {
    Path printed = temp.resolve("up.out");
    Process up =
        Run.command(Run.GAVEL, "up", "--dir", dir, "--ledgers", 4)
            .redirectErrorStream(true)
            .redirectOutput(printed.toFile())
            .start();
    try {
      Poll.until(
          PATIENCE.multipliedBy(2),
          () -> !up.isAlive() || contentOf(printed.toFile()).contains("Ctrl-C"));
      assertThat(printed).content().contains("Gavel is up. Ledgers: 4").doesNotContain("level=");
      assertThat(folder.read().gateways()).isEqualTo(first.gateways());
      assertThat(folder.read().staffToken()).isEqualTo(first.staffToken());
      assertThat(bid(1, 10_000).body()).isEqualTo(receipt);
      assertBookedOnce();
      for (Node node : folder.read().nodes()) {
        assertThat(process(node).info().commandLine().orElseThrow()).doesNotContain("--found");
      }
    } finally {
      up.destroy();
      up.waitFor();
    }
    assertThat(folder.read().nodes()).noneMatch(new NodeProcesses(folder)::isRunning);
  }

  private void assertBookedOnce() throws InterruptedException {
    assertThat(booked("evening")).containsExactly("27A");
    assertThat(booked("spring")).containsExactly("1");
  }

  private List<String> booked(String sale) throws InterruptedException {
    return await(first.accounts() + "/v1/settlements?sale=" + sale, it -> it.has("next"))
        .findValuesAsString("lot");
  }

  private JsonNode awaitSettlement(String lot) throws InterruptedException {
    return await(
        gateway(1) + lot + "/settlement", it -> it.path("status").asString("").equals("settled"));
  }

  private void rostrum(String action) throws InterruptedException {
    var command = Map.of("action", action, "version", json(staff("GET", LOT, "")).get("version"));
    ApiClient.Answer answer =
        new PatientApi(gateway(0), first.staffToken()).sendJson("POST", LOT + "/rostrum", command);
    assertThat(answer.ok()).as(answer.detail()).isTrue();
  }

  private Run importing(CharSequence text, String... options) throws Exception {
    Path file = Files.writeString(temp.resolve("file.txt"), text, Charset.forName("windows-1252"));
    ProcessBuilder command =
        Run.command(
            Run.GAVEL,
            "import",
            file,
            "--sale",
            "spring",
            "--dir",
            dir,
            "--first-close",
            "1 July 2099 19:00");
    command.command().addAll(List.of(options));
    return Run.of(command);
  }

  private HttpResponse<String> bid(int gateway, long amount) throws InterruptedException {
    return send("POST", gateway(gateway) + LOT + "/bids", bidder, "{\"amount\": " + amount + "}");
  }

  private HttpResponse<String> staff(String method, String path, String body)
      throws InterruptedException {
    HttpResponse<String> response = send(method, gateway(0) + path, first.staffToken(), body);
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 201);
    return response;
  }

  private JsonNode await(String url, Predicate<JsonNode> done) throws InterruptedException {
    var api = new ApiClient(url, first.staffToken());
    assertThat(Poll.until(PATIENCE, () -> done.test(api.get("").body()))).as(url).isTrue();
    return json(send("GET", url, first.staffToken(), ""));
  }

  private static HttpResponse<String> send(String method, String url, String token, String body)
      throws InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", url.substring(url.indexOf("/v1/")))
            .timeout(PATIENCE)
            .build();
    return PatientApi.send(HTTP, request);
  }

  private String gateway(int index) {
    return first.gateways().get(index);
  }

  private static JsonNode json(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }

  private static ProcessHandle process(Node node) {
    return ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
  }
}
