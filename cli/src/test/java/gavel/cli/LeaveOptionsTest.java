package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The secrets are missing, so options that are accepted end in status 1, with no call made. */
class LeaveOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "--name ledger-1 --zone=a --data /var/lib/gavel, 1",
    "--ledger 127.0.0.1:1, 2",
    "--name ledger-1 127.0.0.1:1, 2"
  })
  void leaveTakesOnlyALedgersOptions(String options, int status, @TempDir Path temp) {
    String[] words = ("leave " + options + " --secrets=" + temp.resolve("none")).split(" ", 0);

    assertThat(Gavel.run(words)).isEqualTo(status);
  }
}
