package gavel.simulator;

import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints the simulator's tables, in Markdown. */
public final class Measurements {
  private static final String USAGE =
      """
      usage: simulate traffic LEDGERS GATEWAYS [LANES [CELLS]]   count each node's links and messages
             simulate large LEDGERS GATEWAYS [LANES [CELLS]]     time closes while 2% of the machines are sick
             simulate sick [SICKNESS..]                          time closes and hammers beside a sick gateway
             simulate evenings FIRST COUNT [SICKNESS..]          count the seeds in which such sales miss an aim
      sicknesses:\s""";

  private static final int DEFAULT_LANES = 2;
  private static final long SICK_MILLIS = 300_000;
  private static final long BRIEF_MILLIS = 60_000;

  private Measurements() {}

  public static void main(String[] args) {
    Runnable table;
    try {
      table = parse(List.of(args));
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage() + "\n" + USAGE + List.of(Sickness.values()));
      System.exit(2);
      return;
    }
    table.run();
  }

  private static Runnable parse(List<String> args) {
    List<String> rest = args.subList(1, args.size());
    if (args.getFirst().equals("sick")) {
      List<Sickness> named = sicknesses(rest);
      return () -> sick(named);
    }
    if (args.getFirst().equals("evenings")) {
      if (rest.size() < 2) {
        throw new IllegalArgumentException("name the first seed, and then how many to run");
      }
      long first = Long.parseLong(rest.get(0));
      long count = Long.parseLong(rest.get(1));
      List<Sickness> named = sicknesses(rest.subList(2, rest.size()));
      return () -> evenings(first, count, named);
    }
    List<Integer> sizes = rest.stream().map(Integer::valueOf).toList();
    if (sizes.size() < 2 || sizes.size() > 4 || sizes.getFirst() < 3) {
      throw new IllegalArgumentException("name at least 3 ledgers, and then the gateways");
    }
    var tier = new GatewayTier(sizes.get(1), sizes.size() > 2 ? sizes.get(2) : DEFAULT_LANES, 0);
    int cells = sizes.size() > 3 ? sizes.get(3) : 1;
    if (cells < 1 || sizes.getFirst() < 3 * cells) {
      throw new IllegalArgumentException("each cell needs 3 ledgers");
    }
    return args.getFirst().equals("large")
        ? () -> large(sizes.getFirst(), tier, cells)
        : () -> traffic(sizes.getFirst(), tier, cells);
  }

  private static List<Sickness> sicknesses(List<String> names) {
    return names.isEmpty()
        ? List.of(Sickness.values())
        : names.stream().map(Sickness::valueOf).toList();
  }

  private static void traffic(int ledgers, GatewayTier tier, int cells) {
    var cluster = new SteadyCluster(ledgers, tier, cells);
    printHeadings("Cluster | Role | " + Traffic.HEADINGS);
    printTraffic("Idle", cluster.idle());
    printTraffic("Loaded", cluster.loaded(true));
    if (cells > 1) {
      printTraffic("Unsteered", new SteadyCluster(ledgers, tier, cells).loaded(false));
    }
  }

  private static void large(int ledgers, GatewayTier tier, int cells) {
    var evening = new LargeEvening(ledgers, tier, cells);
    System.out.printf("The cluster formed in %d ms.%n%n", evening.formingMillis);
    printHeadings("Cluster | Role | " + Traffic.HEADINGS);
    printTraffic("Sick", evening.traffic());
    System.out.println();
    printHeadings("Sales | " + Punctuality.CLOSE_HEADINGS);
    evening.closes().forEach((company, seen) -> printRow(company + " | " + seen.describeCloses()));
  }

  private static void printTraffic(String state, Traffic traffic) {
    for (Traffic.Role role : Traffic.Role.values()) {
      printRow(state + " | " + role + " | " + traffic.describe(role));
    }
  }

  private static void sick(List<Sickness> sicknesses) {
    printHeadings("Sickness | Clients | " + Punctuality.HEADINGS);
    printRow(evening(null, true));
    sicknesses.parallelStream()
        .flatMap(sickness -> Stream.of(evening(sickness, false), evening(sickness, true)))
        .forEachOrdered(Measurements::printRow);
  }

  private static String evening(@Nullable Sickness sickness, boolean withClients) {
    String subject =
        (sickness == null ? "None" : sickness) + (withClients ? " | yes | " : " | no | ");
    try {
      return subject + SickEvening.run(new World(0, null), sickness, withClients, SICK_MILLIS);
    } catch (Check.Violation violation) {
      return subject + "broke " + violation.check + ": " + violation.detail();
    }
  }

  /** The sick gateway has clients in every other evening. */
  private static void evenings(long first, long count, List<Sickness> sicknesses) {
    printHeadings("Sickness | Evenings | Furthest | Seeds that missed");
    for (Sickness sickness : sicknesses) {
      var furthest = new LongAccumulator(Math::max, 0);
      Function<Long, Stream<String>> misses =
          seed -> {
            try {
              Punctuality seen =
                  SickEvening.run(new World(seed, null), sickness, seed % 2 == 0, BRIEF_MILLIS);
              furthest.accumulate(seen.furthestMove());
              return seen.misses().stream().map(aim -> seed + " " + aim);
            } catch (Check.Violation violation) {
              return Stream.of(seed + " broke " + violation.check);
            }
          };
      List<String> missed =
          LongStream.range(first, first + count).parallel().boxed().flatMap(misses).toList();
      printRow("%s | %d | %s | %s".formatted(sickness, count, furthest, missed));
    }
  }

  private static void printHeadings(String cells) {
    printRow(cells);
    System.out.println("|" + cells.replaceAll("[^|]+", "---") + "|");
  }

  private static void printRow(String cells) {
    System.out.println("| " + cells + " |");
  }
}
