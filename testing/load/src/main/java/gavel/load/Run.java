package gavel.load;

import gavel.client.GavelClient;
import gavel.client.LotStream;
import gavel.client.ServerClock;
import gavel.load.check.Checker;
import gavel.load.check.Checker.Verdict;
import gavel.load.check.FinalState;
import gavel.load.fault.Injection;
import gavel.load.plan.Plan;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.report.AttemptTable;
import gavel.load.report.BidderTable;
import gavel.load.report.CloseTable;
import gavel.load.report.Figures;
import gavel.load.report.MachineTables;
import gavel.load.report.RecoveryTable;
import gavel.load.report.Report;
import gavel.load.staff.Audit;
import gavel.load.staff.Bookings;
import gavel.load.staff.Catalogue;
import gavel.load.staff.Staff;
import gavel.load.trace.Recording;
import gavel.load.trace.Trace.Share;
import gavel.load.wire.CpuMeter;
import gavel.load.wire.RunClock;
import gavel.load.worker.Assignment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The steps of a run: prepare the cluster, let the workers loose, then check and report. */
final class Run implements AutoCloseable {
  private static final Duration CONNECT_LIMIT = Duration.ofMinutes(2);
  private static final int SLOW_LEADS = 4;
  private static final int CLOCK_PINGS = 100;
  private static final long SETTLED_POLL_MICROS = 50_000;

  private final Plan plan;
  private final Workload workload;
  private final Target target;
  private final boolean steered;
  private final Path folder;
  private final Duration patience;
  private final Console console;
  private final Staff staff;
  private final Workers workers = new Workers();

  Run(Plan plan, Target target, boolean steered, Path folder, Duration patience, Console console)
      throws IOException {
    this.plan = plan;
    this.workload = new Workload(plan);
    this.target = target;
    this.steered = steered;
    this.folder = folder;
    this.patience = patience;
    this.console = console;
    this.staff = new Staff(target);
    console.note(plan.scenario() + " with seed " + plan.seed() + "; traces in " + folder);
    if (plan.clients().arePages() && !target.secure()) {
      console.note("these gateways serve plain HTTP, so the cost of TLS is left out");
    }
  }

  /**
   * All steps on this machine, whose clock is the reference. The processes of the {@code gateways}
   * are measured, if any are known. Returns the exit code.
   */
  int whole(
      int timers,
      Instant notBefore,
      List<ProcessHandle> gateways,
      @Nullable Injection fault,
      boolean anySpeed)
      throws IOException, InterruptedException {
    RunClock clock = new RunClock(Duration.ZERO);
    createSales(timers);
    long start;
    double settled;
    CpuMeter meter;
    try (fault) {
      if (fault != null) {
        fault.prepare(staff, workload, clock);
      }
      // Every worker reads this machine's clock.
      launch(0, 1, _ -> true, Duration.ZERO, Duration.ZERO, anySpeed);
      workers.awaitReady(CONNECT_LIMIT);
      long lead = lead() * (anySpeed ? SLOW_LEADS : 1) + plan.arrivals().rush().lead();
      start = Math.max(clock.now() + lead, RunClock.micros(notBefore)) / 1000 * 1000;
      new Catalogue(staff).createLots(workload, start);
      workers.begin(start);
      meter = new CpuMeter(gateways, clock, start, start + plan.micros());
      console.note("everyone is connected; the bids start at " + RunClock.instant(start));
      FutureTask<Double> settling = new FutureTask<>(() -> timeSettling(clock, start));
      Thread.ofVirtual().start(settling);
      if (fault != null) {
        fault.strike(start);
      }
      workers.awaitDone();
      settled = settling.get();
      if (fault != null) {
        fault.requireNoOtherStop();
      }
      workers.finish();
    } catch (ExecutionException e) {
      throw new IOException("cannot follow the settlements: " + e.getCause(), e);
    }
    return judge(
        start,
        anySpeed,
        (recording, report) -> {
          if (!gateways.isEmpty()) {
            report.figures().cores("gateway", meter.cores());
          }
          if (plan.closing() > 0) {
            report.figures().micros("all_settled", settled);
          }
          if (fault != null) {
            fault.judge(recording, report);
          }
        });
  }

  /**
   * Time for the lots to be created and for every watcher to get a first state, in microseconds.
   */
  private long lead() {
    long lead = 1_500_000 + 15L * workload.watchers() + 150L * workload.lots().size();
    if (!plan.clients().arePages()) {
      return lead;
    }
    // Pages are also sent the new edition and their standings, and bidders open their connections.
    long work = 100L * workload.watchers() + 1_000L * workload.bidders();
    return lead + work / target.gateways().size();
  }

