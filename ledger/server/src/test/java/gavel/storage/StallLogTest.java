package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.storage.StallLog.Stall;
import gavel.storage.StallLog.Usage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallLogTest {
  private final List<Stall> stalls = new ArrayList<>();

  @Test
  void onlyALongStallIsReportedAndWithItsOwnUsage() {
    var log = new StallLog(0, new Usage(1000, 1000), stalls::add);
    log.check(299, new Usage(1020, 1270));
    log.check(899, new Usage(1060, 1820));
    log.check(999, new Usage(1070, 1830));

    assertThat(stalls).containsExactly(new Stall(500, new Usage(40, 550)));
  }

  @Test
  void aSystemThatKeepsNoUsageStillGetsTheLength() {
    new StallLog(0, null, stalls::add).check(600, null);

    assertThat(stalls).containsExactly(new Stall(500, null));
  }
}
