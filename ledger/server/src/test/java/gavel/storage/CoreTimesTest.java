package gavel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreTimesTest {
  private static final CoreTimes BOOT = new CoreTimes(0, 0, 0);

  @Test
  void onlyTheCoresThatTheProcessMayUseCount(@TempDir Path proc) throws IOException {
    Files.createDirectory(proc.resolve("self"));
    Files.writeString(
        proc.resolve("self/status"), "Cpus_allowed:\t1,00000002\nCpus_allowed_list:\t1,32\n");
    Files.writeString(proc.resolve("self/stat"), "7 (a) b) S 1 7 7 0 -1 0 9 9 9 9 20 13 0 0 20\n");
    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  150 1 20 103 2 4 6 14 50 0
        cpu0 0 0 0 100 0 0 0 0 0 0
        cpu1 75 1 10 1 1 2 3 7 50 0
        cpu32 75 0 10 2 1 2 3 7 0 0
        intr 1 2 3
        """);

    assertThat(CoreTimes.read(proc)).isEqualTo(new CoreTimes(200, 5, 33));
  }

  @Test
  void aSystemWithoutTheFilesSaysNothing(@TempDir Path proc) {
    assertThat(CoreTimes.read(proc)).isNull();
  }

  @Test
  void crowdedMeansFullOfOtherProgramsWork() {
    assertThat(new CoreTimes(200, 0, 33).isCrowdedSince(BOOT)).isTrue();
    assertThat(new CoreTimes(200, 0, 150).isCrowdedSince(BOOT)).as("its own storm").isFalse();
    assertThat(new CoreTimes(200, 20, 33).isCrowdedSince(BOOT)).as("room to spare").isFalse();
    assertThat(BOOT.isCrowdedSince(BOOT)).as("counters that stand still").isFalse();
  }
}
