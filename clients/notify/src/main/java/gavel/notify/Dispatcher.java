package gavel.notify;

import gavel.mail.Handover;
import gavel.notify.Notice.Channel;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives one channel's due notices to its couriers, and records what became of them in batches. */
final class Dispatcher {
  private static final int IN_HAND = 2_000;

  /** The most that a kill can make it repeat, however long the outbox is busy. */
  static final int UNRECORDED = 256;

  private static final long IDLE_SECONDS = 5;
  private static final long LONGEST_RETRY_MS = 30_000;

  /** As long as mail servers themselves go on trying. */
  private static final long MOST_ATTEMPTS = Duration.ofDays(5).toMillis() / LONGEST_RETRY_MS;

  /** So that a server which is down is not answered with a storm of reads. */
  private static final long PAUSE_AFTER_FAILURE_MS = 200;

  /** So many failures in a row mean that, and not a few notices that nobody will take. */
  private static final int FAILURES_OF_AN_OUTAGE = 16;

  private static final Comparator<Turn> URGENT_FIRST =
      Comparator.comparing((Turn it) -> !it.notice.isUrgent()).thenComparingLong(Turn::number);

  private record Turn(Notice notice, long number) {}

  private record Done(Notice notice, Verdict verdict) {
    boolean wasSent() {
      return verdict instanceof Message;
    }
  }

  private final Channel channel;
  private final Outbox outbox;
  private final Judge judge;
  private final InstantSource clock;
  private final Set<Notice.Key> inHand = new HashSet<>();
  private final BlockingQueue<Turn> waiting = new PriorityBlockingQueue<>(IN_HAND, URGENT_FIRST);
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private final BlockingQueue<Done> done = new LinkedBlockingQueue<>();
  private final List<Done> unrecorded = new ArrayList<>();
  private final Semaphore unrecordedRoom = new Semaphore(UNRECORDED);
  private final FailingSales failingSales = new FailingSales();
  private final Trouble failures;
  private final Trouble refusals;
  private long turns;

  Dispatcher(Channel channel, Outbox outbox, Judge judge, InstantSource clock) {
    this.channel = channel;
    this.outbox = outbox;
    this.judge = judge;
    this.clock = clock;
    String name = channel.name().toLowerCase(Locale.ROOT);
    failures = new Trouble("a notice by " + name + " will be tried again");
    refusals = new Trouble("a notice by " + name + " was given up");
  }

  /** For one thread. While nothing can be recorded, nothing more is sent. */
  synchronized void dispatch() throws SQLException {
    record();
    if (inHand.size() <= IN_HAND / 2) {
      take(outbox.due(channel, false, clock.millis(), IN_HAND));
    }
    if (inHand.size() <= IN_HAND + IN_HAND / 2) {
      take(outbox.due(channel, true, clock.millis(), IN_HAND / 2));
    }
  }

  private void take(List<Notice> due) {
    for (Notice notice : due) {
      if (inHand.add(notice.key())) {
        waiting.add(new Turn(notice, turns++));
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
      unrecordedRoom.release((int) unrecorded.stream().filter(Done::wasSent).count());
      unrecorded.clear();
    }
  }

  /** For each courier's thread. */
  void carryOne(Courier courier) throws InterruptedException {
    Turn turn = waiting.poll(IDLE_SECONDS, TimeUnit.SECONDS);
    if (turn == null) {
      courier.rest();
      return;
    }
    unrecordedRoom.acquire();
    Done outcome = new Done(turn.notice, attempt(turn.notice, courier));
    if (!outcome.wasSent()) {
      unrecordedRoom.release();
    }
    done.add(outcome);
  }

  private Verdict attempt(Notice notice, Courier courier) throws InterruptedException {
    String sale = notice.key().sale();
    boolean isTrial = failingSales.has(sale);
    long until = isTrial ? failingSales.waitUntil(sale, clock.millis()) : 0;
    if (until != 0) {
      return new Verdict.Later(until);
    }
    Verdict verdict;
    try {
      if (isTrial) {
        judge.requireReadable(notice.key());
      }
      verdict = judge.decide(notice);
      if (isTrial) {
        failingSales.recovered(sale);
      }
    } catch (IOException | RuntimeException e) {
      failingSales.failed(sale, clock.millis());
      return failed(notice, e.toString());
    }
    try {
      return verdict instanceof Message message ? send(message, courier) : verdict;
    } catch (IOException | RuntimeException e) {
      if (failuresInARow.incrementAndGet() >= FAILURES_OF_AN_OUTAGE) {
        Thread.sleep(PAUSE_AFTER_FAILURE_MS);
      }
      return failed(notice, e.toString());
    }
  }

  private Verdict send(Message message, Courier courier) throws IOException, InterruptedException {
    Verdict verdict =
        switch (courier.deliver(message)) {
          case Handover.Sent _ -> message;
          case Handover.Refused(String answer) -> giveUp(message.key(), answer);
          // A repeat has the same id.
          case Handover.Unconfirmed(String cause) -> throw new IOException(cause);
        };
    failuresInARow.set(0);
    return verdict;
  }

  private Verdict failed(Notice notice, String cause) {
    if (notice.attempts() >= MOST_ATTEMPTS) {
      return giveUp(notice.key(), cause);
    }
    failures.report(cause);
    long wait = Math.min(500L << Math.min(notice.attempts(), 10), LONGEST_RETRY_MS);
    return new Verdict.Failed(clock.millis() + wait);
  }

  private Verdict giveUp(Notice.Key key, String cause) {
    refusals.report("to bidder " + key.bidder() + ": " + cause);
    return new Verdict.Drop();
  }
}
