package gavel.cli;

import static gavel.cli.Run.gavel;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Answer;
import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.client.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Opens the data that each release left on disk, as made by {@code src/test/stored/write}. */
class StoredDataIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String LOTS = "/v1/sales/spring/lots/";

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in("src/test/stored");
  }

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void lotsKeysAndSettlementsAreAllThere(Path archive) throws Exception {
    ClusterFile cluster = StoredArchives.start(archive, dir);
    noOtherUserCanReadTheData();
    var staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    var accounts = new PatientApi(cluster.accounts(), cluster.staffToken());

    try (var client =
        new GavelClient(List.of(URI.create(cluster.gateways().getFirst())), PATIENCE)) {
      String ann = token("ann");
      String bob = token("bob");
      assertThat(client.bid(ann, maximum(50_000)).json()).isEqualTo(saved("receipt"));
      assertThat(client.bid(bob, maximum(10_000)).json()).isEqualTo(saved("refusal"));
      assertThat(staff.get(LOTS + "3/history").body()).isEqualTo(saved("history"));

      // Ann's secret maximum still defends the lot, and her two wins still count against her limit.
      assertThat(client.bid(bob, maximum(30_000)).json().path("price").asLong()).isEqualTo(32_000);
      Answer over = client.bid(ann, maximum(85_000));
      assertThat(over.json().path("code").asString()).isEqualTo("over_limit");

      assertThat(staff.get("/v1/sales/timed").body().path("lots").asInt()).isEqualTo(900);
      JsonNode rug = staff.get("/v1/sales/timed/lots/900/entry").body();
      assertThat(rug.path("status").asString()).isEqualTo("open");
      assertThat(rug.path("description").asString()).isEqualTo("d".repeat(19_000));
    }

    Poll.Condition settled =
        () -> staff.get(LOTS + "2/settlement").body().path("status").asString("").equals("settled");
    assertThat(Poll.until(PATIENCE, settled)).isTrue();
    JsonNode books = accounts.get("/v1/settlements?sale=spring").body().path("settlements");
    assertThat(books.findValuesAsString("lot")).containsExactly("1", "2");
    assertThat(books.get(1).get("id")).isEqualTo(saved("settlement").get("id"));
    assertThat(books.get(1).path("total").asLong()).isEqualTo(12_880);

    if (Files.exists(dir.resolve("past.json"))) {
      assertThat(staff.get("/v1/sales/past/lots/1/history").body()).isEqualTo(saved("past"));
    }

    // Version 0.1.0 saved an import in one step.
    if (Files.exists(dir.resolve("staged.json"))) {
      onlyTheCommittedImportIsSaved(staff);
    }
  }

  /** These releases left it open to all. */
  private void noOtherUserCanReadTheData() throws IOException {
    for (String name : List.of("data", "data/ledger-1", "data/accounts", "logs/ledger-1.log")) {
      Set<PosixFilePermission> mode = Files.getPosixFilePermissions(dir.resolve(name));
      assertThat(PosixFilePermissions.toString(mode)).as(name).endsWith("------");
    }
  }

  private static void onlyTheCommittedImportIsSaved(PatientApi staff) throws InterruptedException {
    for (String sale : List.of("/v1/sales/committed", "/v1/sales/staged")) {
      Poll.Condition over = () -> staff.get(sale + "/import").body().path("rows").asInt(1) == 0;
      assertThat(Poll.until(PATIENCE, over)).isTrue();
    }
    assertThat(staff.get("/v1/sales/staged").body().path("lots").asInt(1)).isZero();
    String rows =
        IntStream.rangeClosed(1, 10_000).mapToObj(lot -> lot + ",Jug,5\n").collect(joining());
    byte[] file = ("Lot,Title,Opening\n" + rows).getBytes(UTF_8);
    JsonNode again = staff.send("POST", "/v1/sales/committed/catalogue", "text/csv", file).body();
    assertThat(again.path("unchanged").asInt(0)).isEqualTo(10_000);
    JsonNode anew = staff.send("POST", "/v1/sales/staged/catalogue", "text/csv", file).body();
    assertThat(anew.path("created").asInt(0)).isEqualTo(10_000);
  }

  private static Bid maximum(long amount) {
    return new Bid("spring", "3", "3-" + amount, amount, Bid.Kind.MAX);
  }

  private String token(String bidder) throws Exception {
    return gavel("token", bidder, "--role", "bidder", "--dir", dir).succeeded().strip();
  }

  private JsonNode saved(String name) {
    return Json.MAPPER.readTree(dir.resolve(name + ".json"));
  }
}
