package gavel.load.fault;

import static java.util.Objects.requireNonNull;

import gavel.load.fault.LocalCluster.Node;
import gavel.load.plan.Workload;
import gavel.load.report.Report;
import gavel.load.staff.Staff;
import gavel.load.trace.Recording;
import gavel.load.wire.RunClock;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One fault in one run. Closing it, or interrupting the command, makes the cluster whole again. */
public final class Injection implements AutoCloseable {
  private final Fault fault;
  private final LocalCluster cluster;
  private final boolean loseWitness;
  private final Musts musts;
  private final Thread onInterrupt = new Thread(this::mendQuietly);
  private @Nullable Stage stage;
  private Fault.@Nullable Script script;

  Injection(Fault fault, LocalCluster cluster, boolean loseWitness, Musts musts) {
    this.fault = fault;
    this.cluster = cluster;
    this.loseWitness = loseWitness;
    this.musts = musts;
  }

  /** Called once the sales exist, and before the clients connect. */
  public void prepare(Staff staff, Workload workload, RunClock clock)
      throws IOException, InterruptedException {
    cluster.awaitHealthy();
    stage = new Stage(cluster, staff, workload, clock, loseWitness, musts);
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    script = fault.preparation.prepare(stage);
  }

  /** Plays the fault, and returns when it is over. */
  public void strike(long start) throws IOException, InterruptedException {
    requireNonNull(stage).begin(start);
    requireNonNull(script).play(stage);
  }

  /** Called when the clients are done. */
  public void requireNoOtherStop() throws IOException {
    List<String> stopped = cluster.stoppedUnasked();
    musts.require(stopped.isEmpty(), stopped + " stopped unasked");
  }

  /** Adds the fault's own figures and checks. */
  public void judge(Recording recording, Report report) {
    report.figures().put("fault", fault.toString());
    musts.judge(recording, report);
  }

  private void mend() throws IOException, InterruptedException {
    requireNonNull(stage).firewall().close();
    for (Node node : cluster.nodes()) {
      if (cluster.process(node.name()).isPresent()) {
        cluster.resume(node.name());
      } else {
        cluster.start(node.name());
      }
    }
  }

  private void mendQuietly() {
    try {
      mend();
    } catch (IOException | InterruptedException e) {
      System.err.println("gavel: the cluster may still be broken: " + e.getMessage());
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    if (stage != null) {
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
      mend();
      cluster.awaitHealthy();
    }
  }
}
