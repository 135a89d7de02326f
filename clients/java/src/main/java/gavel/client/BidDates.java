package gavel.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a gateway when a bid was made, so that it is not charged by terms that followed it. A date
 * is never late, and is early by an answer's way back. That could refuse a good bid, so a slow
 * answer is asked for again. No bid waits for the time.
 */
final class BidDates {
  /** The time is asked again after so long. */
  private static final Duration KEEP = Duration.ofMinutes(5);

  /** Likewise, if every round trip took longer than {@link #SLOW}. */
  private static final Duration KEEP_SLOW = Duration.ofSeconds(30);

  private static final Duration SLOW = Duration.ofMillis(250);

  /** A gateway is asked up to {@link #TRIES} times in a row, until a round trip is this quick. */
  static final Duration QUICK = Duration.ofMillis(20);

  private static final int TRIES = 3;

  /** Gateways that did not tell the time are left alone for so long. */
  private static final Duration REST = Duration.ofSeconds(2);

  /** A clock drifts by less than one part in this many. */
  static final long DRIFT = 10_000;

  /** A time that the server had reached by some moment, and the quickest round trip behind it. */
  private record Reading(Moment at, long serverTime, long trip) {
    boolean isFresh(Moment now) {
      return now.isInStepWith(at)
          && now.millisSince(at) < (trip > SLOW.toMillis() ? KEEP_SLOW : KEEP).toMillis();
    }

    long earliest(Moment moment) {
      return BidDates.earliest(serverTime, moment.millisSince(at));
    }
  }

  /** A time that the server gave between a question and its answer. */
  record Told(Moment question, Moment answer, long time) {}

  final SaleTimes sales = new SaleTimes();

  private final HttpClient http;
  private final List<URI> gateways;
  private @Nullable Moment asked;
  private volatile @Nullable Reading reading;

  /** The last from before a sleep or a setting of the clock, for the bids that were made then. */
  private volatile @Nullable Reading former;

  BidDates(HttpClient http, List<URI> gateways) {
    this.http = http;
    this.gateways = gateways;
  }

  /** The least that a server's time can be, so long after it was read. */
  static long earliest(long serverTime, long since) {
    return serverTime + since + Math.floorDiv(-Math.abs(since), DRIFT);
  }

  /**
   * For an attempt that is sent now. A bid that follows an answer about its sale is dated no
   * earlier than that, since an age or another clock could put it before a change that the answer
   * showed.
   */
  Map<String, String> headers(String sale, Moment made) {
    OptionalLong reached = sales.reachedBy(sale, made);
    if (reached.isEmpty()) {
      return headers(made);
    }
    long estimate = readingInStepWith(made).map(known -> known.earliest(made)).orElse(0L);
    return Map.of("Made-At", Long.toString(Math.max(reached.getAsLong(), estimate)));
  }

  /**
   * For any other bid. The age needs no server time, but only the date covers a delay to the
   * attempt itself.
   */
  Map<String, String> headers(Moment made) {
    Map<String, String> headers = new HashMap<>();
    Moment now = Moment.now();
    long age = now.millisSince(made);
    if (age > 0) {
      headers.put("Made-Ago", Long.toString(age));
    }
    readingInStepWith(made)
        .or(() -> readingInStepWith(now))
        .ifPresent(known -> headers.put("Made-At", Long.toString(known.earliest(made))));
    return headers;
  }

  private Optional<Reading> readingInStepWith(Moment moment) {
    return Stream.concat(Stream.ofNullable(reading), Stream.ofNullable(former))
        .filter(known -> moment.isInStepWith(known.at()))
        .findFirst();
  }

  /** Asks the time in the background, unless it is known or was just asked. */
  synchronized void refresh(int first) {
    Moment now = Moment.now();
    Reading known = reading;
    boolean fresh = known != null && known.isFresh(now);
    if (fresh || (asked != null && now.millisSince(asked) < REST.toMillis())) {
      return;
    }
    asked = now;
    ask(first);
  }

  /** Asks the time in the background, of every gateway that a bid or its copies would go to. */
  void ask(int first) {
    for (int i = 0; i < Math.min(gateways.size(), 1 + GavelClient.MOST_COPIES); i++) {
      ask(gateways.get((first + i) % gateways.size()).resolve("/v1/gateways"), TRIES);
    }
  }

  private void ask(URI uri, int tries) {
    Moment question = Moment.now();
    http.sendAsync(
            HttpRequest.newBuilder(uri).timeout(Waits.REQUEST).build(), BodyHandlers.ofString())
        .thenAccept(
            answer -> {
              if (!hear(question, Moment.now(), answer.body()) && tries > 1) {
                ask(uri, tries - 1);
              }
            });
  }

  /** Says whether the time is now known closely. Throws unless the body tells the time. */
  boolean hear(Moment question, Moment answer, String body) {
    String text = Json.MAPPER.readTree(body).required("server_time").asString();
    return hear(new Told(question, answer, Instant.parse(text).toEpochMilli()));
  }

  synchronized boolean hear(Told told) {
    Moment answer = told.answer();
    long time = told.time();
    long trip = answer.millisSince(told.question());
    if (!answer.isInStepWith(told.question()) || trip > Waits.REQUEST.toMillis()) {
      return false;
    }
    Reading heard = new Reading(answer, time, trip);
    Reading known = reading;
    if (known != null && answer.isInStepWith(known.at())) {
      // What is known is closer, unless this answer shows that it is ahead of the server.
      long earliest = known.earliest(answer);
      if (earliest > time && earliest <= time + trip) {
        heard = new Reading(answer, earliest, Math.min(trip, known.trip()));
      }
    } else {
      former = known;
    }
    reading = heard;
    return heard.trip() <= QUICK.toMillis();
  }
}
