package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without these flags a backup is only slower, so no other test would notice. */
class EncryptingFlagsIT {
  @ParameterizedTest
  @ValueSource(strings = {"archive", "backup", "restore"})
  void theCipherGoesEarlyToTheOptimisingCompiler(String name) throws Exception {
    ProcessBuilder command = Run.command(Run.GAVEL, name, "--help");
    command.environment().put("GAVEL_JAVA_OPTS", "-XX:+PrintFlagsFinal");

    assertThat(Run.of(command).succeeded())
        .containsPattern("TieredStopAtLevel += 4")
        .contains("CompileThresholdScaling,com.sun.crypto.provider.G");
  }
}
