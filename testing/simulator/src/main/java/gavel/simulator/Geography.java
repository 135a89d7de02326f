package gavel.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which region each process is in, and what the links between regions do to packets. */
final class Geography {
  static final String LONDON = "lon";
  static final String NEW_YORK = "nyc";
  static final String HONG_KONG = "hkg";
  static final List<String> REGIONS = List.of(LONDON, NEW_YORK, HONG_KONG);
  static final long LONGEST_MILLIS = 280;

  private static final Map<Set<String>, Long> ROUND_TRIPS =
      Map.of(
          Set.of(LONDON, NEW_YORK),
          80L,
          Set.of(NEW_YORK, HONG_KONG),
          200L,
          Set.of(LONDON, HONG_KONG),
          LONGEST_MILLIS);
  private static final int JITTER_MICROS_EACH_WAY = 5000;
  private static final long RESEND_MILLIS = 200;

  /** The share of packets between regions that TCP must send again. */
  double loss;

  private final World world;
  private final Map<String, String> regions = new HashMap<>();

  Geography(World world) {
    this.world = world;
  }

  /** A ledger node learns of it when it next starts. */
  void put(String process, String region) {
    regions.put(process, region);
  }

  /** Gives them the regions in turn. */
  void scatter(List<String> processes) {
    for (int i = 0; i < processes.size(); i++) {
      put(processes.get(i), REGIONS.get(i % REGIONS.size()));
    }
  }

  String regionOf(String process) {
    return regions.getOrDefault(process, "");
  }

  List<String> processesIn(String region) {
    return regions.keySet().stream()
        .filter(name -> regionOf(name).equals(region))
        .sorted()
        .toList();
  }

  long roundTripMillis(String one, String other) {
    String here = regionOf(one);
    String there = regionOf(other);
    return here.equals(there) ? 0 : ROUND_TRIPS.getOrDefault(Set.of(here, there), 0L);
  }

  long longestRoundTripMillis(String process) {
    return regions.keySet().stream()
        .mapToLong(other -> roundTripMillis(process, other))
        .max()
        .orElse(0);
  }

  /** Draws how long one packet takes. */
  long journeyNanos(String from, String to) {
    long roundTrip = roundTripMillis(from, to);
    if (roundTrip == 0) {
      return 0;
    }
    long resent = world.chance(loss) ? RESEND_MILLIS + roundTrip : 0;
    return (roundTrip / 2 + resent) * World.MILLI
        + world.between(0, JITTER_MICROS_EACH_WAY) * 1000L;
  }
}
