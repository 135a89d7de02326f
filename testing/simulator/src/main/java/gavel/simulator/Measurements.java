package gavel.simulator;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints the simulator's tables, in Markdown. */
public final class Measurements {
  private static final String USAGE =
      """
      usage: simulate traffic LEDGERS GATEWAYS [LANES [CELLS]]   count each node's links and messages
             simulate large LEDGERS GATEWAYS [LANES [CELLS]]     time closes while 2% of the machines are sick
             simulate sick [SICKNESS..]                          time closes and hammers beside a sick gateway
      sicknesses:\s""";

  private static final int DEFAULT_LANES = 2;
  private static final long SICK_MILLIS = 300_000;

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
      List<Sickness> named = rest.stream().map(Sickness::valueOf).toList();
      return () -> sick(named.isEmpty() ? List.of(Sickness.values()) : named);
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

  private static void printHeadings(String cells) {
    printRow(cells);
    System.out.println("|" + cells.replaceAll("[^|]+", "---") + "|");
  }

  private static void printRow(String cells) {
    System.out.println("| " + cells + " |");
  }
}
