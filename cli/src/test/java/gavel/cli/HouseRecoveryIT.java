package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.accounts.Bookings;
import gavel.ledger.settlement.Marks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** A recovery holds a house until its own systems' books are known to be whole. */
@Tag("faults")
class HouseRecoveryIT extends TwoHouses {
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
    signIn();
    gavel("up", "--dir", dir, "--detach").succeeded();
    assertThat(failure("/v1/house")).contains("lost the address");
    withdraw(south, shared, 1);
    await(() -> clustersLots().size() == 1);
    var terms = Map.of("title", "T", "currency", "GBP");
    assertThat(south.api().sendJson("PUT", "/v1/sales/new", terms).body().get("code").asString())
        .isEqualTo("recovering");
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
    gavel("restore", archive, "--incomplete-bookings", "--dir", dir)
        .failedWithOneLine("a house's own receiver");
    gavel("restore", archive, "--whole-archive", first, "--dir", dir)
        .failedWithOneLine("needs --bookings");
    gavel("restore", archive, "--whole-archive", "--call-houses", "--dir", dir).succeeded();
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
    assertThat(clustersLots()).containsExactlyInAnyOrder(shared + "/1");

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withTheMarksWaivedNoUrlIsTakenForTheLostOne(boolean atTheRestore) throws Exception {
    var terms = Map.of("title", "T", "currency", "GBP", "kind", "live");
    north.sendJson("PUT", "/v1/sales/n", terms);
    north.sendJson("PUT", "/v1/sales/n/lots/1", Map.of("title", "Jug", "opening", 100));
    north.sendJson("PUT", "/v1/sales/n/bidders/ada", Map.of("status", "approved"));
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    settleWith(north, norths);
    assertThat(north.sendJson("POST", "/v1/sales/n/end", WHY).ok()).isTrue();
    await(() -> isSettled("1"));
    settleWith(north, souths);

    String waiver = "--incomplete-house-bookings=north";
    String books = export("north", norths);
    restore(backup, atTheRestore ? new String[] {books, waiver} : new String[] {books});
    gavel("up", "--dir", dir, "--detach").succeeded();
    settleWith(north, souths);
    if (!atTheRestore) {
      gavel("vouch", "--dir", dir, waiver).succeeded();
    }
    var afterSale = Map.of("bidder", "ada", "hammer", 100, "reason", "x");
    assertThat(north.sendJson("POST", "/v1/sales/n/lots/1/adjustments", afterSale).ok()).isTrue();
    open(north, "new", 2);
    withdraw(north, "new", 2);
    await(() -> lotsOf(souths).contains("2"));
    await(() -> chargesAda(souths) || failure("/v1/house").contains("lost-"));
    assertThat(chargesAda(souths)).isFalse();

    String lost = failure("/v1/house").replaceFirst(".*(lost-\\S+).*", "$1");
    settleWith(north, norths, Map.of("replaces", lost));
    settleWith(north, souths);
    await(() -> chargesAda(norths));
    gavel("vouch", "--dir", dir, waiver).succeeded();
    gavel("resend", "--dir", dir, "--house", "north", "--since", Instant.EPOCH).succeeded();
    for (String sale : List.of("/v1/sales/n", "/v1/sales/new")) {
      await(() -> north.get(sale + "/summary").body().get("unsettled").asInt() == 0);
    }
    assertThat(lotsOf(norths)).containsOnly("1");
    assertThat(lotsOf(souths)).containsOnly("2");
    assertThat(chargesAda(souths)).isFalse();
  }

  private static boolean chargesAda(HouseSystem system) {
    return system.bodies().stream().anyMatch(it -> it.contains("\"ada\""));
  }

  private void restore(Path backup, String... options) throws Exception {
    Run.discardCluster(dir);
    Files.move(folder.dataDir("ledger-1"), Files.createTempDirectory(temp, "lost").resolve("data"));
    gavel(Stream.concat(Stream.of("restore", backup, "--dir", dir), Stream.of(options)).toArray())
        .succeeded();
    signIn();
  }

  @Test
  void noHouseTakesTheIdOfASaleThatAHeldHouseMayHaveLost() throws Exception {
    settleWith(north, norths);
    open(south, "s", 1);
    open(north, "n", 1);
    withdraw(north, "n", 1);
    await(() -> isSettled("1"));
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    String early = export("north", norths);
    open(north, "lost", 1);
    withdraw(north, "lost", 1);
    await(() -> lotsOf(norths).size() == 2);
    restore(backup, early);
    gavel("up", "--dir", dir, "--detach").succeeded();
    assertThat(south.get("/v1/sales/s/lots/1").ok()).isTrue();

    var terms = Map.of("title", "T", "currency", "GBP");
    for (PatientApi house : List.of(south, north)) {
      var answer = house.api().sendJson("PUT", "/v1/sales/lost", terms);
      assertThat(answer.body().get("code").asString()).isEqualTo("recovering");
    }

    int marks = shards();
    await(() -> marksOf(norths) >= marks);
    gavel("vouch", "--dir", dir, export("north", norths)).succeeded();
    assertThat(south.sendJson("PUT", "/v1/sales/lost", terms).status()).isEqualTo(409);
    open(south, "new", 1);
    withdraw(south, "new", 1);
    await(() -> clustersLots().equals(List.of("new/1")));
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
    signIn();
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
    signIn();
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
    signIn();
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
}
