package gavel.simulator;

import gavel.simulator.Simulation.Report;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs the simulator from the command line. */
public final class Seeds {
  private static final String USAGE =
      """
      usage: simulate FIRST COUNT   run COUNT seeds from FIRST, on every core, until one fails
             simulate SEED          replay one seed, printing every message and fault""";

  private Seeds() {}

  public static void main(String[] args) {
    if (args.length < 1 || args.length > 2 || !String.join("", args).matches("\\d{1,18}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long first = Long.parseLong(args[0]);
    List<Faults.Kind> only = Faults.parse(System.getProperty("gavel.simulator.faults", ""));
    List<Report> reports =
        args.length == 1
            ? List.of(Simulation.run(first, only, System.out::println))
            : run(first, Long.parseLong(args[1]), only);
    List<Report> failures = reports.stream().filter(Seeds::fails).toList();
    for (Report report : failures) {
      System.out.printf("seed %d broke %s: %s%n", report.seed(), report.broken(), report.detail());
    }
    for (Report report : reports) {
      if (report.lostWhileCutOff() > 0) {
        System.out.printf(
            "seed %d lost %d bids at a gateway that was long cut off, which is a known issue%n",
            report.seed(), report.lostWhileCutOff());
      }
    }
    System.out.printf(
        "%d seeds, %d faults, %d bids, %d receipts, %d bookings; %d failed%n",
        reports.size(),
        reports.stream().mapToLong(Report::faults).sum(),
        reports.stream().mapToLong(Report::bids).sum(),
        reports.stream().mapToLong(Report::receipts).sum(),
        reports.stream().mapToLong(Report::bookings).sum(),
        failures.size());
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  static boolean fails(Report report) {
    return report.broken() != null;
  }

  /** Runs seeds in order on every core, and starts no more once one has failed. */
  static List<Report> run(long first, long count, List<Faults.Kind> only) {
    AtomicLong next = new AtomicLong(first);
    Map<Long, Report> reports = new ConcurrentSkipListMap<>();
    long end = first + count;
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                Report report = Simulation.run(seed, only, null);
                reports.put(seed, report);
                if (fails(report)) {
                  next.set(end);
                }
              }
            });
    return List.copyOf(reports.values());
  }
}
