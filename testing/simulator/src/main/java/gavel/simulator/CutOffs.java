package gavel.simulator;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out from the faults alone, and not from any node's word, whether a gateway was in one of
 * the two plights in which it is known to lose bids. See journal/bugs/gateway-that-looks-dead.md.
 */
final class CutOffs {
  /** What ran, and what was cut, from the end of the last stretch until this time. */
  record Stretch(long until, List<SimProcess> running, List<SimNetwork.Cut> cuts) {
    /** Whether it reaches, itself or by one relay, a replica that reaches most of the replicas. */
    boolean hasWay(SimProcess gateway, List<String> replicas) {
      List<String> ledgers = withRole(Link.Role.LEDGER).stream().map(it -> it.name).toList();
      List<String> up = replicas.stream().filter(ledgers::contains).toList();
      List<String> near = ledgers.stream().filter(it -> linked(gateway.name, it)).toList();
      return running.contains(gateway)
          && up.stream()
              .filter(
                  one -> 2 * up.stream().filter(it -> linked(one, it)).count() > replicas.size())
              .anyMatch(one -> near.stream().anyMatch(relay -> linked(relay, one)));
    }

    boolean anyHasWay(List<String> replicas) {
      return withRole(Link.Role.GATEWAY).stream().anyMatch(it -> hasWay(it, replicas));
    }

    private List<SimProcess> withRole(Link.Role role) {
      return running.stream().filter(it -> it.role == role).toList();
    }

    private boolean linked(String one, String other) {
      return one.equals(other)
          || cuts.stream().noneMatch(cut -> cut.stops(one, other) || cut.stops(other, one));
    }
  }

  /** A dial that hung at the end of a cut is given up, and another made, within this time. */
  private static final long JUST_BACK_MILLIS = Deadlines.CONNECT;

  private final List<Stretch> stretches = new ArrayList<>();

  void add(Stretch stretch) {
    if (stretches.isEmpty() || stretches.getLast().until() < stretch.until()) {
      stretches.add(stretch);
    }
  }

  /** Whether the gateway had a way to the shard between two times, as far as they have come. */
  boolean hadWay(SimProcess gateway, List<String> replicas, long from, long until) {
    long began = 0;
    for (Stretch stretch : stretches) {
      if (stretch.until() > from && began < until && !stretch.hasWay(gateway, replicas)) {
        return false;
      }
      began = stretch.until();
    }
    return true;
  }

  /**
   * Whether the gateway had no way to most of the replicas for 2 s in which another gateway had
   * one, and was still so, or only just back, between the two times.
   */
  boolean wasLongCutOff(SimProcess gateway, List<String> replicas, long from, long until) {
    long alone = 0;
    long began = 0;
    boolean started = false;
    for (Stretch stretch : stretches) {
      started |= stretch.running().contains(gateway);
      if (!started || stretch.hasWay(gateway, replicas)) {
        alone = 0;
      } else if (stretch.anyHasWay(replicas)) {
        alone += Math.max(0, Math.min(stretch.until(), until) - began);
      }
      if (alone >= Deadlines.GAP && stretch.until() + JUST_BACK_MILLIS > from) {
        return true;
      }
      began = stretch.until();
    }
    return false;
  }
}
