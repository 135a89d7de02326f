package gavel.ledger.health;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The election timeout, lengthened while this node or its peers keep stalling. On a starved machine
 * a silent owner is more likely slow than dead, and its successor would be just as slow.
 */
public final class ElectionTimeout {
  private static final long MEMORY_MILLIS = 120_000;
  private static final int STALL_MULTIPLE = 4;

  /** Anything longer was a fault, and says nothing about how busy the machine is. */
  private static final long LONGEST_STALL_MILLIS = 2500;

  /** One stall is noticed several ways, so reports this close together count as one. */
  private static final long SAME_STALL_MILLIS = 500;

  private record Stall(long at, long millis) {}

  private final Loop loop;
  private final int usualMillis;
  private final Deque<Stall> stalls = new ArrayDeque<>();

  public ElectionTimeout(Loop loop, int usualMillis) {
    this.loop = loop;
    this.usualMillis = usualMillis;
  }

  /** Notes how much later than expected something regular happened. */
  public void late(long millis) {
    if (millis * STALL_MULTIPLE <= usualMillis || millis > LONGEST_STALL_MILLIS) {
      return;
    }
    Stall stall = new Stall(loop.millis(), millis);
    if (!stalls.isEmpty() && stall.at() - stalls.getLast().at() < SAME_STALL_MILLIS) {
      Stall same = stalls.removeLast();
      stall = new Stall(same.at(), Math.max(same.millis(), millis));
    }
    stalls.add(stall);
  }

  /** It goes by the third longest recent stall, so that a fault or two change nothing. */
  public int electionMillis() {
    long now = loop.millis();
    stalls.removeIf(stall -> now - stall.at() > MEMORY_MILLIS);
    if (stalls.size() < 3) {
      return usualMillis;
    }
    long[] lengths = stalls.stream().mapToLong(Stall::millis).sorted().toArray();
    return Math.clamp(
        STALL_MULTIPLE * lengths[lengths.length - 3],
        usualMillis,
        Deadlines.longestElection(usualMillis));
  }
}
