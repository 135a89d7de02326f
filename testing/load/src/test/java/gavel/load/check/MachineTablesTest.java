package gavel.load.check;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Cohort;
import gavel.load.plan.Target;
import gavel.load.report.AttemptTable;
import gavel.load.report.BidderTable;
import gavel.load.report.MachineTables;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Trace.Moves;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineTablesTest {
  private static final URI GATEWAY = URI.create("http://g:1");
  private static final Target TARGET =
      new Target(List.of(GATEWAY), "", GATEWAY, "")
          .withBroadcasters(List.of(URI.create("http://b:1")));

  @Test
  void eachWorkerHasARowForItsBidders(@TempDir Path folder) throws IOException {
    SampleRun run = new SampleRun();
    int requests = run.bids.stream().mapToInt(bid -> bid.requests().size()).sum();

    BidderTable.write(run.recording(), folder.resolve("bidders.csv"));

    assertThat(Files.readAllLines(folder.resolve("bidders.csv")))
        .hasSize(2)
        .last()
        .asString()
        .startsWith("bidders-0," + requests + ",0,");
  }

  @Test
  void aBidThatIsAbandonedOnPurposeHasNoReceiptTime(@TempDir Path folder) throws IOException {
    SampleRun run = new SampleRun();
    while (run.bids.size() % 10 != 0) {
      run.refuse(0, 1, 1_000, "too_low", 1, 3_000);
    }
    run.place(0, 1, false, SampleRun.problem(503, "no_quorum"));

    BidderTable.write(run.recording(), folder.resolve("bidders.csv"));

    assertThat(run.bids.getLast().abandoned()).isTrue();
    assertThat(Files.readString(folder.resolve("bidders.csv"))).doesNotContain("Infinity");
  }

  @Test
  void anErrorIsListedUnderItsServerAndTime(@TempDir Path folder) throws IOException {
    SampleRun run = new SampleRun();
    run.place(
        0, 1, false, new Attempt(250_000, 0, 1, true, 0, 260_000, 503, "outcome_unknown", ""));
    run.place(
        0, 1, false, new Attempt(210_000, 0, 1, true, 0, 240_000, 503, "outcome_unknown", ""));

    AttemptTable.write(run.recording(), TARGET, folder.resolve("attempts.csv"));

    assertThat(Files.readAllLines(folder.resolve("attempts.csv")))
        .filteredOn(row -> row.contains("outcome_unknown"))
        .singleElement()
        .asString()
        .startsWith("200,")
        .endsWith(",b:1,http,outcome_unknown,2,20,30");
  }

  @Test
  void eachServerIsTimedByItsOwnWatchers(@TempDir Path folder) throws IOException {
    SampleRun run = new SampleRun();
    // The lot ends at 3,000 ms, and version 5 is its close.
    long[] prompt = {3_010_000, 1, 4, 10};
    long[] slow = {3_020_000, 1, 4, 1, 380_000, 0, 4, 9};
    run.moves.add(new Moves(0, Cohort.STEADY, 0, 20, prompt));
    run.moves.add(new Moves(0, Cohort.STEADY, 1, 0, slow));

    MachineTables.write(run.recording(), run.verdict().replays(), TARGET, folder);

    assertThat(Files.readAllLines(folder.resolve("phases.csv")))
        .contains(
            "g:1,end_to_screen,10,10.0,10.0",
            "b:1,end_to_first_screen,1,20.0,20.0",
            "b:1,end_to_screen,10,400.1,400.1",
            "all,end_to_screen,20,10.0,400.1",
            "all,end_to_stamp,1,2.0,2.0");
  }
}
