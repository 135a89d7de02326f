package gavel.load.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.client.Json;
import gavel.load.plan.Workload;
import gavel.load.trace.Trace;
import gavel.load.wire.CpuMeter;
import gavel.load.wire.Messages;
import gavel.load.wire.Reactor;
import gavel.load.wire.RunClock;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * A process of bidders, watchers or newcomers, never two kinds, so that no bid waits behind a
 * watcher's read.
 *
 * <p>It reads its {@link Assignment}, connects, prints {@code ready}, reads the start time, runs,
 * and prints {@code done}. When its input ends it writes its trace and exits.
 */
public final class Worker {
  public static final String READY = "ready";
  public static final String DONE = "done";

  private static final long BIDDERS_NAP_MICROS = 100;
  private static final long WATCHERS_NAP_MICROS = 400;
  private static final long LAST_COLLECTION_MICROS = 8_000_000;

  private Worker() {}

  public static void main(String[] args) throws Exception {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Assignment assignment = Json.MAPPER.readValue(input.readLine(), Assignment.class);
    boolean bidders = assignment.share().role() == Trace.Share.Role.BIDDERS;
    RunClock clock = new RunClock(assignment.clockOffset());
    Reactor reactor =
        new Reactor(clock, bidders ? BIDDERS_NAP_MICROS : WATCHERS_NAP_MICROS, assignment.target());
    if (assignment.plan().clients().arePages()) {
      reactor.useOwnAddresses();
    }
    Workload workload = new Workload(assignment.plan());
    Messages messages = new Messages(workload, reactor);
    Crowd crowd =
        switch (assignment.share().role()) {
          case BIDDERS -> new Bidders(assignment, workload, reactor, messages);
          case WATCHERS -> new Watchers(assignment, workload, reactor, messages);
          case NEWCOMERS -> new Newcomers(assignment, workload, reactor, messages);
        };

    Future<String> startLine = nextLine(input);
    reactor.runUntil(() -> crowd.connected() || startLine.isDone());
    // A part of a run on many machines is told the start before its clients have connected.
    boolean connected = crowd.connected();
    if (connected) {
      sayReady();
    }
    reactor.runUntil(startLine::isDone);
    if (startLine.get() == null) {
      return;
    }
    long start = Long.parseLong(startLine.get());
    long deadline = start + assignment.plan().micros() + assignment.patience().toNanos() / 1000;
    Future<String> released = nextLine(input);
    CpuMeter meter =
        new CpuMeter(
            List.of(ProcessHandle.current()), clock, start, start + assignment.plan().micros());
    messages.begin(start);
    crowd.begin(start);
    if (!connected) {
      reactor.runUntil(() -> crowd.connected() || released.isDone());
      sayReady();
    }
    if (start - reactor.now() > 2 * LAST_COLLECTION_MICROS) {
      // A long wait fills the young generation too.
      reactor.runUntil(() -> reactor.now() >= start - LAST_COLLECTION_MICROS || released.isDone());
      System.gc();
    }
    reactor.runUntil(() -> reactor.now() >= start || released.isDone());
    reactor.takeLongestPass();
    reactor.takeDials();
    reactor.runUntil(() -> crowd.finished() || reactor.now() >= deadline || released.isDone());
    long longestPass = reactor.takeLongestPass();
    System.out.println(DONE);
    // Keeps listening: a paused owner may yet wake and say something that it should not.
    reactor.runUntil(released::isDone);

    new Trace(
            assignment.plan(),
            assignment.share(),
            assignment.clockUncertainty().toNanos() / 1000,
            longestPass,
            new Trace.Effort(meter.cores(), reactor.takeDials(), crowd.reads()),
            crowd.bids(),
            crowd.notices(),
            messages.sightings(),
            crowd.moves(),
            crowd.links(),
            crowd.turnover(),
            crowd.rushed(),
            messages.violations())
        .write(Path.of(assignment.folder()));
  }

  private static void sayReady() {
    // Moves what set-up made out of the young generation, which then outlasts most runs.
    System.gc();
    System.out.println(READY);
  }

  private static Future<String> nextLine(BufferedReader input) {
    FutureTask<String> line = new FutureTask<>(input::readLine);
    Thread.ofPlatform().daemon().start(line);
    return line;
  }
}
