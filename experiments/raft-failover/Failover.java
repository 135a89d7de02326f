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

  public static void main(String[] args) {
    for (String names : List.of("ABC", "ABCDE")) {
      for (int syncMillis : new int[] {2, 30}) {
        for (boolean killed : new boolean[] {true, false}) {
          long[] gaps = new long[RUNS];
          int extraTerms = 0;
          for (int seed = 0; seed < RUNS; seed++) {
            Group group = new Group(names, new SplittableRandom(seed));
            group.await(group::isLevel);
            long term = group.raft(group.leaders()).term();
            gaps[seed] = gap(group, killed, syncMillis, new SplittableRandom(seed));
            extraTerms += group.raft(group.leaders()).term() > term + 1 ? 1 : 0;
          }
          Arrays.sort(gaps);
          System.out.printf(
              "%d replicas, sync <= %2d ms, %s: p50 %d, p99 %d, max %d ms; over one term in %d%n",
              names.length(),
              syncMillis,
              killed ? "killed" : "paused",
              gaps[RUNS / 2],
              gaps[RUNS * 99 / 100],
              gaps[RUNS - 1],
              extraTerms);
        }
      }
    }
  }

  private static long gap(Group group, boolean killed, int syncMillis, SplittableRandom random) {
    String leader = group.leaders();
    Map<String, Integer> phase = new HashMap<>();
    Map<String, Integer> noticeAt = new HashMap<>();
    Map<String, Integer> syncAt = new HashMap<>();
    Map<Group.Packet, Integer> arriveAt = new HashMap<>();
    int failAt = 100 + random.nextInt(50);
    for (Machine machine : group.running()) {
      phase.put(machine.name, random.nextInt(25));
      noticeAt.put(machine.name, killed ? failAt + 1 + random.nextInt(3) : -1);
    }
    long committed = group.history.highestCommit();
    for (int now = 0; now < 60_000; now++) {
      if (now == failAt) {
        group.machine(leader).crash();
      }
      for (Group.Packet packet : List.copyOf(group.network)) {
        arriveAt.putIfAbsent(packet, now + random.nextInt(2));
        if (arriveAt.get(packet) <= now) {
          arriveAt.remove(packet);
          group.network.remove(packet);
          group.deliver(packet);
        }
      }
      for (Machine machine : group.running()) {
        if (now % 25 == phase.get(machine.name)) {
          machine.raft().tick();
        }
        if (now == noticeAt.get(machine.name)) {
          machine.raft().peerLost(leader);
        }
        if (syncAt.remove(machine.name, now)) {
          machine.sync(machine.savesUnsynced());
        }
        machine.poll();
        if (machine.savesUnsynced() > 0) {
          syncAt.putIfAbsent(machine.name, now + 1 + random.nextInt(syncMillis));
        }
      }
      if (group.history.highestCommit() > committed) {
        return now - failAt;
      }
    }
    throw new AssertionError("no successor in a minute");
  }
}
