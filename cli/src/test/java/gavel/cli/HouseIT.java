package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import gavel.accounts.Bookings;
import gavel.accounts.Receiver;
import gavel.ledger.settlement.Marks;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Houses' own receivers and webhooks. */
@Tag("faults")
class HouseIT extends TwoHouses {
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
    signIn();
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
    assertThat(
            gavel("restore", "--archive", dir.resolve("archive"), "--whole-archive", "--dir", dir)
                .succeeded())
        .contains("calls no house");
    gavel("up", "--dir", dir, "--detach").succeeded();
    withdraw(north, "n", 3);
    await(() -> lotsOf(norths).size() > 2 || failure("/v1/house").contains("rehearsal"));
    assertThat(lotsOf(norths)).hasSize(2);
    await(() -> failure("/v1/webhooks/crm").contains("rehearsal"));
    assertThat(crm.bodies()).hasSize(1);
    assertThat(north.get("/v1/events?after=now").body().has("rehearsal")).isTrue();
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
      var tooLate = gavel("resend", "--dir", dir, "--house", "north", "--since", Instant.now());
      assertThat(tooLate.succeeded()).contains("the status goes on saying so");
      LocalCluster.stop(folder, "ledger-1");
      gavel("start", "ledger-1", "--dir", dir).succeeded();
      ArchiveIT.awaitStatus(dir, "with --house north");

      gavel("resend", "--dir", dir, "--house", "north").succeeded();
      await(() -> failure("/v1/house").isEmpty());
      await(() -> north.get("/v1/sales/n/summary").body().get("unsettled").asInt() == 0);
      assertThat(Bookings.read(empty)).filteredOn(it -> !Marks.isMark(it)).hasSize(2);
    }
  }
}