  void prepare(int timers, Instant startAt) throws IOException, InterruptedException {
    createSales(timers);
    new Catalogue(staff).createLots(workload, RunClock.micros(startAt));
    requireFuture(startAt);
  }

  /** One machine's share, counting from zero. The first gateway's clock is the reference. */
  void part(int part, int parts, Predicate<Share.Role> played, Instant startAt)
      throws IOException, InterruptedException {
    requireFuture(startAt);
    ServerClock reference = measureClock();
    console.note(
        "clock offset " + reference.offset() + ", give or take " + reference.uncertainty());
    launch(part, parts, played, reference.offset(), reference.uncertainty(), false);
    workers.begin(RunClock.micros(startAt));
    workers.awaitReady(Duration.between(Instant.now(), startAt).plus(patience));
    Instant needed = startAt.minus(plan.arrivals().rush().lead(), ChronoUnit.MICROS);
    Duration spare = Duration.between(Instant.now().plus(reference.offset()), needed);
    console.note("everyone is connected, with " + spare.toSeconds() + " s to spare");
    workers.awaitDone();
    workers.finish();
    if (spare.isNegative()) {
      throw new IOException("some clients were ready too late; give a later --start-at");
    }
  }

  int merge(Instant startAt) throws IOException, InterruptedException {
    return judge(RunClock.micros(startAt), false, (_, _) -> {});
  }

  private static void requireFuture(Instant startAt) {
    PlanOptions.require(Instant.now().isBefore(startAt), "--start-at has already passed");
  }

  private void createSales(int timers) throws IOException, InterruptedException {
    Catalogue catalogue = new Catalogue(staff);
    catalogue.createTimers(timers);
    catalogue.createSales(workload);
  }

  private ServerClock measureClock() throws IOException, InterruptedException {
    try (GavelClient client = target.client(List.of(target.gateways().getFirst()), patience);
        LotStream stream = client.stream(null, _ -> {})) {
      for (int i = 0; i < CLOCK_PINGS; i++) {
        stream.ping().get();
      }
      return stream.clock();
    } catch (ExecutionException e) {
      throw new IOException("cannot read the first gateway's clock: " + e.getCause(), e);
    }
  }

  private void launch(
      int part,
      int parts,
      Predicate<Share.Role> played,
      Duration offset,
      Duration uncertainty,
      boolean anySpeed)
      throws IOException {
    Files.createDirectories(folder);
    for (Share share : Workers.shares(workload, target.secure(), part, parts)) {
      if (!played.test(share.role())) {
        continue;
      }
      workers.launch(
          new Assignment(
              plan,
              target,
              share,
              steered,
              offset,
              uncertainty,
              patience,
              anySpeed,
              folder.toAbsolutePath().toString()));
    }
  }

  /** Microseconds from the closing lots falling due until the receiver has booked them all. */
  private double timeSettling(RunClock clock, long start) throws IOException, InterruptedException {
    if (plan.closing() == 0) {
      return 0;
    }
    Bookings bookings = new Bookings(staff, workload.rooms().getLast().sale().id());
    long due = start + plan.peak();
    clock.sleepUntil(due);
    while (bookings.read().size() < plan.closing()) {
      if (clock.now() - due > patience.toNanos() / 1000) {
        return Double.POSITIVE_INFINITY;
      }
      clock.sleepUntil(clock.now() + SETTLED_POLL_MICROS);
    }
    return clock.now() - due;
  }

  private int judge(long start, boolean anySpeed, BiConsumer<Recording, Report> more)
      throws IOException, InterruptedException {
    Recording recording = Recording.read(workload, start, folder);
    FinalState finalState =
        new Audit(staff, workload).read(recording.bids(), Instant.now().plus(patience));
    Verdict verdict = Checker.check(recording, finalState, anySpeed);
    Report report = Report.of(recording, verdict, target.secure());
    more.accept(recording, report);
    Figures figures = report.figures();
    figures.put("violations", verdict.findings().count());
    report.timeline().write(folder.resolve("timeline.csv"));
    RecoveryTable.write(recording, folder.resolve("recoveries.csv"));
    CloseTable.write(recording, verdict.replays(), folder.resolve("closes.csv"));
    BidderTable.write(recording, folder.resolve("bidders.csv"));
    AttemptTable.write(recording, target, folder.resolve("attempts.csv"));
    MachineTables.write(recording, verdict.replays(), target, folder);
    verdict.findings().examples().forEach(found -> console.note("VIOLATION of " + found));
    console.result(figures);
    return verdict.findings().count() == 0 && report.unanswered() == 0 ? 0 : 1;
  }

  @Override
  public void close() {
    workers.close();
    staff.close();
  }
}
