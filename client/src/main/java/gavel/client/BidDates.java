package gavel.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;

/** Dates bids in server time, never too late, so that none is charged by terms that followed it. */
final class BidDates {
  /** A clock drifts by some tens of milliseconds in this time. */
  private static final Duration KEEP = Duration.ofMinutes(5);

  /** Gateways that did not tell the time are left alone for so long. */
  private static final Duration REST = Duration.ofSeconds(2);

  /** Earlier than any change of terms. */
  private static final long UNKNOWN = 1;

  private final HttpClient http;
  private final List<URI> gateways;
  private final Stopwatch stopwatch;
  private final ServerClock clock = new ServerClock();
  private final ReentrantLock asking = new ReentrantLock();
  private long askedAt;
  private volatile long heardAt;

  BidDates(HttpClient http, List<URI> gateways, Stopwatch stopwatch) {
    this.http = http;
    this.gateways = gateways;
    this.stopwatch = stopwatch;
    askedAt = stopwatch.nanos() - REST.toNanos();
    heardAt = stopwatch.nanos() - KEEP.toNanos();
  }

  /** Asks the time unless it is known, and waits for it at most so long. */
  void prepare(int first, Duration longest) throws InterruptedException {
    asking.lockInterruptibly();
    try {
      long now = stopwatch.nanos();
      boolean known = now - heardAt < KEEP.toNanos() && !clock.hasJumped();
      if (!known && now - askedAt >= REST.toNanos()) {
        askedAt = now;
        ask(first, now + longest.toNanos());
      }
    } finally {
      asking.unlock();
    }
  }

  /** The earliest that a bid can have been made, in Unix milliseconds of server time. */
  long of(Bid bid) {
    Instant earliest = clock.earliest(Instant.ofEpochMilli(Objects.requireNonNull(bid.madeAt())));
    return earliest == null ? UNKNOWN : Math.max(UNKNOWN, earliest.toEpochMilli());
  }

  private void ask(int first, long deadline) throws InterruptedException {
    int asked = Math.min(gateways.size(), 1 + GavelClient.MOST_COPIES);
    BlockingQueue<Boolean> told = new LinkedBlockingQueue<>();
    for (int i = 0; i < asked; i++) {
      URI uri = gateways.get((first + i) % gateways.size()).resolve("/v1/gateways");
      Instant sent = Instant.now();
      http.sendAsync(
              HttpRequest.newBuilder(uri).timeout(Exchange.TIMEOUT).build(),
              BodyHandlers.ofString())
          .thenApply(answer -> hear(sent, Instant.now(), answer.body()))
          .exceptionally(_ -> false)
          .thenAccept(told::add);
    }
    for (int i = 0; i < asked; i++) {
      Boolean answer = stopwatch.poll(told, Duration.ofNanos(deadline - stopwatch.nanos()));
      if (answer == null || answer) {
        return;
      }
    }
  }

  /** Throws unless the body tells the time. */
  private boolean hear(Instant sent, Instant received, String body) {
    String time = Json.MAPPER.readTree(body).required("server_time").asString();
    clock.observe(sent, Instant.parse(time), received);
    heardAt = stopwatch.nanos();
    return true;
  }
}
