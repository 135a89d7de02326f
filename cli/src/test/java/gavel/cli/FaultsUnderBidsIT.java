package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Faults of real processes, judged by what clients were told and never by how soon. */
@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class FaultsUnderBidsIT {
  private static final long SEED = Long.getLong("gavel.seed", 1);
  private static final int STORM = 20_000;
  private static final int FEW = 900;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @AfterEach
  void down() throws Exception {
    Run.discardCluster(dir);
  }

  @Test
  void theOwnerDiesAtThePeakOfAFullStormAndAnotherWhileLotsClose() throws Exception {
    up(3);
    play("hot-lot", "kill-owner", STORM);
    play("hot-lot", "kill-owner-closing", FEW);
  }

  @Test
  void theOwnerPausesForEightSecondsAcrossTheClose() throws Exception {
    up(3);
    play("hot-lot", "pause-owner", FEW);
  }

  @Test
  void theOwnerAndThenItsFollowersStallAcrossAHardClose() throws Exception {
    up(3);
    for (String fault : List.of("stall-owner", "stall-followers")) {
      JsonNode figures = play("hard-close", fault, FEW);
      // An election or a stalled gateway rightly moves the end past the last bid.
      if (figures.required("outage_extensions").intValue() == 0) {
        assertThat(figures.required("sent_after_end").intValue()).isPositive();
      }
    }
  }

  @Test
  void theOwnersLinksAreCut() throws Exception {
    up(3);
    if (!System.getProperty("user.name").equals("root")) {
      Gate.skipOutside("only root can cut links");
    }
    play("hot-lot", "cut-owner", FEW);
  }

  @Test
  void fiveReplicasLoseTheirOwnerAndThenTheirQuorum() throws Exception {
    up(5);
    play("hot-lot", "pause-owner", FEW);
    play("hot-lot", "two-crash", FEW);
  }

  @Test
  void everyNodeRestartsWithManyTimers() throws Exception {
    up(3);
    JsonNode figures = play("hot-lot", "restart", FEW, "--closing", 2000, "--timers", 200_000);
    assertThat(figures.required("lots").intValue()).isEqualTo(2001);
  }

  private void up(int replicas) throws Exception {
    List<Object> words = new ArrayList<>(List.of("up", "--dir", dir, "--no-demo", "--detach"));
    words.addAll(
        List.of("--port", FreePorts.range(), "--ledgers", replicas, "--replicas", replicas));
    gavel(words.toArray()).succeeded();
  }

  private JsonNode play(String scenario, String fault, int bids, Object... more) throws Exception {
    List<Object> words = new ArrayList<>(List.of("load", scenario, "--dir", dir, "--json"));
    words.addAll(List.of("--fault", fault, "--any-speed", "--seed", SEED));
    words.addAll(List.of("--clients", "silent", "--watchers", 120, "--bids", bids, "--seconds", 3));
    words.addAll(List.of(more));
    Run run = gavel(words.toArray());
    // The tool fails a run in which a lot never closes, and only the owners can say why.
    assertThat(run.status())
        .as("%s%s%s", run.err(), run.out(), OverdueCloses.loggedIn(dir))
        .isZero();
    JsonNode figures = LoadFigures.ofSoundRun(run, bids);
    assertThat(figures.required("fault").asString()).isEqualTo(fault);
    return figures;
  }
}
