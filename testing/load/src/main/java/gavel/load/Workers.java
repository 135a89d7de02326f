package gavel.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.client.Json;
import gavel.load.plan.Workload;
import gavel.load.trace.Trace.Share;
import gavel.load.worker.Assignment;
import gavel.load.worker.Worker;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** The worker processes on this machine. */
final class Workers implements AutoCloseable {
  // A process may be allowed only 20,000 open files, and one thread reads about this many in time.
  private static final int WATCHERS_A_WORKER = 12_500;
  private static final int BIDDERS_A_WORKER = 4_000;

  /** A page that looks for a gateway holds up to three sockets. */
  private static final int WATCHING_PAGES_A_WORKER = 6_250;

  /** One that bids may hold twelve more, and the worker sends copies too. */
  private static final int BIDDING_PAGES_A_WORKER = 1_000;

  /** While answers are slow, each of a page's bids takes a new connection. */
  private static final int HANDSHAKES_A_SECOND_A_WORKER = 1_200;

  /** All of them shake hands in the same second. */
  private static final int NEWCOMERS_A_WORKER = 1_600;

  /** A page's arrival takes its worker 1.6 to 3 ms. */
  private static final int ARRIVALS_A_SECOND_A_WORKER = 150;

  private static final int BIDS_A_SECOND_A_WORKER = 25_000;
  private static final int BIDS_A_WORKER = 1_000_000;

  /** The young generation is large enough that a storm rarely fills it. */
  private static final List<String> SHORT_RUN_FLAGS = List.of("-XX:+UseSerialGC", "-Xmn384m");

  /**
   * A long run would, and the worker's pause of half a second would be charged to the cluster. This
   * collector needs no collection before the start, which would delay that by seconds.
   */
  private static final List<String> LONG_RUN_FLAGS =
      List.of("-XX:+UseZGC", "-XX:+DisableExplicitGC");

  private static final int LONG_RUN_SECONDS = 30;

  /** A long run may meet outages, whose retries would fill one thread and be timed late by it. */
  private static final int LONG_RUN_BIDDING_WORKERS = 3;

  /** The quick compiler alone is ready before the bids start and never takes a core during them. */
  private static final List<String> JVM_FLAGS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=0.2",
          "-Xms512m",
          "-Xmx3g",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+PerfDisableSharedMem",
          "-XX:+ExitOnOutOfMemoryError");

  private final List<Process> processes = new CopyOnWriteArrayList<>();

  /** The shares of part {@code part} of {@code parts}, counting from zero. */
  static List<Share> shares(Workload workload, boolean tls, int part, int parts) {
    int bids = workload.plan().bids();
    int biddersEach = workload.bidsOnPages() ? BIDDING_PAGES_A_WORKER : BIDDERS_A_WORKER;
    int watchersEach =
        workload.plan().clients().arePages() ? WATCHING_PAGES_A_WORKER : WATCHERS_A_WORKER;
    if (workload.plan().arrivals().redials()) {
      watchersEach = NEWCOMERS_A_WORKER;
    }
    long rush = workload.plan().arrivals().rush().micros();
    if (rush > 0) {
      watchersEach = Math.clamp(ARRIVALS_A_SECOND_A_WORKER * rush / 1_000_000, 1_000, watchersEach);
    }
    int rate =
        workload.bidsOnPages() && tls ? HANDSHAKES_A_SECOND_A_WORKER : BIDS_A_SECOND_A_WORKER;
    int bidding =
        Math.max(
            Math.ceilDiv(workload.bidders(), biddersEach),
            Math.max(
                Math.ceilDiv(bids, BIDS_A_WORKER),
                (int) Math.ceil(bids / workload.plan().seconds() / rate)));
    if (workload.plan().seconds() > LONG_RUN_SECONDS) {
      bidding = Math.max(bidding, LONG_RUN_BIDDING_WORKERS);
    }
    // The few watchers of background sales do not call for another process.
    int watching = Math.max(1, (int) Math.ceil(workload.watchers() / 1.1 / watchersEach));
    watching = Math.max(watching, Math.ceilDiv(workload.plan().watchers(), watchersEach));
    List<Share> shares = new ArrayList<>();
    int newcomers = Math.ceilDiv(workload.plan().arrivals().newcomers(), NEWCOMERS_A_WORKER);
    for (Share.Role role : Share.Role.values()) {
      int workers =
          switch (role) {
            case BIDDERS -> bidding;
            case WATCHERS -> watching;
            case NEWCOMERS -> newcomers;
          };
      int each = Math.ceilDiv(workers, parts);
      for (int i = 0; i < each; i++) {
        shares.add(new Share(role, part * each + i, parts * each));
      }
    }
    return shares;
  }

  void launch(Assignment assignment) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_FLAGS);
    command.addAll(
        assignment.plan().seconds() > LONG_RUN_SECONDS ? LONG_RUN_FLAGS : SHORT_RUN_FLAGS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Worker.class.getName()));
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    processes.add(process);
    // On its input, since the command line would show the staff token to every user.
    tell(process, Json.MAPPER.writeValueAsString(assignment));
  }

  /** Waits until all are connected. */
  void awaitReady(Duration limit) throws IOException {
    CompletableFuture<Void> timeout =
        CompletableFuture.runAsync(
            this::close,
            CompletableFuture.delayedExecutor(limit.toMillis(), TimeUnit.MILLISECONDS));
    try {
      await(Worker.READY);
    } catch (IOException e) {
      throw timeout.cancel(false)
          ? e
          : new IOException(
              "not all clients could connect in "
                  + limit.toSeconds()
                  + " s; the gateways may be down, or too few for so many",
              e);
    }
    timeout.cancel(false);
  }

  void begin(long start) throws IOException {
    for (Process process : processes) {
      tell(process, Long.toString(start));
    }
  }

  /** Waits until all have their answers and closes, or have run out of patience. */
  void awaitDone() throws IOException {
    await(Worker.DONE);
  }

  /** Has them write their traces and exit. */
  void finish() throws IOException, InterruptedException {
    for (Process process : processes) {
      process.outputWriter(UTF_8).close();
    }
    for (Process process : processes) {
      if (process.waitFor() != 0) {
        throw new IOException("a worker failed while writing its trace");
      }
    }
  }

  private void await(String word) throws IOException {
    for (Process process : processes) {
      String line = process.inputReader(UTF_8).readLine();
      if (!word.equals(line)) {
        throw new IOException(
            "a worker stopped before it was " + word + (line == null ? "" : ": " + line));
      }
    }
  }

  private static void tell(Process process, String line) throws IOException {
    process.outputWriter(UTF_8).append(line).append('\n').flush();
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
