package gavel.cli.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.cli.operator.RestoreCommand;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The files that operators hand to commands. */
class FileFuzzTest {
  /** Format 1, of the demo sales after a few bids. */
  private static final Path BACKUP = Path.of("src/test/resources/demo.backup");

  private final Damage damage = new Damage();
  @TempDir Path temp;

  @Test
  void aDamagedBackupIsRefusedUnlessItsContentIsWhole() throws Exception {
    byte[] good = Files.readAllBytes(BACKUP);
    assertThat(restores(good)).isTrue();
    for (int round = 0; round < Damage.rounds(150); round++) {
      if (restores(damage.bytes(good))) {
        assertThat(unpacked(temp.resolve("backup"))).isEqualTo(unpacked(BACKUP));
      }
    }
  }

  @Test
  void damageUnderAGoodChecksumIsRestoredOrRefused() throws Exception {
    byte[] content = unpacked(BACKUP);
    int refused = 0;
    for (int round = 0; round < Damage.rounds(60); round++) {
      var packed = new ByteArrayOutputStream();
      try (var gzip = new GZIPOutputStream(packed)) {
        gzip.write(damage.bytes(content));
      }
      refused += restores(packed.toByteArray()) ? 0 : 1;
    }
    assertThat(refused).isPositive();
  }

  /** A refusal must be in words, and leave the folder ready for another try. */
  private boolean restores(byte[] backup, String... more) throws Exception {
    Path file = Files.write(temp.resolve("backup"), backup);
    Path bookings = Files.writeString(temp.resolve("bookings"), "");
    Path data = Files.createTempDirectory(temp, "data");
    var restore = new RestoreCommand();
    Stream<String> words =
        Stream.of(
            file.toString(),
            "--name=a",
            "--data=" + data,
            "--bookings=" + bookings,
            "--incomplete-bookings");
    new CommandLine(restore)
        .setOut(new PrintWriter(new StringWriter()))
        .parseArgs(Stream.concat(words, Stream.of(more)).toArray(String[]::new));
    try {
      return restore.call() == 0;
    } catch (CommandFailure refusal) {
      assertThat(List.of(data.resolve("log"), data.resolve("state"))).noneMatch(Files::exists);
      // A backup this old has no signature, so the operator must vouch for it.
      String[] advice = String.valueOf(refusal.getMessage()).split(" give --digest ", 2);
      if (more.length == 0 && advice.length == 2) {
        return restores(backup, "--digest", advice[1]);
      }
      assertThat(refusal).hasMessageContaining("not a backup");
      return false;
    } finally {
      try (var written = Files.walk(data)) {
        for (Path path : written.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private static byte[] unpacked(Path file) throws Exception {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return in.readAllBytes();
    }
  }

  @Test
  void aSecretsFileNeverYieldsAnEmptySecret() throws Exception {
    Path file = temp.resolve("secrets");
    for (int round = 0; round < Damage.rounds(1_000); round++) {
      String text = damage.text("token=one\ncluster=" + "new".repeat(12) + ", old\n");
      Files.writeString(file, text, ISO_8859_1);
      try {
        assertThat(Secrets.read(file).cluster()).as(text).isNotEmpty().doesNotContain("");
      } catch (CommandFailure refusal) {
        assertThat(refusal).hasMessageContaining(file.toString());
      }
    }
  }
}
