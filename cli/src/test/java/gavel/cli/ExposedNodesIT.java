package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.client.LotState;
import gavel.client.LotStream;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Nodes that listen on every address with no option about TLS, for a house that has its own
 * identity provider. They are reached only through loopback.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExposedNodesIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Ports, counted from the first. */
  private static final int GATEWAY = 0;

  private static final int PLAIN_GATEWAY = 1;
  private static final int ACCOUNTS = 2;
  private static final int MONITOR = 3;
  private static final int LEDGER = 4;

  private final List<Process> nodes = new ArrayList<>();
  private Path temp;
  private Path secrets;
  private Path authority;
  private int first;
  private MockProvider provider;
  private MockProvider booksProvider;
  private GavelClient client;
  private String staff;

  @BeforeAll
  void up(@TempDir Path folder, @TempDir(factory = InMemory.class) Path memory) throws Exception {
    temp = folder;
    secrets = temp.resolve("secrets");
    first = FreePorts.range();
    provider = new MockProvider();
    booksProvider = new MockProvider();
    Secrets.generate(secrets);
    String ledger = "127.0.0.1:" + (first + LEDGER);
    start(
        "ledger",
        "--name=a",
        "--listen=" + ledger,
        "--found=a=" + ledger,
        "--replicas=1",
        "--data=" + temp.resolve("a"),
        "--witness=" + memory,
        "--monitor=" + everywhere(MONITOR),
        "--accounts=" + https(ACCOUNTS) + "/v1/settlements");
    start(
        "accounts",
        "--listen=" + everywhere(ACCOUNTS),
        "--data=" + temp.resolve("books"),
        "--identity-provider=" + booksProvider.option("south"));
    startGateway(GATEWAY, ledger, "--identity-provider=" + provider.option("north"));
    startGateway(PLAIN_GATEWAY, ledger, "--plain-http");
    authority = Files.writeString(temp.resolve("ca.pem"), printed("ca"));
    staff = printed("token", "boss", "--role=admin", "--house=north");
    for (String url :
        List.of(https(GATEWAY), http(PLAIN_GATEWAY), https(ACCOUNTS), https(MONITOR))) {
      ApiClient anyone = api(url, "");
      assertThat(Poll.until(PATIENCE, () -> anyone.get("/readyz").ok())).as(url).isTrue();
    }
    var trust = HttpOptions.jdk(SslContextBuilder.forClient().trustManager(authority.toFile()));
    client =
        new GavelClient(
            List.of(URI.create(https(GATEWAY))),
            PATIENCE,
            HttpClient.newBuilder().sslContext(trust));
  }

  @AfterAll
  void down() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
    provider.close();
    booksProvider.close();
    client.close();
  }

  @Test
  void nothingIsServedInTheClear() throws Exception {
    for (int port : List.of(GATEWAY, ACCOUNTS, MONITOR)) {
      assertThat(api(http(port), "").get("/healthz").ok()).isFalse();
      assertThat(patient(https(port), "").get("/healthz").ok()).isTrue();
    }
  }

  @Test
  void theReceiverAndTheMonitorKeepNoLongHeaders() throws Exception {
    for (int port : List.of(ACCOUNTS, MONITOR)) {
      assertThat(patient(https(port), "x".repeat(9_000)).get("/healthz").ok()).isTrue();
      assertThat(api(https(port), "x".repeat(20_000)).get("/healthz").ok()).isFalse();
    }
  }

  @Test
  void idleConnectionsKeepNoCheckFromTheMonitor() throws Exception {
    var idle = new ArrayList<Socket>();
    try {
      URI monitor = URI.create(https(MONITOR));
      while (idle.size() < 300) {
        idle.add(new Socket(monitor.getHost(), monitor.getPort()));
      }
      var check = HttpRequest.newBuilder(monitor.resolve("/healthz")).build();
      var trust = HttpOptions.jdk(SslContextBuilder.forClient().trustManager(authority.toFile()));
      try (var fresh = HttpClient.newBuilder().sslContext(trust).build()) {
        assertThat(fresh.send(check, BodyHandlers.discarding()).statusCode()).isIn(200, 503);
      }
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @Test
  void aProvidersStaffReadTheBooks() throws Exception {
    ApiClient books = api(https(ACCOUNTS), booksProvider.token("vera", "viewer"));
    assertThat(Poll.until(PATIENCE, () -> books.get("/v1/balances?sale=s").ok())).isTrue();
  }

  @Test
  void onlyTheirOwnTokenReadsMetrics() throws Exception {
    String token = printed("metrics-token");
    for (String url : List.of(https(GATEWAY), http(PLAIN_GATEWAY), https(MONITOR))) {
      assertThat(patient(url, "").get("/metrics").status()).as(url).isEqualTo(401);
      assertThat(patient(url, staff).get("/metrics").status()).as(url).isEqualTo(401);
      assertThat(patient(url, token).get("/metrics").status()).as(url).isEqualTo(200);
    }
    assertThat(patient(https(GATEWAY), token).get("/v1/cluster").status()).isEqualTo(401);
    assertThat(patient(https(ACCOUNTS), token).get("/v1/balances?sale=s").status()).isEqualTo(401);
  }

  @Test
  void anImportNeedsTheAuthorityAndItsLotIsBookedOverTls() throws Exception {
    call(
        staff, "PUT", "/v1/sales/live", Map.of("title", "Live", "currency", "GBP", "kind", "live"));
    Path lots = Files.writeString(temp.resolve("lots.csv"), "Lot,Title,Opening\n1,Vase,100\n");
    ProcessBuilder command =
        Run.command(Run.GAVEL, "import", lots, "--sale=live", "--gateway=" + https(GATEWAY));
    command.environment().put("GAVEL_TOKEN", staff);
    Run.of(command).failedWithOneLine("--ca-file");
    command.command().add("--ca-file=" + authority);
    Run.of(command).succeeded();

    call(staff, "POST", "/v1/sales/live/lots/1/withdraw", Map.of("reason", "cracked"));
    ApiClient books = api(https(ACCOUNTS), staff);
    Poll.Condition booked =
        () -> books.get("/v1/settlements?sale=live").body().findValue("outcome") != null;
    assertThat(Poll.until(PATIENCE, booked)).isTrue();
  }

  @Test
  void biddersOutlastTheProvidersOutageAndFollowItsNewKey() throws Exception {
    String admin = provider.token("margaret", "admin");
    call(
        admin,
        "PUT",
        "/v1/sales/s",
        Map.of("title", "S", "currency", "GBP", "registration", "open"));
    call(
        admin,
        "PUT",
        "/v1/sales/s/lots/1",
        Map.of("title", "Vase", "opening", 10_000, "ends_at", "2099-01-01T00:00:00Z"));
    String cyUnderTheOldKey = provider.token("cy", "bidder");

    provider.down = true;
    assertThat(bid(provider.token("ann", "bidder"), 10_000)).isEqualTo(201);
    provider.rotate();
    String bob = provider.token("bob", "bidder");
    BlockingQueue<JsonNode> notices = new LinkedBlockingQueue<>();
    try (LotStream stream = client.stream(bob, listener(notices))) {
      stream.watch("s", "1");
      ApiClient once = api(https(GATEWAY), bob);
      Poll.Condition askedInVain =
          () -> {
            assertThat(once.get("/v1/me").status()).isEqualTo(503);
            return provider.failedFetches.get() > 0 && !notices.isEmpty();
          };
      assertThat(Poll.until(PATIENCE, askedInVain)).isTrue();
      ApiClient.Answer refusal =
          PatientApi.first(() -> once.get("/v1/me"), it -> it.hasCode() || it.ok());
      assertThat(refusal.body().path("code").asString()).isEqualTo("keys_unavailable");

      provider.down = false;
      assertThat(bid(bob, 20_000)).isEqualTo(201);
      JsonNode notice;
      do {
        notice = notices.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        assertThat(notice).as("the stream signs in again by itself").isNotNull();
      } while (notice.has("code"));
      assertThat(notice.path("type").asString()).isEqualTo("leading");
    }
    assertThat(bid(cyUnderTheOldKey, 30_000)).isEqualTo(401);
  }

  private static LotStream.Listener listener(BlockingQueue<JsonNode> notices) {
    return new LotStream.Listener() {
      @Override
      public void lot(LotState state) {}

      @Override
      public void notice(JsonNode message) {
        notices.add(message);
      }
    };
  }

  private int bid(String token, long amount) throws Exception {
    return client.bid(token, new Bid("s", "1", "k", amount, Bid.Kind.EXACT)).status();
  }

  private void call(String token, String method, String path, Object body) throws Exception {
    ApiClient.Answer answer = patient(https(GATEWAY), token).sendJson(method, path, body);
    assertThat(answer.status()).as(answer.detail()).isBetween(200, 201);
  }

  private void startGateway(int port, String ledger, String option) throws IOException {
    start(
        "gateway",
        "--listen=" + everywhere(port),
        "--ledger=" + ledger,
        "--lanes=1",
        "--no-warm-up",
        option);
  }

  private void start(Object... arguments) throws IOException {
    ProcessBuilder command = Run.command(Run.GAVEL, arguments).redirectErrorStream(true);
    command.command().add("--secrets=" + secrets);
    nodes.add(command.redirectOutput(temp.resolve(nodes.size() + ".log").toFile()).start());
  }

  private String printed(String... arguments) throws Exception {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--secrets=" + secrets);
    return gavel(all.toArray()).succeeded().strip();
  }

  private ApiClient api(String url, String token) throws IOException {
    return new ApiClient(url, token).trusting(authority);
  }

  private PatientApi patient(String url, String token) throws IOException {
    return new PatientApi(api(url, token));
  }

  private String everywhere(int port) {
    return "0.0.0.0:" + (first + port);
  }

  private String https(int port) {
    return "https://127.0.0.1:" + (first + port);
  }

  private String http(int port) {
    return "http://127.0.0.1:" + (first + port);
  }
}
