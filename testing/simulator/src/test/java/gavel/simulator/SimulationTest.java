package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.simulator.Simulation.Report;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = Integer.getInteger("gavel.simulator.seeds", 300);

  @Test
  void everySeedKeepsThePromises() {
    List<Report> reports = Seeds.run(0, SEEDS, List.of());
    assertThat(reports).filteredOn(Seeds::fails).isEmpty();
    assertThat(reports).allMatch(report -> report.bookings() > 0);
    assertThat(reports.stream().mapToLong(Report::receipts).sum()).isGreaterThan(10L * SEEDS);
    assertThat(reports.stream().mapToLong(Report::faults).sum()).isGreaterThan(5L * SEEDS);
  }

  @Test
  void correctedSlipsKeepThePromises() {
    List<Report> reports = Seeds.run(Simulation.FIRST_SEED_WITH_SLIPS, 40, List.of());
    assertThat(reports).filteredOn(report -> report.broken() != null).isEmpty();
    assertThat(reports.stream().mapToLong(Report::reoffers).sum()).isGreaterThan(40);
  }

  @Test
  void clustersRecoverSoonThoughApplyingAndSendingTakeTime() {
    var faults = Faults.parse("COSTS,BLACKOUT,POWER_LOSS,DISK_WIPE,DISK_STALL,LONG_ABSENCE");
    assertThat(Seeds.run(0, 30, faults)).filteredOn(Seeds::fails).isEmpty();
  }

  @Test
  void aLargeClusterFormsAndKeepsThePromises() {
    int nodes = Integer.getInteger("gavel.simulator.nodes", 24);
    Report report = Simulation.runLarge(0, nodes);
    assertThat(report.broken()).as(report.detail()).isNull();
    assertThat(report.bookings()).isGreaterThanOrEqualTo(nodes);
    assertThat(report.receipts()).isGreaterThan(nodes);
    assertThat(report.faults()).isGreaterThan(10);
  }

  @Test
  void aSeedReplaysExactly() {
    List<Report> reports = Seeds.run(0, 12, List.of());
    assertThat(Seeds.run(0, 12, List.of())).isEqualTo(reports);
    assertThat(Simulation.run(0, List.of(), _ -> {})).isEqualTo(reports.getFirst());
    assertThat(reports).extracting(Report::fingerprint).doesNotHaveDuplicates();
  }
}
