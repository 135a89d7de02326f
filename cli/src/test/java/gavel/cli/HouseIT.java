package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import gavel.accounts.Bookings;
import gavel.accounts.Receiver;
import gavel.ledger.settlement.Marks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Two houses with systems of their own, on real processes. */
@Tag("faults")
class HouseIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Map<String, String> WHY = Map.of("reason", "x");

  @TempDir Path temp;
  private Path dir;
  private ClusterFolder folder;
  private PatientApi north;
  private PatientApi south;
  private HouseSystem norths;
  private HouseSystem souths;
  private HouseSystem crm;

  @BeforeEach
  void up() throws Exception {
    dir = temp.resolve("cluster");
    folder = Run.smallCluster(dir, "--ledgers=1");
    north = admin("north");
    south = admin("south");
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

  @Test
  void eachHouseKeepsItsOwnSystemsThroughAnothersHangAndARestore() throws Exception {
    open(north, "n", 3);
    withdraw(north, "n", 1);
    settleWith(north, norths);
    settleWith(south, souths);
    var inner = Map.of("accounts", Map.of("url", "http://10.0.0.1/"));
    assertThat(north.sendJson("PUT", "/v1/house", inner).status()).isEqualTo(400);

    // Enough lots to fill any shared window.
    String shared = openBesideNorth(300);
    withdraw(south, shared, 1);
    await(() -> lotsOf(souths).size() == 1);
    souths.hangs = true;
    for (int lot = 2; lot <= 300; lot++) {
      withdraw(south, shared, lot);
    }
    await(() -> souths.hung.get() >= 256);
    withdraw(north, "n", 2);
    await(() -> lotsOf(norths).equals(List.of("2")));
    assertThat(lotsOf(souths)).containsExactly("1");
    souths.mend();
    await(() -> lotsOf(souths).size() == 300);

    var hook = north.sendJson("PUT", "/v1/webhooks/crm", Map.of("url", crm.url()));
    crm.secret = hook.body().get("secret").asString();
    assertThat(north.sendJson("PUT", "/v1/bidders/ben", Map.of("status", "barred")).ok()).isTrue();
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    String cursor = north.get("/v1/events").body().get("next").asString();
    withdraw(north, "n", 3);
    JsonNode closed = north.get("/v1/events?wait_s=30&after=" + cursor).body();
    await(() -> !crm.bodies().isEmpty());
    assertThat(crm.bodies()).containsExactly(closed.at("/events/0").toString());
    await(() -> lotsOf(norths).size() == 2);
    LocalCluster.stop(folder, "gateway-1");
    LocalCluster.stop(folder, "ledger-1");
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));
    String[] early = {export("north", norths), export("south", souths)};
    gavel("restore", backup, "--dir", dir, early[0], early[1]).succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();
    gavel("vouch", "--dir", dir, early[0], early[1]).failedWithOneLine("Export them once more");
    assertThat(north.api().get("/v1/sales/n/lots/3").status()).isEqualTo(503);

    gavel("vouch", "--dir", dir, export("north", norths), export("south", souths)).succeeded();
    assertThat(north.get("/v1/sales/n/lots/3").body().get("status").asString())
        .isEqualTo("withdrawn");
    assertThat(lotsOf(norths)).containsExactly("2", "3");
    assertThat(north.get("/v1/bidders/ben").body().get("status").asString()).isEqualTo("barred");
    JsonNode after = north.get("/v1/events?after=" + closed.get("next").asString()).body();
    assertThat(after.findValuesAsString("type")).containsExactly("history_lost");
    await(() -> crm.bodies().contains(after.at("/events/0").toString()));
  }

  @Test
  void aRestoreFromBeforeAHousesSystemsAsksForTheirBookingsAndChargesNoOtherReceiver()
      throws Exception {
    open(north, "n", 3);
    String shared = openBesideNorth(2);
    Path beforeBoth = temp.resolve("before-both");
    gavel("backup", beforeBoth, "--dir", dir).succeeded();
    settleWith(north, souths);
    withdraw(north, "n", 1);
    await(() -> lotsOf(souths).size() == 1);
    Instant between = Instant.now();
    Path beforeSecond = temp.resolve("before-second");
    gavel("backup", beforeSecond, "--dir", dir).succeeded();
    settleWith(north, norths);
    withdraw(north, "n", 2);
    await(() -> lotsOf(norths).size() == 1);
    LocalCluster.stop(folder, "gateway-1");
    LocalCluster.stop(folder, "ledger-1");
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));

    String wanted = "--house-bookings north=PATH";
    String first = export("north", souths);
    gavel("restore", beforeBoth, "--dir", dir).failedWithOneLine(wanted);
    gavel("restore", beforeSecond, "--dir", dir, first).failedWithOneLine(wanted);
    gavel("restore", "--archive", dir.resolve("archive"), "--until", between, "--dir", dir, first)
        .failedWithOneLine(wanted);

    gavel("restore", beforeBoth, "--dir", dir, first, export("north", norths)).succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();
    assertThat(failure("/v1/house")).contains("lost the address");
    withdraw(south, shared, 1);
    open(south, "new", 1);
    withdraw(south, "new", 1);
    await(() -> clustersLots().size() == 2);
    gavel("vouch", "--dir", dir, first, export("north", norths))
        .failedWithOneLine("lost the address");
    assertThat(gavel("status", "--dir", dir).out()).contains("SALES ARE HELD for north only");
    assertThat(north.api().get("/v1/sales/n/lots/3").status()).isEqualTo(503);

    // This reads no books, and must not end North's hold.
    LocalCluster.stop(folder, "gateway-1");
    LocalCluster.stop(folder, "ledger-1");
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost-again"));
    String archive = "--archive=" + dir.resolve("archive");
    gavel("restore", archive, "--dir", dir).failedWithOneLine("may lack settled lots");
    gavel("restore", archive, "--whole-archive", "--dir", dir).succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();
    assertThat(north.api().get("/v1/sales/n/lots/2").status()).isEqualTo(503);
    settleWith(north, norths);
    // One mark is for shard 0, and one for each other.
    int marks = shards();
    await(() -> marksOf(norths) == marks);
    gavel("vouch", "--dir", dir, first, export("north", norths)).failedWithOneLine("lost its URL");
    await(() -> failure("/v1/house").contains("lost-"));
    String lost = failure("/v1/house").replaceFirst(".*(lost-\\S+).*", "$1");
    settleWith(north, souths, Map.of("replaces", lost));
    settleWith(north, norths);
    await(() -> marksOf(souths) == marks);
    vouchForNorth().succeeded();

    withdraw(north, "n", 3);
    await(() -> lotsOf(norths).size() == 2);
    assertThat(north.get("/v1/sales/n/lots").body().findValuesAsString("status"))
        .filteredOn("withdrawn"::equals)
        .hasSize(3);
    assertThat(lotsOf(souths)).containsExactly("1");
    assertThat(lotsOf(norths)).containsExactly("2", "3");
    assertThat(clustersLots()).containsExactlyInAnyOrder(shared + "/1", "new/1");

    await(() -> isSettled("3"));
    norths.loseBooks();
    String listed = gavel("resend", "--dir", dir, "--house", "north").err();
    String since = listed.replaceFirst("(?s).*was lost,? from (\\S+Z).*", "$1");
    gavel("resend", "--dir", dir, "--house", "north", "--since", since).succeeded();
    await(() -> north.get("/v1/sales/n/summary").body().get("unsettled").asInt() == 0);
    assertThat(Instant.parse(since)).isAfter(between);
    assertThat(lotsOf(norths)).containsExactlyInAnyOrder("2", "3");
  }

  @Test
  void aSystemThatTookNoChargeIsNotTakenForALostOneAndAResendMakesThatOnesExportWhole()
      throws Exception {
    open(north, "n", 2);
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    for (String lot : List.of("1", "2")) {
      settleWith(north, norths, Map.of("new_secret", true));
      withdraw(north, "n", Integer.parseInt(lot));
      await(() -> isSettled(lot));
    }
    settleWith(north, souths);
    restore(backup, export("north", norths));
    gavel("up", "--dir", dir, "--detach").succeeded();

    settleWith(north, souths);
    int marks = shards();
    await(() -> marksOf(souths) == marks);
    vouchForNorth().failedWithOneLine("another system's");
    await(() -> failure("/v1/house").contains("lost-"));
    String lost = failure("/v1/house").replaceFirst(".*(lost-\\S+).*", "$1");
    settleWith(north, norths, Map.of("replaces", lost));
    settleWith(north, souths);
    await(() -> marksOf(norths) == marks);
    vouchForNorth().succeeded();

    norths.loseBooks();
    gavel("resend", "--dir", dir, "--house", "north", "--since", Instant.EPOCH).succeeded();
    await(() -> north.get("/v1/sales/n/summary").body().get("unsettled").asInt() == 0);
    assertThat(lotsOf(norths)).containsExactlyInAnyOrder("1", "2");
    assertThat(souths.bodies()).hasSize(marks);
    restore(backup, export("north", norths));
  }

  private void restore(Path backup, String houseBookings) throws Exception {
    Run.discardCluster(dir);
    Files.move(folder.dataDir("ledger-1"), Files.createTempDirectory(temp, "lost").resolve("data"));
    gavel("restore", backup, "--dir", dir, houseBookings).succeeded();
  }

  @Test
  void staffGetPastARefusedEventAndARehearsalCallsNoHouse() throws Exception {
    open(north, "n", 4);
    settleWith(north, norths);
    crm.refuses = "\"lot\":\"1\"";
    var hook = north.sendJson("PUT", "/v1/webhooks/crm", Map.of("url", crm.url()));
    crm.secret = hook.body().get("secret").asString();
    String cursor = north.get("/v1/events?after=now").body().get("next").asString();
    withdraw(north, "n", 1);
    withdraw(north, "n", 2);
    JsonNode events = north.get("/v1/events?after=" + cursor).body().get("events");
    String refused = events.at("/0/id").asString();
    await(() -> failure("/v1/webhooks/crm").equals(refused + ": HTTP 400"));
    var skip = Map.of("url", crm.url(), "skip", List.of(refused));
    assertThat(north.sendJson("PUT", "/v1/webhooks/crm", skip).ok()).isTrue();
    await(() -> !crm.bodies().isEmpty() && lotsOf(norths).size() == 2);
    assertThat(crm.bodies()).containsExactly(events.get(1).toString());

    LocalCluster.stop(folder, "gateway-1");
    LocalCluster.stop(folder, "ledger-1");
    Files.move(folder.dataDir("ledger-1"), temp.resolve("real"));
    gavel("down", "--dir", dir).succeeded();
    Path secrets = dir.resolve("secrets");
    String other = "cluster=" + "a rehearsal has another cluster secret".replace(' ', '-');
    Files.writeString(secrets, Files.readString(secrets).replaceFirst("(?m)^cluster=.*", other));
    gavel("restore", "--archive", dir.resolve("archive"), "--whole-archive", "--dir", dir)
        .succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();
    withdraw(north, "n", 3);
    await(() -> lotsOf(norths).size() > 2 || failure("/v1/house").contains("rehearsal"));
    assertThat(lotsOf(norths)).hasSize(2);
    await(() -> failure("/v1/webhooks/crm").contains("rehearsal"));
    assertThat(crm.bodies()).hasSize(1);
  }

  @Test
  void aWebhookThatIsGoneIsNotCalledUntilItIsGivenAgain() throws Exception {
    open(north, "n", 1);
    crm.refusal = 410;
    for (HouseSystem each : List.of(crm, norths)) {
      each.refuses = "";
      var hook = north.sendJson("PUT", "/v1/webhooks/" + each.refusal, Map.of("url", each.url()));
      each.secret = hook.body().get("secret").asString();
    }
    withdraw(north, "n", 1);
    await(() -> norths.refused.get() > 4 && failure("/v1/webhooks/410").contains("HTTP 410"));
    assertThat(crm.refused).hasValue(1);

    crm.refuses = "\0";
    assertThat(north.sendJson("PUT", "/v1/webhooks/410", Map.of("url", crm.url())).ok()).isTrue();
    await(() -> !crm.bodies().isEmpty());
  }

  @Test
  void aVouchThatReleasesOneHouseSucceedsThoughAnothersReceiverIsDown() throws Exception {
    settleWith(north, norths);
    settleWith(south, souths);
    open(south, "s", 1);
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    Run.discardCluster(dir);
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));
    gavel("restore", backup, "--dir", dir).succeeded();
    norths.refuses = "";
    gavel("up", "--dir", dir, "--detach").succeeded();
    int marks = shards();
    await(() -> souths.bodies().size() == marks);

    assertThat(gavel("vouch", "--dir", dir, export("south", souths)).succeeded())
        .contains("The sales of north are still held");
    assertThat(south.get("/v1/sales/s/lots/1").ok()).isTrue();
  }

  @Test
  void theWordForIncompleteBookingsReleasesOnlyTheHouseThatItNames() throws Exception {
    settleWith(north, norths);
    settleWith(south, souths);
    open(north, "n", 1);
    open(south, "s", 1);
    withdraw(south, "s", 1);
    await(() -> south.get("/v1/sales/s/summary").body().get("unsettled").asInt() == 0);
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    Run.discardCluster(dir);
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));

    gavel("restore", backup, "--dir", dir, "--incomplete-bookings")
        .failedWithOneLine("--house-bookings south=PATH");
    gavel("restore", backup, "--dir", dir, "--incomplete-bookings", export("south", souths))
        .succeeded();
    norths.refuses = "";
    souths.refuses = "";
    gavel("up", "--dir", dir, "--detach").succeeded();
    assertThat(south.api().get("/v1/sales/s/lots/1").status()).isEqualTo(503);

    assertThat(gavel("vouch", "--dir", dir, "--incomplete-house-bookings=south").succeeded())
        .contains("The sales of north are still held");
    assertThat(south.get("/v1/sales/s/lots/1").ok()).isTrue();
    assertThat(north.api().get("/v1/sales/n/lots/1").status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHouseIsHeldUntilItsFormerSystemIsFencedOrReplaced(boolean isGone) throws Exception {
    // An address that never took a call holds nothing up.
    crm.refuses = "";
    settleWith(north, crm);
    settleWith(north, norths);
    open(north, "n", 1);
    withdraw(north, "n", 1);
    await(() -> isSettled("1"));
    settleWith(north, souths, Map.of("new_secret", true));
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    Run.discardCluster(dir);
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));

    gavel("restore", backup, "--dir", dir, export("north", norths)).succeeded();
    norths.refuses = "";
    gavel("up", "--dir", dir, "--detach").succeeded();
    int marks = shards();
    await(() -> marksOf(souths) == marks);

    vouchForNorth().failedWithOneLine("wait for a former address");
    assertThat(north.api().get("/v1/sales/n/lots/1").status()).isEqualTo(503);
    await(() -> failure("/v1/house").contains(norths.url()));

    if (isGone) {
      settleWith(north, souths, Map.of("replaces", norths.url()));
    } else {
      norths.refuses = "\0";
      await(() -> marksOf(norths) == marks);
      assertThat(norths.bodies()).anyMatch(it -> it.matches(".*\"rcv_[0-9]+_0_.*"));
    }
    vouchForNorth().succeeded();
    assertThat(north.get("/v1/sales/n/lots/1").ok()).isTrue();
  }

  private Run vouchForNorth() throws Exception {
    return gavel("vouch", "--dir", dir, export("north", norths), export("north", souths));
  }

  private static long marksOf(HouseSystem system) {
    return system.bodies().stream().filter(it -> it.matches(".*\"rcv_[0-9].*")).count();
  }

  private int shards() throws Exception {
    String status = gavel("status", "--dir", dir, "--json").out();
    return JsonMapper.shared().readTree(status).get("shards").size();
  }

  /** Opens sales for South until one is in the shard of North's. */
  private String openBesideNorth(int lots) throws Exception {
    int shard = shardOf(north, "n");
    String sale;
    int sales = 0;
    do {
      sale = "s" + ++sales;
      open(south, sale, lots);
    } while (shardOf(south, sale) != shard);
    return sale;
  }

  /** Those that the cluster's receiver has booked. */
  private List<String> clustersLots() {
    try {
      return Bookings.read(folder.dataDir("accounts")).stream()
          .filter(it -> !Marks.isMark(it))
          .map(it -> it.getSale() + "/" + it.getLot())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String failure(String path) throws InterruptedException {
    return north.get(path).body().findValue("failure").asString("");
  }

  @Test
  void aShardThatIsNewToAHouseActsOnlyOnItsPresentState() throws Exception {
    var hook = north.sendJson("PUT", "/v1/webhooks/crm", Map.of("url", norths.url()));
    norths.secret = hook.body().get("secret").asString();
    crm.secret = norths.secret;
    assertThat(
            IntStream.range(0, 600)
                .mapToObj(n -> "/v1/bidders/b" + n + "/erase")
                .gather(
                    Gatherers.mapConcurrent(
                        30, it -> assertDoesNotThrow(() -> north.sendJson("POST", it, WHY).ok()))))
        .containsOnly(true);
    assertThat(north.sendJson("PUT", "/v1/webhooks/crm", Map.of("url", crm.url())).ok()).isTrue();
    for (int n = 0; n < 400; n++) {
      open(south, "s" + n, 1);
    }

    open(north, "n", 1);
    String bidder = "/v1/sales/n/bidders/b99";
    assertThat(north.sendJson("PUT", bidder, Map.of("name", "Zoe")).ok()).isTrue();
    // Erasures are carried out in the order of their ids, so this one is the last.
    await(() -> north.sendJson("POST", "/v1/bidders/z/erase", WHY).ok());

    assertThat(north.get(bidder).body().get("name").asString()).isEqualTo("Zoe");
    await(() -> crm.bodies().stream().anyMatch(it -> it.contains("sale_created")));
    assertThat(norths.bodies()).isEmpty();
  }

  @Test
  void aWebhookIsToldOfARestoreThatLostItsHousesOnlySale() throws Exception {
    var hook = north.sendJson("PUT", "/v1/webhooks/crm", Map.of("url", crm.url()));
    crm.secret = hook.body().get("secret").asString();
    Path backup = temp.resolve("backup");
    gavel("backup", "--dir", dir, backup).succeeded();
    open(north, "n", 1);
    await(() -> !crm.bodies().isEmpty());

    gavel("down", "--dir", dir).succeeded();
    Files.move(folder.dataDir("ledger-1"), temp.resolve("lost"));
    gavel("restore", "--dir", dir, backup).succeeded();
    gavel("up", "--dir", dir, "--detach").succeeded();

    await(() -> crm.bodies().stream().anyMatch(it -> it.contains("history_lost")));
  }

  @Test
  void aHousesFirstChargeInAnotherShardDoesNotWaitForTheClustersReceiver() throws Exception {
    settleWith(north, norths);
    open(north, "n", 1);
    withdraw(north, "n", 1);
    await(() -> lotsOf(norths).size() == 1);
    LocalCluster.stop(folder, "accounts");
    String sale = "n";
    while (shardOf(north, sale) == shardOf(north, "n")) {
      sale += "n";
      open(north, sale, 1);
    }

    withdraw(north, sale, 1);
    await(
        () ->
            lotsOf(norths).size() == 2
                || north.get("/v1/house").body().toString().contains("hand-over"));
    assertThat(lotsOf(norths)).hasSize(2);
  }

  @Test
  void anUnansweredChargeStaysWithTheSystemThatMayHaveBookedIt() throws Exception {
    settleWith(north, norths);
    open(north, "n", 3);
    withdraw(north, "n", 1);
    await(() -> lotsOf(norths).size() == 1);
    norths.hangs = true;
    withdraw(north, "n", 2);
    await(() -> norths.hung.get() > 0);

    settleWith(north, souths, Map.of("new_secret", true));
    withdraw(north, "n", 3);
    await(() -> isSettled("3"));
    norths.secret = souths.secret;
    norths.mend();
    await(() -> isSettled("2"));

    assertThat(lotsOf(souths)).containsExactly("3");
    assertThat(lotsOf(norths)).containsExactly("1", "2");
  }

  @Test
  void aResendHasTheChargesThatAnAdminMovedAndNoneThatTheFormerSystemBooked() throws Exception {
    settleWith(north, norths);
    open(north, "n", 4);
    withdraw(north, "n", 1);
    await(() -> isSettled("1"));
    norths.refuses = "stl_";
    withdraw(north, "n", 2);
    withdraw(north, "n", 3);
    settleWith(north, souths);
    String moved = north.get("/v1/house/history").body().at("/changes/1/at").asString();
    withdraw(north, "n", 4);
    await(() -> isSettled("4") && (isSettled("2") || failure("/v1/house").contains("replaces")));
    assertThat(lotsOf(souths)).containsExactly("4");
    assertThat(failure("/v1/house")).contains(norths.url());

    String booked = north.get("/v1/sales/n/lots/3/settlement").body().get("id").asString();
    var word = Map.of("url", souths.url(), "replaces", norths.url(), "skip", List.of(booked));
    assertThat(north.sendJson("PUT", "/v1/house", Map.of("accounts", word)).ok()).isTrue();
    await(() -> isSettled("2") && isSettled("3"));
    assertThat(lotsOf(souths)).containsExactly("4", "2");

    souths.loseBooks();
    gavel("resend", "--dir", dir, "--house", "north", "--since", moved).succeeded();
    await(() -> north.get("/v1/sales/n/summary").body().get("unsettled").asInt() == 0);
    assertThat(lotsOf(souths)).containsExactlyInAnyOrder("2", "4");
    assertThat(lotsOf(norths)).containsExactly("1");
  }

  @Test
  void aBundledReceiverIsWatchedAsAHousesOwnToo() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.range());
    String url = "http://127.0.0.1:%d/v1/settlements".formatted(address.getPort());
    var given = north.sendJson("PUT", "/v1/house", Map.of("accounts", Map.of("url", url)));
    var secrets = List.of(given.body().at("/accounts/secret").asString());
    open(north, "n", 2);
    try (var _ = Receiver.start(address, null, temp.resolve("lost"), secrets, "", (it, _) -> it)) {
      withdraw(north, "n", 1);
      await(() -> isSettled("1"));
    }

    Path empty = temp.resolve("empty");
    try (var _ = Receiver.start(address, null, empty, secrets, "", (it, _) -> it)) {
      withdraw(north, "n", 2);
      await(() -> isSettled("2") && failure("/v1/house").contains("with --house north"));
      gavel("resend", "--dir", dir).succeeded();
      LocalCluster.stop(folder, "ledger-1");
      gavel("start", "ledger-1", "--dir", dir).succeeded();
      ArchiveIT.awaitStatus(dir, "with --house north");

      gavel("resend", "--dir", dir, "--house", "north").succeeded();
      await(() -> failure("/v1/house").isEmpty());
      await(() -> north.get("/v1/sales/n/summary").body().get("unsettled").asInt() == 0);
      assertThat(Bookings.read(empty)).filteredOn(it -> !Marks.isMark(it)).hasSize(2);
    }
  }

  private boolean isSettled(String lot) throws InterruptedException {
    JsonNode settlement = north.get("/v1/sales/n/lots/" + lot + "/settlement").body();
    return settlement.get("status").asString().equals("settled");
  }

  private PatientApi admin(String house) throws Exception {
    String token =
        gavel("token", "--dir", dir, "--house", house, "ann", "--role", "admin").succeeded();
    return new PatientApi(folder.read().gateways().getFirst(), token.strip());
  }

  private static void settleWith(PatientApi house, HouseSystem system) throws Exception {
    settleWith(house, system, Map.of());
  }

  private static void settleWith(PatientApi house, HouseSystem system, Map<String, ?> more)
      throws Exception {
    Map<String, Object> accounts = new HashMap<>(more);
    accounts.put("url", system.url());
    var answer = house.sendJson("PUT", "/v1/house", Map.of("accounts", accounts));
    system.secret = answer.body().at("/accounts/secret").asString();
  }

  private static void open(PatientApi house, String sale, int lots) throws Exception {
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

  private static void withdraw(PatientApi house, String sale, int lot) throws Exception {
    assertThat(
            house.sendJson("POST", "/v1/sales/%s/lots/%d/withdraw".formatted(sale, lot), WHY).ok())
        .isTrue();
  }

  private static int shardOf(PatientApi house, String sale) throws Exception {
    return house.get("/v1/sales/" + sale + "/owner").body().get("shard").asInt();
  }

  /** Those whose settlements it has booked, leaving out the marks of recoveries. */
  private static List<String> lotsOf(HouseSystem system) {
    return system.bodies().stream()
        .map(JsonMapper.shared()::readTree)
        .filter(body -> body.get("id").asString().startsWith("stl_"))
        .map(body -> body.get("lot").asString())
        .toList();
  }

  private String export(String house, HouseSystem system) throws IOException {
    Path file = Files.write(Files.createTempFile(temp, house, ".jsonl"), system.bodies());
    return "--house-bookings=" + house + "=" + file;
  }

  private static void await(Poll.Condition condition) throws Exception {
    assertThat(Poll.until(PATIENCE, condition)).isTrue();
  }
}
