package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.ObjectStore;
import gavel.storage.archive.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster loses every ledger's disk, with the archive that it has by default. */
@Tag("faults")
class ArchiveIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String SALE = "/v1/sales/spring";
  private static final Map<String, String> WHY = Map.of("reason", "x");
  private static final Map<String, Object> SPEC =
      Map.of("title", "Vase", "opening", 1000, "ends_at", "2099-01-01T00:00:00.000Z");

  @TempDir Path temp;

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(temp.resolve("cluster"));
  }

  @Test
  void itComesBackWithNoBookingsAndSettlesNothingThatTheArchiveLacks() throws Exception {
    Path dir = temp.resolve("cluster");
    Path archive = dir.resolve("archive");
    gavel("up", "--dir", dir, "--port", FreePorts.range(), "--gateways", 1, "--no-demo", "--detach")
        .succeeded();
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    var staff = new PatientApi(folder.read().gateways().getFirst(), folder.read().staffToken());
    assertThat(staff.sendJson("PUT", SALE, Map.of("title", "Spring", "currency", "GBP")).ok())
        .isTrue();
    for (int lot = 1; lot <= 3; lot++) {
      assertThat(staff.sendJson("PUT", SALE + "/lots/" + lot, SPEC).ok()).isTrue();
    }
    awaitStatus(dir, "\"restorable\":true,\"lag_ms\":0");

    Set<Path> older = objectsIn(archive);
    Files.move(archive, temp.resolve("unmounted"));
    assertThat(staff.sendJson("POST", SALE + "/lots/1/withdraw", WHY).ok()).isTrue();
    awaitStatus(dir, "there is no folder");
    assertThat(isSettled(staff, 1)).isFalse();
    Files.move(temp.resolve("unmounted"), archive);
    assertThat(Poll.until(PATIENCE, () -> isSettled(staff, 1))).isTrue();

    assertThat(gavel("restore", "--archive", archive, "--check", "--dir", dir).succeeded())
        .contains("with no bookings", "sales: 1");
    String[] running = {
      "--ledger=" + folder.read().nodes(ClusterFile.Role.LEDGER).getFirst().address(),
      "--secrets=" + dir.resolve("secrets")
    };
    assertThat(
            gavel("restore", "--archive", archive, "--check", running[0], running[1]).succeeded())
        .doesNotContain("not compared");
    Path lagging = temp.resolve("lagging");
    for (Path object : older) {
      Files.createDirectories(lagging.resolve(object).getParent());
      Files.copy(archive.resolve(object), lagging.resolve(object));
    }
    gavel("restore", "--archive", lagging, "--check", running[0], running[1])
        .failedWithOneLine("the books have a close");
    gavel("restore", "--archive", lagging, "--check", "--dir", dir)
        .failedWithOneLine("the books have a close");
    Object[] rival = {
      "restore", "--archive", archive, "--dir", dir, "--name", "l", "--data", temp.resolve("rival")
    };
    gavel(rival).failedWithOneLine("still runs with this archive");
    // Nothing answers through a copy, just as nothing would whose nodes had lost the store.
    gavel(
            "restore",
            "--archive",
            lagging,
            "--dir",
            dir,
            "--name=l",
            "--data",
            temp.resolve("rival"))
        .failedWithOneLine("still runs on ledger-1, ledger-2, ledger-3");
    String secrets = Files.readString(dir.resolve("secrets"));
    Path other =
        Files.writeString(
            temp.resolve("other"), secrets.replaceFirst("(?m)^cluster=", "cluster=another-"));
    gavel(
            "restore",
            "--archive",
            archive,
            "--secrets",
            other,
            "--name",
            "l",
            "--data",
            temp.resolve("rival"))
        .failedWithOneLine("still runs with this archive");
    Run.discardCluster(dir);
    gavel("restore", "--archive", archive, "--dir", dir).failedWithOneLine("holds data");
    for (ClusterFile.Node node : folder.read().nodes(ClusterFile.Role.LEDGER)) {
      Files.move(folder.dataDir(node.name()), temp.resolve(node.name()));
    }
    refusesDamageBeforeItSeals(dir, archive);
    gavel("restore", "--archive", lagging, "--dir", dir)
        .failedWithOneLine("the books have a close");
    assertThat(gavel("restore", "--archive", archive, "--dir", dir).succeeded())
        .contains("The last entry is of 2");
    gavel(rival).failedWithOneLine("another restore claimed");

    // As if the command had been killed with one folder still to finish.
    Files.createFile(folder.dataDir("ledger-2").resolve("RESTORING"));
    assertThat(gavel("restore", "--archive", archive, "--dir", dir).succeeded())
        .contains("Going on");
    gavel("up", "--dir", dir, "--detach").succeeded();

    assertThat(isSettled(staff, 1)).isTrue();
    assertThat(staff.get(SALE).body().get("paused").asBoolean()).isTrue();
    assertThat(staff.sendJson("POST", SALE + "/resume", WHY).ok()).isTrue();
    assertThat(staff.sendJson("POST", SALE + "/lots/2/withdraw", WHY).ok()).isTrue();
    assertThat(Poll.until(PATIENCE, () -> isSettled(staff, 2))).isTrue();

    vouchForADiskThatLacksAClose(dir, folder, staff);
  }

  @Test
  void restoresFromTheArchiveAndFromABackupEachOutrankTheOneBefore() throws Exception {
    Path dir = temp.resolve("cluster");
    Run.smallCluster(dir, "--ledgers=1");
    awaitStatus(dir, "\"restorable\":true,\"lag_ms\":0");
    String original = clusterId(dir);
    Path backup = temp.resolve("backup");
    gavel("backup", backup, "--dir", dir).succeeded();
    String archive = "--archive=" + dir.resolve("archive");

    long first = epochOfRestore(dir, archive);
    long second = epochOfRestore(dir, backup);
    assertThat(second).isGreaterThan(first);

    gavel("up", "--dir", dir, "--detach").succeeded();
    awaitStatus(dir, "\"restorable\":true,\"lag_ms\":0");
    assertThat(epochOfRestore(dir, archive, "--cluster", original)).isGreaterThan(second);
  }

  @Test
  void theCheckKeepsALostClustersFolderUntilEveryShardHasArchivedAnew() throws Exception {
    Path dir = temp.resolve("cluster");
    Path archive = dir.resolve("archive");
    Object[] check = {"restore", "--archive", archive, "--check", "--dir", dir};
    Run.smallCluster(dir, "--ledgers=1");
    awaitStatus(dir, "\"restorable\":true,\"lag_ms\":0");
    String keep = "Keep the folders [%s/]".formatted(clusterId(dir));

    epochOfRestore(dir, "--archive", archive);
    assertThat(gavel(check).succeeded()).contains(keep);

    gavel("up", "--dir", dir, "--detach").succeeded();
    Path runs = archive.resolve(clusterId(dir)).resolve("runs");
    awaitStatus(dir, "\"restorable\":true,\"lag_ms\":0");
    assertThat(gavel(check).succeeded()).contains("No past sale needs");

    // As if the last shard's first snapshot were still under way.
    Run.discardCluster(dir);
    try (var shards = Files.list(runs)) {
      Files.move(shards.max(Path::compareTo).orElseThrow(), temp.resolve("unwritten"));
    }
    assertThat(gavel(check).succeeded()).contains(keep);
  }

  private static String clusterId(Path dir) throws Exception {
    String status = gavel("status", "--json", "--dir", dir).out();
    return JsonMapper.shared().readTree(status).get("cluster_id").asString();
  }

  private long epochOfRestore(Path dir, Object... source) throws Exception {
    Run.discardCluster(dir);
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    Files.move(folder.dataDir("ledger-1"), Files.createTempDirectory(temp, "lost").resolve("data"));
    List<Object> words = new ArrayList<>(List.of("restore", "--dir", dir));
    words.addAll(List.of(source));
    return OperationsIT.epochIn(gavel(words.toArray()).succeeded());
  }

  /** The old disks may be the last good copy, and a seal would shut them out. */
  private void refusesDamageBeforeItSeals(Path dir, Path archive) throws Exception {
    ObjectStore store =
        Stores.open(archive.toString(), Secrets.read(dir.resolve("secrets")).archive());
    List<String> snapshots = new ArrayList<>();
    for (Path object : objectsIn(archive)) {
      if (object.toString().contains("/runs/%016x/".formatted(1))) {
        var run = gavel.protocol.archive.Run.parseFrom(store.get(object.toString()));
        if (run.hasSnapshot()) {
          snapshots.add(run.getSnapshot().getPrefix());
        }
      }
    }
    Path damaged = temp.resolve("damaged");
    for (Path object : objectsIn(archive)) {
      if (snapshots.stream().noneMatch(object.toString()::contains)) {
        Files.createDirectories(damaged.resolve(object).getParent());
        Files.copy(archive.resolve(object), damaged.resolve(object));
      }
    }
    assertThat(gavel("restore", "--archive", damaged, "--dir", dir).err())
        .contains("cannot be restored");
    assertThat(objectsIn(damaged)).noneMatch(it -> it.endsWith("sealed"));
  }

  private void vouchForADiskThatLacksAClose(Path dir, ClusterFolder folder, PatientApi staff)
      throws Exception {
    try (var books = new HouseSystem()) {
      String token =
          gavel("token", "--dir", dir, "--house=south", "ann", "--role=admin").succeeded();
      var south = new PatientApi(folder.read().gateways().getFirst(), token.strip());
      assertThat(
              south
                  .sendJson("PUT", "/v1/house", Map.of("accounts", Map.of("url", books.url())))
                  .ok())
          .isTrue();
    }
    LocalCluster.stop(folder, "ledger-3");
    assertThat(staff.sendJson("PUT", SALE + "/lots/4", SPEC).ok()).isTrue();
    assertThat(staff.sendJson("POST", SALE + "/lots/3/withdraw", WHY).ok()).isTrue();
    assertThat(Poll.until(PATIENCE, () -> isSettled(staff, 3))).isTrue();
    for (String lost : List.of("ledger-1", "ledger-2")) {
      LocalCluster.stop(folder, lost);
      Files.move(folder.dataDir(lost), temp.resolve("lost " + lost));
    }
    for (ClusterFile.Node node : folder.read().nodes(ClusterFile.Role.LEDGER)) {
      gavel("start", node.name(), "--dir", dir).succeeded();
    }
    awaitStatus(dir, "lacks entries that the archive has");

    String survivor = folder.read().nodes(ClusterFile.Role.LEDGER).getLast().address();
    String[] cluster = {"--ledger=" + survivor, "--secrets=" + dir.resolve("secrets")};
    Run refused = gavel("vouch", "--lost", "ledger-1,ledger-2", cluster[0], cluster[1]);
    assertThat(refused.out()).contains("--whole-archive");
    assertThat(refused.err()).contains("give --bookings");
    assertThat(gavel("vouch", "--whole-archive", cluster[0], cluster[1]).succeeded())
        .contains("no bookings are needed");
    assertThat(staff.sendJson("POST", SALE + "/resume", WHY).ok()).isTrue();
    assertThat(Poll.until(PATIENCE, () -> isSettled(staff, 3))).isTrue();
    assertThat(staff.get(SALE + "/lots/4").ok()).as("a lot that only the archive had").isTrue();
  }

  private static Set<Path> objectsIn(Path archive) throws IOException {
    Set<Path> objects = new HashSet<>();
    try (var entries = Files.newDirectoryStream(archive, "[!.]*")) {
      for (Path entry : entries) {
        if (Files.isDirectory(entry)) {
          objectsIn(entry).forEach(it -> objects.add(entry.getFileName().resolve(it)));
        } else {
          objects.add(entry.getFileName());
        }
      }
    }
    return objects;
  }

  private static boolean isSettled(PatientApi staff, int lot) throws InterruptedException {
    String path = SALE + "/lots/" + lot + "/settlement";
    return staff.get(path).body().path("status").asString("").equals("settled");
  }

  static void awaitStatus(Path dir, String words) throws InterruptedException {
    PatientApi.first(
        () -> {
          try {
            return gavel("status", "--json", "--dir", dir).out();
          } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
          }
        },
        status -> status.contains(words));
  }
}
