package gavel.ledger.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts in {@code resources/leases}. An indented line is the expected output of the
 * command above it, and {@link ScriptedShard} has the commands. {@code -Drewrite} updates the
 * files.
 */
class LeasesTest {
  static List<Path> scripts() throws IOException {
    try (var files = Files.list(Path.of("src/test/resources/leases"))) {
      return files.sorted().toList();
    }
  }

  @Test
  void aGatewayThatKeepsRefusingLosesItsLeaseThoughOwnersChange() {
    List<String> said = new ArrayList<>();
    var shard = new ScriptedShard(said::add);
    String script = "start a b c;run 1;open-lots;c keeps-refusing s" + ";run 8;hand-over".repeat(4);
    List.of(script.split(";")).forEach(line -> shard.execute(List.of(line.split(" "))));

    assertThat(said).anyMatch(line -> line.contains("log a gap for s"));
    assertThat(said).anyMatch(line -> line.contains("c REVOKED"));
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void aScriptGivesItsOutput(Path script) throws IOException {
    var transcript = new StringBuilder();
    var shard = new ScriptedShard(line -> transcript.append("  ").append(line).append('\n'));
    for (String line : Files.readAllLines(script)) {
      if (!line.startsWith(" ")) {
        transcript.append(line).append('\n');
        if (!line.isEmpty() && !line.startsWith("#")) {
          shard.execute(List.of(line.split(" ")));
        }
      }
    }
    if (Boolean.getBoolean("rewrite")) {
      Files.writeString(script, transcript);
    }
    assertThat(script).hasContent(transcript.toString());
  }
}
