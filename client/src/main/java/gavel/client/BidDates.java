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
import org.jspecify.annotations.Nullable;

/**
 * Tells a gateway when a bid was made, so that it is not charged by terms that followed it. Errs
 * late, since an early date refuses a good bid, and never waits.
 */
final class BidDates {
  /** The time is asked again after so long. */
  private static final Duration KEEP = Duration.ofMinutes(5);

  /** Gateways that did not tell the time are left alone for so long. */
  private static final Duration REST = Duration.ofSeconds(2);

  /** A clock drifts by less than one part in this many. */
  private static final long DRIFT = 10_000;

  /** A gateway's time, which it read after it was asked. */
  private record Reading(Moment asked, long serverTime) {}

  private final HttpClient http;
  private final List<URI> gateways;
  private @Nullable Moment asked;
  private volatile @Nullable Reading reading;

  BidDates(HttpClient http, List<URI> gateways) {
    this.http = http;
    this.gateways = gateways;
  }

  /**
   * For an attempt that is sent now. The age needs no server time, but only the date covers a delay
   * to the attempt itself.
   */
  Map<String, String> headers(Moment made) {
    Map<String, String> headers = new HashMap<>();
    long age = Moment.now().millisSince(made);
    if (age > 0) {
      headers.put("Made-Ago", Long.toString(age));
    }
    Reading known = reading;
    if (known != null && made.isInStepWith(known.asked())) {
      long since = made.millisSince(known.asked());
      headers.put("Made-At", Long.toString(known.serverTime() + since + Math.abs(since) / DRIFT));
    }
    return headers;
  }

  /** Asks the time in the background, unless it is known. */
  synchronized void refresh(int first) {
    Moment now = Moment.now();
    Reading known = reading;
    boolean fresh =
        known != null
            && now.isInStepWith(known.asked())
            && now.millisSince(known.asked()) < KEEP.toMillis();
    if (fresh || (asked != null && now.millisSince(asked) < REST.toMillis())) {
      return;
    }
    asked = now;
    for (int i = 0; i < Math.min(gateways.size(), 1 + GavelClient.MOST_COPIES); i++) {
      URI uri = gateways.get((first + i) % gateways.size()).resolve("/v1/gateways");
      var _ =
          http.sendAsync(
                  HttpRequest.newBuilder(uri).timeout(Exchange.TIMEOUT).build(),
                  BodyHandlers.ofString())
              .thenAccept(answer -> hear(now, answer.body()));
    }
  }

  /** Keeps the quickest answer to the latest question. Throws unless the body tells the time. */
  synchronized void hear(Moment question, String body) {
    String time = Json.MAPPER.readTree(body).required("server_time").asString();
    Reading known = reading;
    if (known == null || question.millisSince(known.asked()) > 0) {
      reading = new Reading(question, Instant.parse(time).toEpochMilli());
    }
  }
}
