package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM ignores a cache that does not fit, so only these tests would notice. */
class PrepareIT {
  @TempDir Path folder;

  @BeforeAll
  static void prepare() throws Exception {
    Run.gavel("prepare").succeeded();
  }

  @Test
  void aCopyOfAnInstallationStartsEachServerFromItsCache() throws Exception {
    Path copy = copy();
    for (String role : List.of("ledger", "gateway", "broadcaster")) {
      Run run = run(copy, "-XX:AOTMode=on -Xlog:class+load,aot+codecache+init", role, "--help");
      assertThat(run.succeeded())
          .contains("gavel.cli.Gavel source: shared objects file")
          .doesNotContain("AOT code entries");
      assertThat(run.err()).isEmpty();
    }
    assertThat(run(copy, "-Xlog:class+load", "ledger", "--help").succeeded())
        .contains("s3.DefaultS3Client source: shared objects file");
  }

  @Test
  void aServerThatIsNotYetPreparedPrintsOnlyItsHelp() throws Exception {
    Path copy = copy();
    Files.move(cacheIn(copy), folder.resolve("elsewhere"));

    assertThat(run(copy, "", "gateway", "--help").succeeded()).startsWith("Usage: gavel gateway");
  }

  @Test
  void theRecordingReachedTheBidsAndTheSettlements() throws Exception {
    Path cache = cacheIn(Run.GAVEL.resolveSibling("."));
    assertThat(Files.readAllLines(cache.resolve("ledger.classes")))
        .contains("gavel.auction.bidding.Bidding", "gavel.auction.settlement.Settlements")
        .contains("gavel.transport.Tls", "gavel.ledger.archive.StreamEnd");
    assertThat(Files.readAllLines(cache.resolve("gateway.classes")))
        .contains("gavel.gateway.fanout.Screen", "gavel.catalogue.Amounts");
    assertThat(Files.readAllLines(cache.resolve("broadcaster.classes")))
        .contains("gavel.gateway.broadcaster.Tls", "gavel.protocol.bids.SentBidsEncoder");
  }

  @Test
  void aChangedJarIsPreparedForAgainButAFailureIsNotRepeatedAtEachStart() throws Exception {
    Path copy = copy();
    try (Stream<Path> jars = Files.list(copy.resolve("lib"))) {
      Files.setLastModifiedTime(jars.findAny().orElseThrow(), FileTime.fromMillis(0));
    }
    Files.writeString(copy.resolve("jvm/accounts.args"), "-XX:NoSuchFlag");

    assertThat(run(copy, "", "gateway").err())
        .contains("could not prepare", "going on unprepared", "Missing required option");
    assertThat(run(copy, "", "gateway").err())
        .contains("failed before", "going on unprepared", "Missing required option")
        .doesNotContain("could not prepare");
  }

  @Test
  void aCacheThatACopyLeftWithHolesIsNeverUsed() throws Exception {
    Path copy = copy();
    try (var cache =
        FileChannel.open(cacheIn(copy).resolve("ledger.aot"), StandardOpenOption.WRITE)) {
      cache.write(ByteBuffer.allocate(20 << 20), 3 << 20);
    }
    // Only so that the test need not wait for a new one.
    Files.writeString(copy.resolve("jvm/accounts.args"), "-XX:NoSuchFlag");

    assertThat(run(copy, "", "ledger").err())
        .contains("preparing the servers", "Missing required option");
  }

  @Test
  void aNodeOfTheTrainingRunEndsWithTheCommandThatStartedIt() throws Exception {
    Secrets.generate(folder.resolve("secrets"));
    ProcessBuilder node =
        Run.command(
            Run.GAVEL, "accounts", "--data=books", "--secrets=secrets", "--listen=127.0.0.1:0");
    node.environment().put("GAVEL_JAVA_OPTS", Tether.FLAG);
    Process process = node.directory(folder.toFile()).start();
    try {
      assertThat(process.errorReader().lines().anyMatch(line -> line.contains("started"))).isTrue();
      process.getOutputStream().close();
      assertThat(process.waitFor(Duration.ofMinutes(2))).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  private Path copy() throws Exception {
    Path copy = folder.resolve("a copy");
    Run.of(Run.command(Path.of("cp"), "-a", Run.GAVEL.resolveSibling("."), copy)).succeeded();
    return copy;
  }

  private static Run run(Path home, String flags, Object... arguments) throws Exception {
    ProcessBuilder command = Run.command(home.resolve("gavel"), arguments);
    command.environment().remove("GAVEL_PREPARE");
    command.environment().put("GAVEL_JAVA_OPTS", flags);
    return Run.of(command);
  }

  private static Path cacheIn(Path home) throws IOException {
    try (var found = Files.newDirectoryStream(home.resolve("jvm"), "prepared-*")) {
      return found.iterator().next();
    }
  }
}
