package gavel.gateway.admission;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Runs one kind of job off the lanes, so many at a time. Parties take turns, and none can fill the
 * queue. Any thread may use it.
 */
public final class Workers {
  /** A party may have twice as many waiting as it leaves room for, which is at most 256. */
  private static final int MOST_WAITING = 384;

  private static final class Jobs {
    final Queue<Runnable> waiting = new ArrayDeque<>(2);
    int running;
  }

  private final Executor threads;
  private final int most;
  private final int mostOfAParty;

  /** The one that has gone longest without a turn is first. */
  private final SequencedMap<Object, Jobs> parties = new LinkedHashMap<>();

  private int waiting;
  private int running;

  /** {@code threads} must start each job that it is given without waiting for another. */
  public Workers(Executor threads, int most, int mostOfAParty) {
    this.threads = threads;
    this.most = most;
    this.mostOfAParty = mostOfAParty;
  }

  /** Returns false if the party has too many waiting. */
  public synchronized boolean submit(Object party, Runnable job) {
    Jobs own = parties.get(party);
    if ((own == null ? 0 : own.waiting.size()) >= 2 * (MOST_WAITING - waiting)) {
      return false;
    }
    parties.computeIfAbsent(party, _ -> new Jobs()).waiting.add(job);
    waiting++;
    startNext();
    return true;
  }

  /** Starts a job of the party that has fewest running. */
  private void startNext() {
    if (running == most) {
      return;
    }
    Map.Entry<Object, Jobs> next = null;
    for (var party : parties.entrySet()) {
      int toBeat = next == null ? mostOfAParty : next.getValue().running;
      if (!party.getValue().waiting.isEmpty() && party.getValue().running < toBeat) {
        next = party;
      }
    }
    if (next != null) {
      start(next.getKey(), next.getValue());
    }
  }

  private void start(Object party, Jobs jobs) {
    Runnable job = jobs.waiting.remove();
    waiting--;
    running++;
    jobs.running++;
    threads.execute(
        () -> {
          try {
            job.run();
          } finally {
            ended(party, jobs);
          }
        });
  }

  private synchronized void ended(Object party, Jobs jobs) {
    running--;
    if (--jobs.running == 0 && jobs.waiting.isEmpty()) {
      parties.remove(party);
    } else {
      parties.putLast(party, jobs);
    }
    startNext();
  }
}
