package gavel.ports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Fails when a deadline changes and the manual's row for it does not. */
class LimitsPageTest {
  @Test
  void theManualGivesTodaysDeadlines() throws IOException {
    assertThat(Files.readString(Path.of("../../docs/limits.md")))
        .contains(
            row("an answer or an error within", Deadlines.ANSWER),
            row("while its shard changes owner", Deadlines.FAILOVER),
            row("or the gateway is cut off from it", Deadlines.OUTAGE_CALL),
            row("before it gets `overloaded`", Deadlines.QUEUE),
            row("before it gets `outcome_unknown`", Deadlines.UNDECIDED),
            row("(`--election-ms`)", Deadlines.ELECTION),
            row("between nodes is closed after", Deadlines.DEAD_LINK),
            row("keeps a lot open for at least", Deadlines.GAP),
            row("lease expires after", Deadlines.SILENCE),
            row("its round trip exceeds", Deadlines.LAG),
            row("this much sickness", Deadlines.SICKNESS),
            row("have this long to move", Deadlines.NOTICE),
            row("again within a minute", Deadlines.SECOND_SPELL),
            row("The same, the third time", Deadlines.LAST_SPELL),
            row("after its last bidder for", Deadlines.VISIT));
  }

  private static String row(String endOfFirstCell, long millis) {
    return endOfFirstCell + " | " + time(millis) + " |";
  }

  private static String time(long millis) {
    if (millis < 1000) {
      return millis + " ms";
    }
    if (millis % 60_000 == 0) {
      return millis / 60_000 + " minutes";
    }
    return BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString() + " s";
  }
}
