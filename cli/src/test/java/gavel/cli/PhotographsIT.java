package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.awt.image.BufferedImage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A local cluster loses its store of photographs, and then its archive and its disks as well. */
@Tag("faults")
class PhotographsIT {
  private static final String SALE = "/v1/sales/spring";

  @TempDir Path temp;

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(temp.resolve("cluster"));
  }

  @Test
  void aConfirmedPhotographComesBackFromTheArchiveOrFromABackup() throws Exception {
    Path dir = temp.resolve("cluster");
    Run.smallCluster(dir, "--ledgers=1");
    var folder = CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
    String gateway = folder.read().gateways().getFirst();
    var staff = new PatientApi(gateway, folder.read().staffToken());
    staff.sendJson("PUT", SALE, Map.of("title", "Spring", "currency", "GBP", "kind", "live"));
    staff.sendJson("PUT", SALE + "/lots/1", Map.of("title", "Vase", "opening", 1000));
    Path shoot = Files.createDirectory(temp.resolve("shoot"));
    var picture = new BufferedImage(64, 48, BufferedImage.TYPE_INT_RGB);
    ImageIO.write(picture, "jpg", shoot.resolve("1.jpg").toFile());
    gavel("photos", shoot, "--sale=spring", "--dir", dir).succeeded();
    String large = gateway + staff.get(SALE + "/lots/1/entry").body().at("/images/0").asString();
    Path backup = temp.resolve("backup");
    assertThat(gavel("backup", backup, "--dir", dir).succeeded()).contains("photographs: 5");

    Path copy = onlyFile(dir.resolve("archive/photographs"), "-small.jpg");
    byte[] whole = Files.readAllBytes(copy);
    Files.write(copy, Arrays.copyOf(whole, whole.length / 2));
    // The archive has the lot's images a moment after they are confirmed.
    String said = check(dir);
    for (int tries = 0; tries < 20 && said.contains("has every photograph"); tries++) {
      said = check(dir);
    }
    assertThat(said).contains("photographs of the sales [spring]");
    Files.write(copy, whole);
    assertThat(check(dir)).contains("has every photograph");

    // A gateway keeps what it has served, so each step asks for another size.
    lose(folder.photographsDir());
    Files.createDirectory(folder.photographsDir());
    Run empty = gavel("backup", temp.resolve("empty"), "--dir", dir);
    assertThat(empty.status()).isEqualTo(3);
    assertThat(empty.err()).contains("lacks photographs of the sales [spring]");
    assertThat(isServed(large)).isTrue();

    lose(dir.resolve("archive/photographs"));
    assertThat(check(dir)).contains("photographs of the sales [spring]");
    String medium = large.replace("large", "medium");
    assertThat(isServed(medium)).isFalse();
    gavel("restore", backup, "--photographs", folder.photographsDir(), "--dir", dir).succeeded();
    assertThat(isServed(medium)).isTrue();

    Run.discardCluster(dir);
    lose(folder.photographsDir());
    lose(dir.resolve("archive"));
    lose(folder.dataDir("ledger-1"));
    assertThat(gavel("restore", backup, "--dir", dir).succeeded()).contains("lacked 5");
    gavel("up", "--dir", dir, "--detach").succeeded();
    var impatient = new ApiClient(gateway, folder.read().staffToken()).keyed("autumn");
    var autumn =
        impatient.sendJson("PUT", "/v1/sales/autumn", Map.of("title", "A", "currency", "GBP"));
    assertThat(autumn.ok()).as("a new sale, as soon as it is up: %s", autumn).isTrue();
    assertThat(isServed(large.replace("large", "small"))).isTrue();
  }

  private static String check(Path dir) throws Exception {
    Run run = gavel("restore", "--archive", dir.resolve("archive"), "--check", "--dir", dir);
    assertThat(run.status())
        .as("%s", run)
        .isEqualTo(run.out().contains("has every photograph") ? 0 : 3);
    return run.out();
  }

  private static Path onlyFile(Path folder, String ending) throws IOException {
    try (var files = Files.walk(folder)) {
      return files.filter(it -> it.toString().endsWith(ending)).findAny().orElseThrow();
    }
  }

  private void lose(Path folder) throws IOException {
    Files.move(folder, Files.createTempDirectory(temp, "lost").resolve("folder"));
  }

  private static boolean isServed(String url) throws IOException {
    try (var jpeg = URI.create(url).toURL().openStream()) {
      return ImageIO.read(jpeg).getWidth() == 64;
    } catch (FileNotFoundException _) {
      return false;
    }
  }
}
