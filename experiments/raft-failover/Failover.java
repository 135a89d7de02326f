package gavel.consensus;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Simulated time from a leader's failure to its successor's first commit. Ticks are 25 ms apart and
 * out of phase between machines. A message takes 1 or 2 ms, and a sync up to the given time.
 */
final class Failover {
  private static final int RUNS = 2000;

  /** A rough machine has its own timeout of 350 to 525 ms, and stalls for up to 80 ms at a time. */
  private record Case(String names, int lost, int syncMillis, boolean killed, boolean rough) {}

  public static void main(String[] args) {
    for (boolean killed : new boolean[] {true, false}) {
      for (int syncMillis : new int[] {2, 30}) {
        measure(new Case("ABC", 1, syncMillis, killed, false));
        measure(new Case("ABCDE", 1, syncMillis, killed, false));
      }
      measure(new Case("ABC", 1, 30, killed, true));
      measure(new Case("ABCDE", 1, 30, killed, true));
      measure(new Case("ABCDE", 2, 30, killed, true));
    }
  }

  private static void measure(Case c) {
    long[] gaps = new long[RUNS];
    int extraTerms = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      Group group = new Group(c.names(), new SplittableRandom(seed));
      group.await(group::isLevel);
      long term = group.raft(group.leaders()).term();
      gaps[seed] = gap(group, c, new SplittableRandom(seed));
      extraTerms += group.raft(group.leaders()).term() > term + 1 ? 1 : 0;
    }
    Arrays.sort(gaps);
    System.out.printf(
        "%d of %d %s, sync <= %2d ms%s: p50 %d, p99 %d, max %d ms; over one term in %d%n",
        c.lost(),
        c.names().length(),
        c.killed() ? "killed" : "paused",
        c.syncMillis(),
        c.rough() ? ", rough" : "",
        gaps[RUNS / 2],
        gaps[RUNS * 99 / 100],
        gaps[RUNS - 1],
        extraTerms);
  }

  private static long gap(Group group, Case c, SplittableRandom random) {
    String leader = group.leaders();
    Map<String, Integer> tickAt = new HashMap<>();
    Map<String, Integer> noticeAt = new HashMap<>();
    Map<String, Integer> syncAt = new HashMap<>();
    Map<String, Integer> stalledUntil = new HashMap<>();
    Map<Group.Packet, Integer> arriveAt = new HashMap<>();
    int failAt = 100 + random.nextInt(50);
    for (Machine machine : group.running()) {
      tickAt.put(machine.name, random.nextInt(25));
      noticeAt.put(machine.name, c.killed() ? failAt + 1 + random.nextInt(3) : Integer.MAX_VALUE);
      stalledUntil.put(machine.name, 0);
      if (c.rough()) {
        machine.raft().setElectionTicks(14 + random.nextInt(8));
      }
    }
    long committed = group.history.highestCommit();
    for (int now = 0; now < 60_000; now++) {
      if (now == failAt) {
        group.machine(leader).crash();
        for (int i = 1; i < c.lost(); i++) {
          group.running().get(random.nextInt(group.running().size())).crash();
        }
      }
      for (Group.Packet packet : List.copyOf(group.network)) {
        arriveAt.putIfAbsent(packet, now + random.nextInt(2));
        if (arriveAt.get(packet) <= now && stalledUntil.get(packet.to()) <= now) {
          arriveAt.remove(packet);
          group.network.remove(packet);
          group.deliver(packet);
        }
      }
      for (Machine machine : group.running()) {
        if (now < stalledUntil.get(machine.name)) {
          continue;
        }
        while (tickAt.get(machine.name) <= now) {
          tickAt.merge(machine.name, 25, Integer::sum);
          machine.raft().tick();
        }
        if (now >= noticeAt.get(machine.name)) {
          noticeAt.put(machine.name, Integer.MAX_VALUE);
          machine.raft().peerLost(leader);
        }
        if (syncAt.getOrDefault(machine.name, Integer.MAX_VALUE) <= now) {
          syncAt.remove(machine.name);
          machine.sync(machine.savesUnsynced());
        }
        machine.poll();
        if (machine.savesUnsynced() > 0) {
          syncAt.putIfAbsent(machine.name, now + 1 + random.nextInt(c.syncMillis()));
        }
        if (c.rough() && random.nextInt(100) == 0) {
          stalledUntil.put(machine.name, now + random.nextInt(80));
        }
      }
      if (group.history.highestCommit() > committed) {
        return now - failAt;
      }
    }
    throw new AssertionError("no successor in a minute");
  }
}
