package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Two houses with systems of their own, on real processes. */
abstract class TwoHouses {
  static final Duration PATIENCE = Duration.ofMinutes(2);
  static final Map<String, String> WHY = Map.of("reason", "x");

  @TempDir Path temp;
  Path dir;
  ClusterFolder folder;
  PatientApi north;
  PatientApi south;
  HouseSystem norths;
  HouseSystem souths;
  HouseSystem crm;

  @BeforeEach
  void up() throws Exception {
    dir = temp.resolve("cluster");
    folder = Run.smallCluster(dir, "--ledgers=1");
    signIn();
    norths = new HouseSystem();
    souths = new HouseSystem();
    crm = new HouseSystem();
  }

  @AfterEach
  void down() throws Exception {
    norths.close();
    souths.close();
    crm.close();
    Run.discardCluster(dir);
  }

  /** Opens sales for South until one is in the shard of North's. */
  String openBesideNorth(int lots) throws Exception {
    int shard = shardOf(north, "n");
    String sale;
    int sales = 0;
    do {
      sale = "s" + ++sales;
      open(south, sale, lots);
    } while (shardOf(south, sale) != shard);
    return sale;
  }

  String failure(String path) throws InterruptedException {
    return north.get(path).body().findValue("failure").asString("");
  }

  boolean isSettled(String lot) throws InterruptedException {
    JsonNode settlement = north.get("/v1/sales/n/lots/" + lot + "/settlement").body();
    return settlement.get("status").asString().equals("settled");
  }

  /** Call it again after a restore from a backup, which ends every token. */
  final void signIn() throws Exception {
    north = admin("north");
    south = admin("south");
  }

  PatientApi admin(String house) throws Exception {
    String token =
        gavel("token", "--dir", dir, "--house", house, "ann", "--role", "admin").succeeded();
    return new PatientApi(folder.read().gateways().getFirst(), token.strip());
  }

  static void settleWith(PatientApi house, HouseSystem system) throws Exception {
    settleWith(house, system, Map.of());
  }

  static void settleWith(PatientApi house, HouseSystem system, Map<String, ?> more)
      throws Exception {
    Map<String, Object> accounts = new HashMap<>(more);
    accounts.put("url", system.url());
    var answer = house.sendJson("PUT", "/v1/house", Map.of("accounts", accounts));
    system.secret = answer.body().at("/accounts/secret").asString();
  }

  static void open(PatientApi house, String sale, int lots) throws Exception {
    var terms = Map.of("title", "T", "currency", "GBP", "registration", "open");
    assertThat(house.sendJson("PUT", "/v1/sales/" + sale, terms).ok()).isTrue();
    var list =
        IntStream.rangeClosed(1, lots)
            .mapToObj(
                lot ->
                    Map.of(
                        "lot",
                        "" + lot,
                        "title",
                        "Jug",
                        "opening",
                        100,
                        "ends_at",
                        "2099-01-01T00:00:00Z"))
            .toList();
    assertThat(house.sendJson("POST", "/v1/sales/" + sale + "/lots", list).ok()).isTrue();
  }

  static void withdraw(PatientApi house, String sale, int lot) throws Exception {
    assertThat(
            house.sendJson("POST", "/v1/sales/%s/lots/%d/withdraw".formatted(sale, lot), WHY).ok())
        .isTrue();
  }

  static int shardOf(PatientApi house, String sale) throws Exception {
    return house.get("/v1/sales/" + sale + "/owner").body().get("shard").asInt();
  }

  /** Those whose settlements it has booked, leaving out the marks of recoveries. */
  static List<String> lotsOf(HouseSystem system) {
    return system.bodies().stream()
        .map(JsonMapper.shared()::readTree)
        .filter(body -> body.get("id").asString().startsWith("stl_"))
        .map(body -> body.get("lot").asString())
        .toList();
  }

  String export(String house, HouseSystem system) throws IOException {
    Path file = Files.write(Files.createTempFile(temp, house, ".jsonl"), system.bodies());
    return "--house-bookings=" + house + "=" + file;
  }

  static void await(Poll.Condition condition) throws Exception {
    assertThat(Poll.until(PATIENCE, condition)).isTrue();
  }
}
