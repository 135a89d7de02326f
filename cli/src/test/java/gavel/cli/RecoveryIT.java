package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.operator.Ledgers;
import gavel.cli.operator.Survey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/**
 * Recoveries of real processes from books that are out of date. Histories fork by copying stopped
 * nodes' folders, so nothing depends on a race.
 */
@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class RecoveryIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> LEDGERS = List.of("ledger-1", "ledger-2", "ledger-3");
  private static final String SALE = "/v1/sales/spring";
  private static final String LOT = SALE + "/lots/1";
  private static final Map<String, String> WHY = Map.of("reason", "x");

  @TempDir Path temp;
  private Path dir;
  private ClusterFolder folder;
  private PatientApi staff;

  @BeforeEach
  void up() throws Exception {
    dir = temp.resolve("cluster");
    folder = Run.smallCluster(dir, "--no-archive");
    ClusterFile cluster = folder.read();
    staff = new PatientApi(cluster.gateways().getFirst(), cluster.staffToken());
    assertThat(staff.sendJson("PUT", SALE, Map.of("title", "Spring", "currency", "GBP")).ok())
        .isTrue();
    var spec = Map.of("title", "Vase", "opening", 1000, "ends_at", "2099-01-01T00:00:00.000Z");
    assertThat(staff.sendJson("PUT", LOT, spec).ok()).isTrue();
    assertThat(staff.sendJson("PUT", SALE + "/lots/2", spec).ok()).isTrue();
    await(Survey::healthy);
  }

  @AfterEach
  void down() throws Exception {
    gavel("down", "--dir", dir).succeeded();
  }

  @Test
  void aLateBookingHoldsAVouchAndThenOverrulesTheSurvivorsClose() throws Exception {
    down();
    Path early = copy(folder.dataDir("accounts"));
    List<Path> disks = copyDisks();
    startAll();
    withdrawAndBook();
    down();
    putBack(disks);
    for (ClusterFile.Node node : folder.read().nodes()) {
      if (!node.name().equals("accounts")) {
        gavel("start", node.name(), "--dir", dir).succeeded();
      }
    }
    assertThat(reoffer().ok()).isTrue();
    await(Survey::healthy);
    down();
    loseAllButTheFirstOf(copyDisks());

    gavel("vouch", "--lost", "ledger-2,ledger-3", "--bookings", early, "--dir", dir)
        .failedWithOneLine("has booked more");
    assertIsHeld();
    assertThat(staff.api().get(LOT).status()).isEqualTo(503);
    assertThat(bidAnswer()).isEqualTo("paused");
    assertThat(gavel("vouch", "--dir", dir).succeeded()).contains("Overruled by the books");

    assertIsWithdrawn(LOT);
    assertIsWithdrawn(LOT + "-R");
    assertThat(reoffer().body().get("code").asString()).isEqualTo("booking_differs");
  }

  @Test
  void whatWaitedBehindAConflictIsSentOnceTheBooksHaveClearedIt() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    Path early = export();
    withdrawAndBook();
    restore(backup, early, "--incomplete-bookings");
    assertThat(staff.sendJson("POST", SALE + "/resume", WHY).ok()).isTrue();
    assertThat(reoffer().ok()).isTrue();
    assertThat(staff.sendJson("POST", LOT + "-R/withdraw", WHY).ok()).isTrue();
    await(Survey::healthy);
    await(
        survey ->
            survey.cluster().getShardsList().stream()
                .anyMatch(shard -> shard.getSettlementTrouble().contains("another body")));

    awaitDisputes(SALE, "refused");

    gavel("vouch", "--dir", dir).succeeded();

    awaitSettled(LOT + "-R");
    JsonNode hold = staff.get(SALE + "/hold").body();
    assertThat(hold.findValuesAsString("outcome")).containsExactly("void", "withdrawn");
    assertThat(gavel("status", "--dir", dir).succeeded())
        .containsPattern("sale spring wait: the ledgers had lot 1 as void.* as withdrawn");
    var release = Map.of("version", hold.get("version").asLong(), "withdraw", List.of("2"));
    assertThat(staff.sendJson("POST", SALE + "/hold/release", release).ok()).isTrue();
    assertIsWithdrawn(SALE + "/lots/2");
    awaitDisputes(SALE);
  }

  @Test
  void aNewSalesChargesWaitUnlessTheReceiverShutsOutShardsThatTheBackupLacks() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    restore(backup, export());
    awaitTrouble("has shut the lost owners out");
    gavel("vouch", "--bookings", export(), "--dir", dir).succeeded();
    awaitSettled(sellALotIn("/v1/sales/fenced"));

    // From here on it is a receiver with no rule for shard 0. The next sale goes to another shard.
    try (var books = openBooks();
        var forget = books.prepareStatement("DELETE FROM fences WHERE shard = 0")) {
      forget.executeUpdate();
    }
    String lot = sellALotIn("/v1/sales/unfenced");
    awaitExport(bodies -> bodies.stream().anyMatch(body -> body.contains("_probe")));

    awaitDisputes("/v1/sales/unfenced", "unfenced");
    assertThat(Files.readString(export())).doesNotContain("unfenced");
    gavel("vouch", "--bookings", export(), "--receiver-drained", "--dir", dir).succeeded();
    awaitSettled(lot);
  }

  @Test
  void aRefusedCopyOfACloseWhoseSequenceWasLostStaysPendingUntilTheBooksAreRead() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    // Lot 1 closes second, so that the substitute for its sequence is wrong.
    assertThat(staff.sendJson("POST", SALE + "/lots/2/withdraw", WHY).ok()).isTrue();
    awaitSettled(SALE + "/lots/2");
    withdrawAndBook();
    // A restore by 0.3.0 kept no sequences.
    Path file = export();
    Files.writeString(file, Files.readString(file).replaceAll("(\"sequence\":)\\d+", "$1 0"));
    restore(backup, file, "--incomplete-bookings");

    gavel("resend", "--dir", dir).succeeded();

    awaitDisputes(SALE, "refused");
    assertThat(staff.get(SALE + "/summary").body().get("unsettled").asInt()).isPositive();
    gavel("vouch", "--dir", dir).succeeded();
    awaitDisputes(SALE);
    assertThat(staff.get(SALE + "/summary").body().get("unsettled").asInt()).isZero();
  }

  @Test
  void aVouchFromAFileNeedsOneThatWasExportedAfterItsFence() throws Exception {
    down();
    Path early = export();
    List<Path> disks = copyDisks();
    startAll();
    withdrawAndBook();
    down();
    loseAllButTheFirstOf(disks);

    gavel("vouch", "--lost", "ledger-2,ledger-3", "--bookings", early, "--dir", dir)
        .failedWithOneLine("Export them once more");
    gavel("vouch", "--bookings", early, "--dir", dir).failedWithOneLine("Export them once more");
    assertIsHeld();
    gavel("vouch", "--bookings", export(), "--dir", dir).succeeded();

    assertIsWithdrawn(LOT);
    assertThat(staff.sendJson("POST", SALE + "/resume", WHY).ok()).isTrue();
  }

  @Test
  void aWebhookIsToldOfAVouchThatLostItsHousesOnlySale() throws Exception {
    String token = gavel("token", "--dir", dir, "--house=south", "ann", "--role=admin").succeeded();
    var south = new PatientApi(folder.read().gateways().getFirst(), token.strip());
    try (var crm = new HouseSystem()) {
      var hook = south.sendJson("PUT", "/v1/webhooks/crm", Map.of("url", crm.url()));
      crm.secret = hook.body().get("secret").asString();
      await(Survey::healthy);
      down();
      List<Path> disks = copyDisks();
      startAll();
      var terms = Map.of("title", "Lost", "currency", "GBP");
      assertThat(south.sendJson("PUT", "/v1/sales/lost", terms).ok()).isTrue();
      assertThat(Poll.until(PATIENCE, () -> !crm.bodies().isEmpty())).isTrue();
      down();
      loseAllButTheFirstOf(disks);

      gavel("vouch", "--lost", "ledger-2,ledger-3", "--dir", dir).succeeded();

      assertThat(Poll.until(PATIENCE, () -> crm.bodies().toString().contains("history_lost")))
          .isTrue();
    }
  }

  @Test
  void aRestoreIsHeldIfAnotherHasSoldInItsEpoch() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    down();
    Path earlyFolder = copy(folder.dataDir("accounts"));
    Path earlyFile = export();
    restore(backup, earlyFile);
    awaitTrouble("has shut the lost owners out");
    assertIsHeld();
    gavel("vouch", "--bookings", export(), "--dir", dir).succeeded();
    withdrawAndBook();

    for (Path early : List.of(earlyFolder, earlyFile)) {
      restore(backup, early);
      awaitTrouble("another recovery has reached this one's epoch");
      assertIsHeld();
    }

    Path held = temp.resolve("backup while held");
    gavel("backup", held, "--dir", dir).succeeded();
    restore(held, folder.dataDir("accounts"));
    assertThat(staff.sendJson("POST", SALE + "/resume", WHY).ok()).isTrue();
    assertIsWithdrawn(LOT);
  }

  @Test
  void theBundledReceiverConfirmsOnlyTheFirstRestoreOfAnEpoch() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    down();
    Path early = copy(folder.dataDir("accounts"));
    restore(backup, early);
    withdrawAndBook();

    restore(backup, early);

    awaitTrouble("another recovery has reached this one's epoch");
    assertIsHeld();
    assertThat(staff.api().get(LOT).status()).isEqualTo(503);
    assertThat(Poll.until(PATIENCE, () -> code(staff.api().get(LOT)).equals("recovering")))
        .isTrue();
    assertThat(bidAnswer()).isEqualTo("recovering");
    assertThat(staff.get("/v1/sales").body().findValues("unavailable")).isNotEmpty();
  }

  @Test
  void aRestoreFromACopyOfOtherBooksIsHeld() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    assertThat(staff.sendJson("POST", SALE + "/lots/2/withdraw", WHY).ok()).isTrue();
    awaitSettled(SALE + "/lots/2");
    LocalCluster.stop(folder, "accounts");
    Path old = copy(folder.dataDir("accounts"));
    delete(folder.dataDir("accounts"));
    gavel("start", "accounts", "--dir", dir).succeeded();
    withdrawAndBook();

    restore(backup, old);

    awaitTrouble("not a copy of its books");
    assertIsHeld();
  }

  @Test
  void aReceiverThatHasLostItsMarksIsSentThemAgain() throws Exception {
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    down();
    Path unmarked = copy(folder.dataDir("accounts"));
    Run restored = restore(backup, export());
    awaitTrouble("has shut the lost owners out");
    List<String> marks = Files.readAllLines(export());
    assertThat(marks).isNotEmpty();

    LocalCluster.stop(folder, "accounts");
    delete(folder.dataDir("accounts"));
    Files.move(unmarked, folder.dataDir("accounts"));
    restored.givesReceiverOf(folder);
    gavel("start", "accounts", "--dir", dir).succeeded();

    awaitExport(bodies -> bodies.containsAll(marks));
    gavel("vouch", "--bookings", export(), "--dir", dir).succeeded();
    assertThat(staff.sendJson("POST", SALE + "/resume", WHY).ok()).isTrue();
  }

  /** From a copy with no note beside it, and in an epoch that the clock has no say in. */
  private Run restore(Path backup, Path bookings, String... options) throws Exception {
    down();
    putBack(List.of());
    List<Object> words = new ArrayList<>(List.of("restore", copy(backup), "--name=ledger-1"));
    words.addAll(List.of("--data", folder.dataDir("ledger-1"), "--bookings", bookings));
    words.addAll(List.of("--after-epoch=2000000", "--secrets", folder.secretsFile()));
    words.addAll(List.of(options));
    Run restored = gavel(words.toArray());
    restored.givesReceiverOf(folder);
    startAll();
    await(
        survey ->
            survey.serving()
                && survey.cluster().getShardsList().stream()
                    .allMatch(shard -> shard.getRecord().getVotersCount() > 1));
    // The restore has ended every token.
    String token = gavel("token", "staff", "--role=admin", "--dir", dir).succeeded();
    staff = new PatientApi(folder.read().gateways().getFirst(), token.strip());
    return restored;
  }

  private void loseAllButTheFirstOf(List<Path> disks) throws Exception {
    putBack(disks.subList(0, 1));
    startAll();
    await(survey -> survey.cluster().getNodesList().stream().filter(n -> n.getUp()).count() == 3);
  }

  private void startAll() throws Exception {
    for (ClusterFile.Node node : folder.read().nodes()) {
      gavel("start", node.name(), "--dir", dir).succeeded();
    }
  }

  private List<Path> copyDisks() throws Exception {
    List<Path> disks = new ArrayList<>();
    for (String ledger : LEDGERS) {
      disks.add(copy(folder.dataDir(ledger)));
    }
    return disks;
  }

  /** Every machine reboots, and those beyond the list have lost their disks. */
  private void putBack(List<Path> disks) throws Exception {
    for (int i = 0; i < LEDGERS.size(); i++) {
      delete(folder.witnessDir(LEDGERS.get(i)));
      delete(folder.dataDir(LEDGERS.get(i)));
      if (i < disks.size()) {
        Files.move(disks.get(i), folder.dataDir(LEDGERS.get(i)));
      }
    }
  }

  private static void delete(Path root) throws Exception {
    if (Files.exists(root)) {
      try (var paths = Files.walk(root)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private Path copy(Path root) throws Exception {
    Path copy = Files.createTempDirectory(temp, "copy").resolve(root.getFileName());
    try (var paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(root.relativize(path)));
      }
    }
    return copy;
  }

  /** As a house's own receiver would, so that the ledgers use only the webhook. */
  private Path export() throws Exception {
    List<String> bodies = new ArrayList<>();
    try (var books = openBooks();
        var query = books.prepareStatement("SELECT body FROM bookings");
        var row = query.executeQuery()) {
      while (row.next()) {
        bodies.add(row.getString(1));
      }
    }
    return Files.write(Files.createTempFile(temp, "bookings", ".jsonl"), bodies);
  }

  private Connection openBooks() throws Exception {
    return DriverManager.getConnection(
        "jdbc:sqlite:" + folder.dataDir("accounts").resolve("accounts.db"));
  }

  private void awaitExport(Predicate<List<String>> condition) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.test(Files.readAllLines(export()))) {
      assertThat(deadline - System.nanoTime()).as("time left for the bookings").isPositive();
      Thread.sleep(200);
    }
  }

  private void awaitDisputes(String sale, String... kinds) throws Exception {
    Poll.Condition listed =
        () -> staff.get(sale + "/hold").body().findValuesAsString("kind").equals(List.of(kinds));
    assertThat(Poll.until(PATIENCE, listed)).isTrue();
  }

  /** Makes a live sale, and returns its one lot once that is sold. */
  private String sellALotIn(String sale) throws Exception {
    String lot = sale + "/lots/1";
    staff.sendJson("PUT", sale, Map.of("title", "Live", "currency", "GBP", "kind", "live"));
    staff.sendJson("PUT", lot, Map.of("title", "Rug", "opening", 1000));
    staff.sendJson("PUT", sale + "/bidders/ann", Map.of());
    for (String action : List.of("open", "bid", "hammer", "confirm")) {
      Map<String, Object> body =
          new HashMap<>(action.equals("bid") ? Map.of("bidder", "ann", "amount", 1000) : Map.of());
      body.put("action", action);
      body.put("version", staff.get(lot).body().get("version").asLong());
      assertThat(staff.sendJson("POST", lot + "/rostrum", body).ok()).as(action).isTrue();
    }
    return lot;
  }

  private void withdrawAndBook() throws Exception {
    assertThat(staff.sendJson("POST", LOT + "/withdraw", WHY).ok()).isTrue();
    awaitSettled(LOT);
  }

  private ApiClient.Answer reoffer() throws Exception {
    ApiClient keyed = staff.api().keyed("void");
    return PatientApi.first(
        () -> keyed.sendJson("POST", LOT + "/reoffer", WHY), answer -> !answer.temporary());
  }

  private String bidAnswer() throws Exception {
    JsonNode token = staff.sendJson("POST", "/v1/tokens", Map.of("bidder", "ann")).body();
    var ann = new PatientApi(folder.read().gateways().getFirst(), token.get("token").asString());
    ApiClient keyed = ann.api().keyed("bid");
    return code(firstDecidedOrHeld(keyed, LOT + "/bids", Map.of("amount", 1000)));
  }

  private static ApiClient.Answer firstDecidedOrHeld(
      ApiClient api, String path, Map<String, ?> body) throws Exception {
    return PatientApi.first(
        () -> api.sendJson("POST", path, body),
        it -> !it.temporary() || code(it).equals("recovering"));
  }

  private static String code(ApiClient.Answer answer) {
    return answer.body().path("code").asString("");
  }

  private void awaitSettled(String lot) throws Exception {
    Poll.Condition settled =
        () -> staff.get(lot + "/settlement").body().path("status").asString("").equals("settled");
    assertThat(Poll.until(PATIENCE, settled)).isTrue();
  }

  private void assertIsHeld() throws Exception {
    assertThat(firstDecidedOrHeld(staff.api(), SALE + "/resume", WHY).status()).isEqualTo(503);
  }

  private void assertIsWithdrawn(String lot) throws Exception {
    assertThat(staff.get(lot).body().get("status").asString()).isEqualTo("withdrawn");
  }

  private void awaitTrouble(String words) throws Exception {
    await(
        survey ->
            survey.cluster().getShardsList().stream()
                .filter(shard -> shard.getRecord().getShard() != 0)
                .allMatch(shard -> shard.getSettlementTrouble().contains(words)));
  }

  private void await(Predicate<Survey> condition) throws Exception {
    try (Ledgers ledgers = Ledgers.of(folder)) {
      assertThat(Poll.until(PATIENCE, () -> condition.test(ledgers.survey()))).isTrue();
    }
  }
}
