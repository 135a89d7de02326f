package gavel.load;

import gavel.load.fault.Fault;
import gavel.load.fault.LocalCluster;
import gavel.load.plan.Plan;
import gavel.load.plan.Target;
import gavel.load.trace.Trace.Share.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code gavel load}: simulated bidders against a cluster, and a check of what they saw. */
@Command(
    name = "load",
    description = "Runs simulated bidders, and checks what they saw against the promises.")
public final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PlanOptions traffic;

  @Option(
      names = "--timers",
      paramLabel = "N",
      description = "Pending lots to keep in the cluster.")
  private int timers;

  @Option(
      names = "--fault",
      paramLabel = "NAME",
      description = "What to break in a local cluster: ${COMPLETION-CANDIDATES}.")
  private @Nullable Fault fault;

  @Option(names = "--lose-witness", description = "With a replica-* fault, remove its witness too.")
  private boolean loseWitness;

  @Option(
      names = "--any-speed",
      description = "Allow the errors and elections that a slow machine causes.")
  private boolean anySpeed;

  @Option(names = "--dir", paramLabel = "D", description = "The local cluster's folder.")
  private Path dir = Path.of(".gavel");

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The gavel script with which a fault restarts nodes. Default: this build's.")
  private @Nullable Path launcher;

  @Option(
      names = "--gateways",
      paramLabel = "URL",
      split = ",",
      description = "Gateways to use instead of a local cluster.")
  private @Nullable List<URI> gateways;

  @Option(
      names = "--broadcasters",
      paramLabel = "URL",
      split = ",",
      description = "Broadcasters at which pages open their streams.")
  private List<URI> broadcasters = List.of();

  @Option(
      names = "--near",
      paramLabel = "N",
      description = "Load pages only from the first N gateways, as in one region. Default: all.")
  private @Nullable Integer near;

  @Option(names = "--accounts", paramLabel = "URL", description = "Their accounts receiver.")
  private @Nullable URI accounts;

  @Option(names = "--token-file", paramLabel = "FILE", description = "Holds their staff token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for HTTPS.")
  private @Nullable Path caFile;

  @Option(
      names = "--not-before",
      paramLabel = "TIME",
      description = "For a run on one machine: connect, but hold the bids until then.")
  private @Nullable Instant notBefore;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "For a run on many machines: when the bids start, in RFC 3339.")
  private @Nullable Instant startAt;

  @Option(names = "--prepare", description = "Only create that run's sales and lots.")
  private boolean prepare;

  @Option(names = "--part", paramLabel = "I/N", description = "Only run this machine's part of it.")
  private @Nullable String part;

  @Option(
      names = "--only",
      paramLabel = "WHO",
      description = "With --part: bidders or watchers, each of which then has its own parts.")
  private @Nullable Role only;

  @Option(names = "--merge", description = "Only check and report the parts' traces under --out.")
  private boolean merge;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where traces and timeline.csv go. Default: a new folder in D/load.")
  private @Nullable Path out;

  /** The default outlasts a crowd's return after a fault, and the grace that follows it. */
  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long after the last bid to wait for answers, closes and settlements.")
  private int patience = 300;

  @Option(
      names = "--no-steering",
      description = "Deal pages evenly among the gateways, instead of asking which to use.")
  private boolean noSteering;

  @Option(names = "--json", description = "Print the figures as one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int steps = (prepare ? 1 : 0) + (part != null ? 1 : 0) + (merge ? 1 : 0);
    PlanOptions.require(
        steps == (startAt == null ? 0 : 1),
        "--start-at goes with exactly one of --prepare, --part and --merge");
    PlanOptions.require(
        fault == null || (gateways == null && startAt == null),
        "--fault needs a local cluster and a run on one machine");
    PlanOptions.require(
        notBefore == null || startAt == null, "--not-before does not go with --start-at");
    PlanOptions.require(
        only == null || (part != null && only != Role.NEWCOMERS),
        "--only goes with --part, and is bidders or watchers");
    PlanOptions.require(!merge || out != null, "--merge needs --out, the folder of traces");
    PlanOptions.require(timers >= 0 && patience > 0, "--timers or --patience is too small");
    PlanOptions.require(near == null || near > 0, "--near must be at least 1");
    Plan plan = traffic.plan(startAt, fault);
    Path folder = out != null ? out : dir.resolve("load").resolve(plan.run());
    Console console = new Console(spec.commandLine().getOut(), spec.commandLine().getErr(), json);
    try (Run run =
        new Run(
            plan,
            target()
                .withBroadcasters(broadcasters)
                .withNear(near == null ? Integer.MAX_VALUE : near),
            !noSteering,
            folder,
            Duration.ofSeconds(patience),
            console)) {
      if (startAt == null) {
        return run.whole(
            timers,
            notBefore == null ? Instant.EPOCH : notBefore,
            gateways == null ? local().processes("gateway") : List.of(),
            fault == null ? null : fault.on(local(), loseWitness, anySpeed),
            anySpeed);
      }
      if (merge) {
        return run.merge(startAt);
      }
      if (part == null) {
        run.prepare(timers, startAt);
      } else {
        runPart(run, part, startAt);
      }
      return 0;
    }
  }

  private void runPart(Run run, String part, Instant startAt)
      throws IOException, InterruptedException {
    Matcher numbers = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})").matcher(part);
    PlanOptions.require(
        numbers.matches()
            && Integer.parseInt(numbers.group(1)) <= Integer.parseInt(numbers.group(2)),
        "--part must be I/N, with I from 1 to N");
    run.part(
        Integer.parseInt(numbers.group(1)) - 1,
        Integer.parseInt(numbers.group(2)),
        role -> only == null || (role == Role.BIDDERS) == (only == Role.BIDDERS),
        startAt);
  }

  private LocalCluster local() {
    return new LocalCluster(dir, launcher);
  }

  private Target target() throws IOException {
    String trusted = caFile == null ? "" : Files.readString(caFile);
    if (gateways == null) {
      return local().target(trusted);
    }
    if (accounts == null || tokenFile == null) {
      throw new IllegalArgumentException("--gateways needs --accounts and --token-file");
    }
    return new Target(gateways, Files.readString(tokenFile).strip(), accounts, trusted);
  }
}
