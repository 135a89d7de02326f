package gavel.notify;

import gavel.notify.Notice.Channel;
import java.io.IOException;
import java.sql.SQLException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Gives one channel's due notices to its couriers, and records what became of them in batches. */
final class Dispatcher {
  private static final int IN_HAND = 2_000;
  private static final long IDLE_SECONDS = 5;
  private static final long LONGEST_RETRY_MS = 30_000;

  /** So that a server which is down is not answered with a storm of reads. */
  private static final long PAUSE_AFTER_FAILURE_MS = 200;

  private record Done(Notice notice, Verdict verdict) {}

  private final Channel channel;
  private final Outbox outbox;
  private final Judge judge;
  private final InstantSource clock;
  private final Set<Notice.Key> inHand = new HashSet<>();
  private final BlockingQueue<Notice> waiting = new LinkedBlockingQueue<>();
  private final BlockingQueue<Done> done = new LinkedBlockingQueue<>();
  private final List<Done> unrecorded = new ArrayList<>();
  private final Trouble failures;
  private final Trouble refusals;

  Dispatcher(Channel channel, Outbox outbox, Judge judge, InstantSource clock) {
    this.channel = channel;
    this.outbox = outbox;
    this.judge = judge;
    this.clock = clock;
    String name = channel.name().toLowerCase(Locale.ROOT);
    failures = new Trouble("a notice by " + name + " will be tried again");
    refusals = new Trouble("a notice by " + name + " was refused for good");
  }

  /** For one thread. While nothing can be recorded, nothing more is sent. */
  synchronized void dispatch() throws SQLException {
    record();
    if (inHand.size() <= IN_HAND / 2) {
      for (Notice notice : outbox.due(channel, clock.millis(), IN_HAND)) {
        if (inHand.add(notice.key())) {
          waiting.add(notice);
        }
      }
    }
  }

  synchronized void record() throws SQLException {
    done.drainTo(unrecorded);
    if (!unrecorded.isEmpty()) {
      outbox.change(
          () -> {
            for (Done each : unrecorded) {
              outbox.record(each.notice, each.verdict, clock.millis());
            }
          });
      unrecorded.forEach(each -> inHand.remove(each.notice.key()));
      unrecorded.clear();
    }
  }

  /** For each courier's thread. */
  void carryOne(Courier courier) throws InterruptedException {
    Notice notice = waiting.poll(IDLE_SECONDS, TimeUnit.SECONDS);
    if (notice == null) {
      courier.rest();
      return;
    }
    try {
      Verdict verdict = judge.decide(notice);
      if (verdict instanceof Message message && !courier.deliver(message)) {
        refusals.report("to bidder " + notice.key().bidder());
        verdict = new Verdict.Drop();
      }
      done.add(new Done(notice, verdict));
    } catch (IOException | RuntimeException e) {
      failures.report(e.toString());
      long wait = Math.min(500L << Math.min(notice.attempts(), 10), LONGEST_RETRY_MS);
      done.add(new Done(notice, new Verdict.Failed(clock.millis() + wait)));
      Thread.sleep(PAUSE_AFTER_FAILURE_MS);
    }
  }
}
