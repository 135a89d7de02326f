package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request to one gateway. The JDK's timeout ends with the head of the answer, so this one takes
 * its place. A long answer may take as long as it needs, provided that it keeps coming.
 */
final class Exchange {

  /** Each time that this much more has come, the timeout starts again. */
  static final int PROGRESS_BYTES = 16 << 10;

  /** How long a read of the event feed asks the gateway to wait. */
  private static final Pattern LONG_POLL = Pattern.compile("(?:^|&)wait_s=(\\d{1,9})");

  /** Any other 5xx, such as a proxy's 504, may follow a request that was carried out. */
  private static final List<String> NOT_RECORDED =
      List.of(
          "no_quorum", "overloaded", "keys_unavailable", "importing", "upgrading", "recovering");

  /**
   * Either an answer, with the seconds in its {@code Retry-After}, or a failure.
   *
   * @param saysReconnect whether the gateway advises sending the next request elsewhere
   * @param time what the answer told of the server's
   */
  record Ending(
      int gateway,
      @Nullable Answer answer,
      long retryAfter,
      boolean saysReconnect,
      BidDates.@Nullable Told time,
      @Nullable Throwable failure) {
    boolean isFinal() {
      return answer != null && (!Answer.isTemporary(answer.status()) || says("too_many_keys"));
    }

    boolean isOverloaded() {
      return says("overloaded");
    }

    /** Whether the request may have been carried out, for all that this ending tells. */
    boolean leavesDoubt() {
      boolean unsent = failure != null && failure.getCause() instanceof ConnectException;
      return answer == null
          ? !unsent
          : answer.status() >= 500 && NOT_RECORDED.stream().noneMatch(this::says);
    }

    /** A proxy's answer need not be JSON. */
    private boolean says(String code) {
      return answer != null && answer.body().contains("\"code\":\"" + code + "\"");
    }
  }

  private final int gateway;
  private final Moment sentAt = Moment.now();
  private final Stopwatch stopwatch;
  private final Duration timeout;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final CompletableFuture<Ending> ending = new CompletableFuture<>();
  private final CompletableFuture<HttpResponse<Void>> response;
  private volatile long progressAt;

  /** Sends the request. {@code ended} is called once, on any thread. */
  Exchange(
      HttpClient http,
      HttpRequest request,
      int gateway,
      Stopwatch stopwatch,
      Consumer<Ending> ended) {
    this.gateway = gateway;
    this.stopwatch = stopwatch;
    Matcher wait = LONG_POLL.matcher(String.valueOf(request.uri().getRawQuery()));
    timeout = Waits.REQUEST.plusSeconds(wait.find() ? Long.parseLong(wait.group(1)) : 0);
    progressAt = stopwatch.nanos();
    ending.thenAccept(ended);
    response =
        http.sendAsync(
            request, BodyHandlers.ofByteArrayConsumer(part -> part.ifPresent(this::take)));
    response.thenAccept(this::answered).exceptionally(this::fail);
  }

  void endIfStalled() {
    if (stopwatch.nanos() - progressAt >= timeout.toNanos()) {
      fail(new HttpTimeoutException("the answer stalled for " + timeout.toSeconds() + " s"));
      cancel();
    }
  }

  /** Ends it at once, as unanswered unless it has ended already. */
  void cancel() {
    fail(new CancellationException("the attempt was given up for a later one"));
    response.cancel(true);
  }

  void take(byte[] part) {
    if (body.size() % PROGRESS_BYTES + part.length >= PROGRESS_BYTES) {
      progressAt = stopwatch.nanos();
    }
    body.writeBytes(part);
  }

  private void answered(HttpResponse<Void> head) {
    // A proxy may give a date instead.
    long retryAfter =
        head.headers()
            .firstValue("Retry-After")
            .filter(it -> it.matches("\\d{1,9}"))
            .map(Long::parseLong)
            .orElse(0L);
    ending.complete(
        new Ending(
            gateway,
            new Answer(head.statusCode(), body.toString(UTF_8)),
            retryAfter,
            head.headers().firstValue("Reconnect").isPresent(),
            head.headers()
                .firstValue("Server-Time")
                .filter(it -> it.matches("\\d{1,18}"))
                .map(time -> new BidDates.Told(sentAt, Moment.now(), Long.parseLong(time)))
                .orElse(null),
            null));
  }

  private @Nullable Void fail(Throwable failure) {
    ending.complete(new Ending(gateway, null, 0, false, null, failure));
    return null;
  }
}
