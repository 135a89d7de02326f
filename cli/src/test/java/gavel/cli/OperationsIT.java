package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.cli.operator.BackupInput;
import gavel.cli.operator.Ledgers;
import gavel.cli.operator.Survey;
import gavel.protocol.directory.BackupPart;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One cluster of real processes has a very bad evening, and its operator gets it through. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(OrderAnnotation.class)
@Tag("faults")
class OperationsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String SALE = "/v1/sales/spring";
  private static final String SHORT_SALE = "/v1/sales/short";

  private Path temp;
  private Path dir;
  private ClusterFolder folder;
  private ClusterFile cluster;
  private PatientApi staff;

  @BeforeAll
  void up(@TempDir Path shared) throws Exception {
    temp = shared;
    dir = shared.resolve("cluster");
    folder = Run.smallCluster(dir, "--no-archive");
    signIn();
    var terms =
        Map.of("title", "Spring", "currency", "GBP", "registration", "open", "soft_close_ms", 0);
    assertThat(staff.sendJson("PUT", SALE, terms).ok()).isTrue();
    for (String lot : List.of("1", "2")) {
      var spec = Map.of("title", "Vase", "opening", 1000, "ends_at", "2099-01-01T00:00:00.000Z");
      assertThat(staff.sendJson("PUT", SALE + "/lots/" + lot, spec).ok()).isTrue();
    }
    assertThat(staff.sendJson("PUT", SHORT_SALE, terms).ok()).isTrue();
    var rug = Map.of("title", "Rug", "opening", 1000, "ends_at", "2099-01-01T00:00:00.000Z");
    assertThat(staff.sendJson("PUT", SHORT_SALE + "/lots/1", rug).ok()).isTrue();
  }

  @AfterAll
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @Test
  @Order(1)
  void aRestoreOutranksTheLostClusterAndBooksNothingTwice() throws Exception {
    String receipt = bid("ann", "1", 1000, 201);
    Path backup = temp.resolve("backup");
    assertThat(gavel("backup", backup, "--dir", dir).succeeded()).contains("Sales: 2,");

    bid("bob", "1", 2000, 201);
    long lostVersion = get(SALE + "/lots/1").get("version").asLong();
    long lostToken = get(SALE + "/owner").get("fencing_token").asLong();
    send(cluster.staffToken(), SALE + "/lots/2/withdraw", "withdraw", "{\"reason\": \"x\"}", 200);
    send(cluster.staffToken(), SHORT_SALE + "/lots/1/withdraw", "w", "{\"reason\": \"x\"}", 200);
    assertThat(Poll.until(PATIENCE, () -> settled(SALE, "2") && settled(SHORT_SALE, "1"))).isTrue();
    gavel("down", "--dir", dir).succeeded();
    assertThat(gavel("status", "--dir", dir, "--check").status()).isOne();

    gavel("restore", backup, "--dir", dir).failedWithOneLine("holds data");
    for (ClusterFile.Node node : cluster.nodes(ClusterFile.Role.LEDGER)) {
      Files.move(folder.dataDir(node.name()), temp.resolve(node.name()));
    }
    byte[] bytes = Files.readAllBytes(backup);
    Path cut = Files.write(temp.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 4));
    gavel("restore", cut, "--dir", dir).failedWithOneLine("damaged");
    gavel("restore", altered(backup), "--dir", dir).failedWithOneLine("not what was backed up");
    gavel("restore", forged(backup), "--dir", dir).failedWithOneLine("may have been altered");
    gavel("restore", backup, "--digest=00", "--dir", dir).failedWithOneLine("that digest");
    long triedEpoch = epochIn(gavel("restore", backup, "--dir", dir).succeeded());
    Files.move(folder.dataDir("ledger-1"), temp.resolve("first try"));
    String restored = gavel("restore", backup, "--dir", dir).succeeded();
    assertThat(restored).contains("Bookings reconciled: 2.");
    assertThat(epochIn(restored)).isGreaterThan(triedEpoch);
    // A disk of the lost cluster that is put back by mistake holds the restore, and is left alone.
    Files.move(temp.resolve("ledger-3"), folder.dataDir("ledger-3"));
    gavel("start", "ledger-3", "--dir", dir).succeeded();
    await(survey -> survey.statuses().containsKey("ledger-3"));
    // The empty node hears the old disk before the restored node has started.
    gavel("start", "ledger-2", "--dir", dir).succeeded();
    await(survey -> survey.waiting("ledger-2").orElse("").contains("which it is to join"));
    gavel("up", "--dir", dir, "--detach").failedWithOneLine("is held because ledger-3");
    gavel("down", "--dir", dir).succeeded();
    assertThat(folder.dataDir("ledger-3").resolve("damaged")).doesNotExist();
    Files.move(folder.dataDir("ledger-3"), temp.resolve("ledger-3"));
    gavel("up", "--dir", dir, "--detach").succeeded();
    signIn();
    await(Survey::healthy);

    JsonNode lot = get(SALE + "/lots/1");
    assertThat(lot.get("price").asLong()).isEqualTo(1000);
    assertThat(lot.get("version").asLong()).isGreaterThan(lostVersion);
    assertThat(get(SALE + "/owner").get("fencing_token").asLong()).isGreaterThan(lostToken);
    assertThat(bid("ann", "1", 1000, 201)).isEqualTo(receipt);
    assertThat(bid("cy", "1", 3000, 409)).contains("paused");
    assertThat(get(SALE + "/lots/2").get("status").asString()).isEqualTo("withdrawn");
    assertThat(settled(SALE, "2")).isTrue();
    assertThat(get(SHORT_SALE).get("paused").asBoolean()).isFalse();

    send(cluster.staffToken(), SALE + "/resume", "resume", "{\"reason\": \"x\"}", 200);
    bid("cy", "2", 1000, 409);
    var accounts = new PatientApi(cluster.accounts(), cluster.staffToken());
    assertThat(accounts.get("/v1/settlements?sale=spring").body().findValuesAsString("lot"))
        .containsExactly("2");
    assertThat(accounts.get("/v1/conflicts?sale=spring").body().get("conflicts")).isEmpty();

    JsonNode booked = accounts.get("/v1/settlements?sale=spring").body();
    LocalCluster.stop(folder, "accounts");
    Files.move(folder.dataDir("accounts"), temp.resolve("lost books"));
    gavel("start", "accounts", "--dir", dir).succeeded();
    awaitStatus("BOOKINGS ARE LOST");
    assertThat(gavel("status", "--json", "--dir", dir).succeeded()).contains("\"healthy\":false");
    awaitMetric("gavel_shard_books_lost.* 1\\.0");
    gavel("resend", "--dir", dir).succeeded();
    awaitStatus("Healthy");
    var books = new ApiClient(cluster.accounts(), cluster.staffToken());
    Poll.Condition whole = () -> booked.equals(books.get("/v1/settlements?sale=spring").body());
    assertThat(Poll.until(PATIENCE, whole)).isTrue();
  }

  private void awaitMetric(String pattern) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      for (ClusterFile.Node ledger : cluster.nodes(ClusterFile.Role.LEDGER)) {
        if (monitor(ledger.name(), "/metrics").body().lines().anyMatch(it -> it.matches(pattern))) {
          return;
        }
      }
      assertThat(deadline - System.nanoTime()).as("time left for " + pattern).isPositive();
    }
  }

  private void awaitStatus(String verdict) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!gavel("status", "--dir", dir).succeeded().contains(verdict)) {
      assertThat(deadline - System.nanoTime()).as("time left for " + verdict).isPositive();
    }
  }

  /** Packed again as 0.7.0 would have, with another title. */
  private Path altered(Path backup) throws Exception {
    Path altered = temp.resolve("altered");
    try (var in = BackupInput.open(backup, folder.secrets().cluster());
        var out = new GZIPOutputStream(Files.newOutputStream(altered))) {
      String content = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
      out.write(content.replace("Vase", "Fake").getBytes(StandardCharsets.ISO_8859_1));
    }
    return altered;
  }

  /** It has a fresh digest, and the signature of the old one. */
  private Path forged(Path backup) throws Exception {
    Path forged = temp.resolve("forged");
    var sha256 = MessageDigest.getInstance("SHA-256");
    try (var in = new GZIPInputStream(Files.newInputStream(altered(backup)));
        var out =
            new DigestOutputStream(new GZIPOutputStream(Files.newOutputStream(forged)), sha256)) {
      BackupPart part = BackupPart.parseDelimitedFrom(in);
      for (; !part.hasDigest(); part = BackupPart.parseDelimitedFrom(in)) {
        part.writeDelimitedTo(out);
      }
      part.toBuilder()
          .setDigest(ByteString.copyFrom(sha256.digest()))
          .build()
          .writeDelimitedTo(out);
    }
    return forged;
  }

  static long epochIn(String printed) {
    return Long.parseLong(printed.replaceAll("(?s).* as epoch (\\d+).*", "$1"));
  }

  @Test
  @Order(2)
  void afterAPowerCutThatOneNodeDoesNotSurviveAnOperatorVouches() throws Exception {
    String receipt = bid("di", "1", 4000, 201);
    long token = get(SALE + "/owner").get("fencing_token").asLong();
    for (ClusterFile.Node node : cluster.nodes(ClusterFile.Role.LEDGER)) {
      LocalCluster.stop(folder, node.name());
      try (var witnesses = Files.walk(folder.witnessDir(node.name()))) {
        for (Path witness : witnesses.filter(Files::isRegularFile).toList()) {
          Files.delete(witness);
        }
      }
    }
    gavel("start", "ledger-1", "--dir", dir).succeeded();
    gavel("start", "ledger-2", "--dir", dir).succeeded();
    await(survey -> survey.cluster().getNodesList().stream().filter(n -> n.getUp()).count() == 2);
    JsonNode status = JsonMapper.shared().readTree(gavel("status", "--dir", dir, "--json").out());
    assertThat(status.findValuesAsString("up")).startsWith("true", "true", "false");
    assertThat(status.findValuesAsString("caught_up")).startsWith("false", "false", "false");
    var ledger = new ApiClient("http://" + cluster.node("ledger-1").monitorAddress(), "");
    assertThat(new PatientApi(ledger).get("/healthz").status()).isEqualTo(200);
    assertThat(monitor("/readyz").statusCode()).isEqualTo(503);
    assertThat(monitor("/metrics").body()).contains("gavel_shard_proven{shard=\"0\"} 0.0");

    assertThat(gavel("status", "--dir", dir).out()).contains("wait for their replicas on ledger-3");
    gavel("vouch", "--no-old-disks", "--dir", dir).failedWithOneLine("waiting for that word");
    gavel("vouch", "--lost", "ledger-9", "--dir", dir).failedWithOneLine("no answer from ledger-3");
    Path none = Files.createFile(temp.resolve("no bookings"));
    gavel("vouch", "--lost", "ledger-3", "--bookings", none, "--dir", dir)
        .failedWithOneLine("the bookings are incomplete");
    assertThat(gavel("status", "--dir", dir).out()).contains("SALES ARE HELD");
    gavel("vouch", "--dir", dir).succeeded();
    assertThat(bid("di", "1", 4000, 201)).isEqualTo(receipt);
    assertThat(get(SALE).get("paused").asBoolean()).isTrue();
    assertThat(get(SHORT_SALE).get("paused").asBoolean()).isFalse();
    send(cluster.staffToken(), SALE + "/resume", "vouched", "{\"reason\": \"x\"}", 200);
    assertThat(get(SALE + "/owner").get("fencing_token").asLong()).isGreaterThan(token + 1000);
    assertThat(monitor("/metrics").body().lines().filter(l -> l.startsWith("gavel_shard_proven{")))
        .isNotEmpty()
        .allMatch(shard -> shard.endsWith(" 1.0"));
    assertThat(Poll.until(PATIENCE, () -> ledger.get("/readyz").ok())).isTrue();
  }

  @Test
  @Order(3)
  void aNewNodeTakesOverFromADrainedOne() throws Exception {
    String receipt = bid("ed", "1", 5000, 201);
    gavel("drain", "ledger-1", "--dir", dir).failedWithOneLine("add one first");
    gavel("up", "--dir", dir, "--ledgers", 4, "--detach").succeeded();
    // On a slow machine, that returns before the two nodes that it started have joined.
    await(survey -> survey.node("ledger-3").filter(n -> n.getCaughtUp()).isPresent());
    await(
        survey ->
            survey
                .node("ledger-4")
                .filter(n -> n.getCaughtUp() || n.getReplicas() > 0)
                .isPresent());
    gavel("drain", "ledger-1", "--dir", dir).succeeded();
    LocalCluster.stop(folder, "ledger-1");
    LocalCluster.stop(folder, "ledger-2");
    assertThat(bid("ed", "1", 5000, 201)).isEqualTo(receipt);
    bid("flo", "1", 6000, 201);
  }

  @Test
  @Order(4)
  void aBookingThatARestoreDidNotReadHoldsTheSalesUntilItIsRead() throws Exception {
    gavel("start", "ledger-2", "--dir", dir).succeeded();
    await(Survey::serving);
    Path backup = temp.resolve("second backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    LocalCluster.stop(folder, "accounts");
    Path early = Files.createDirectory(temp.resolve("early books"));
    try (var files = Files.newDirectoryStream(folder.dataDir("accounts"), "accounts.db*")) {
      for (Path file : files) {
        Files.copy(file, early.resolve(file.getFileName()));
      }
    }
    gavel("start", "accounts", "--dir", dir).succeeded();
    send(cluster.staffToken(), SALE + "/lots/1/withdraw", "late", "{\"reason\": \"x\"}", 200);
    assertThat(Poll.until(PATIENCE, () -> settled(SALE, "1"))).isTrue();
    gavel("down", "--dir", dir).succeeded();
    for (ClusterFile.Node node : folder.read().nodes(ClusterFile.Role.LEDGER)) {
      Files.move(folder.dataDir(node.name()), temp.resolve("second " + node.name()));
    }

    Path data = folder.dataDir("ledger-1");
    gavel("restore", backup, "--name=ledger-1", "--data", data, "--bookings", early, "--dir", dir)
        .givesReceiverOf(folder);
    gavel("up", "--dir", dir, "--detach").succeeded();
    signIn();

    await(
        survey ->
            survey.cluster().getShardsList().stream()
                .anyMatch(shard -> shard.getSettlementTrouble().contains("has booked more")));
    assertThat(staff.api().sendJson("POST", SALE + "/resume", Map.of()).status()).isEqualTo(503);
    gavel("vouch", "--dir", dir).succeeded();
    assertThat(get(SALE + "/lots/1").get("status").asString()).isEqualTo("withdrawn");
    await(Survey::healthy);
    send(cluster.staffToken(), SALE + "/resume", "at last", "{\"reason\": \"x\"}", 200);
  }

  /** A restore ends the staff token, and 'gavel up' then writes another. */
  private void signIn() throws Exception {
    cluster = folder.read();
    staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
  }

  private void await(Predicate<Survey> condition) throws Exception {
    try (Ledgers ledgers = Ledgers.of(folder)) {
      assertThat(Poll.until(PATIENCE, () -> condition.test(ledgers.survey()))).isTrue();
    }
  }

  private boolean settled(String sale, String lot) throws InterruptedException {
    JsonNode settlement = staff.get(sale + "/lots/" + lot + "/settlement").body();
    return settlement.path("status").asString("").equals("settled");
  }

  private JsonNode get(String path) throws InterruptedException {
    return PatientApi.first(() -> staff.api().get(path), ApiClient.Answer::ok).body();
  }

  private String bid(String bidder, String lot, long amount, int status) throws Exception {
    String token =
        staff
            .sendJson("POST", "/v1/tokens", Map.of("bidder", bidder))
            .body()
            .get("token")
            .asString();
    String path = SALE + "/lots/" + lot + "/bids";
    return send(token, path, lot + "-" + amount, "{\"amount\": " + amount + "}", status);
  }

  private String send(String token, String path, String key, String body, int status)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.gateways().getFirst() + path))
            .POST(BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", key)
            .build();
    HttpResponse<String> response = PatientApi.send(HTTP, request);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    return response.body();
  }

  private HttpResponse<String> monitor(String path) throws Exception {
    return monitor("ledger-1", path);
  }

  private HttpResponse<String> monitor(String ledger, String path) throws Exception {
    URI url = URI.create("http://" + cluster.node(ledger).monitorAddress() + path);
    return HTTP.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString());
  }
}
