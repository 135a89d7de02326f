package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.client.Exchange.Ending;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Gavel's HTTP API. A request that fails, or gets a temporary answer, is sent again unchanged
 * through the next gateway. Safe for use by many threads.
 */
public final class GavelClient implements AutoCloseable {
  /** How long a bid goes unanswered before a copy is sent. Longer than most failovers take. */
  public static final Duration COPY_AFTER = Waits.USUAL_FAILOVER;

  /** The cluster counts as busy for this long after an {@code overloaded}. */
  static final Duration BUSY = Duration.ofSeconds(10);

  /** The most copies that join an unanswered bid or command. */
  public static final int MOST_COPIES = 2;

  /** A larger command may well take longer than a copy waits. */
  private static final int MOST_COPIED_BYTES = 1024;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient.Builder settings;
  private final HttpClient http;
  private final LineUp lineUp;
  private final List<URI> gateways;
  private final Duration patience;
  private final Stopwatch stopwatch;
  private final AtomicInteger preferred;
  private final BidDates dates;
  private final RetryTurns turns = new RetryTurns();
  private final Set<LotStream> streams = ConcurrentHashMap.newKeySet();
  private volatile long busyUntil;

  /** {@code patience} is how long a request keeps being retried. */
  public GavelClient(List<URI> gateways, Duration patience) {
    this(gateways, patience, HttpClient.newBuilder());
  }

  /** With the caller's own settings for TLS, proxies or threads. */
  public GavelClient(List<URI> gateways, Duration patience, HttpClient.Builder settings) {
    this(gateways, patience, settings.connectTimeout(CONNECT_TIMEOUT), new Stopwatch());
  }

  GavelClient(
      List<URI> gateways, Duration patience, HttpClient.Builder settings, Stopwatch stopwatch) {
    this(
        new LineUp(List.copyOf(gateways), false),
        patience,
        settings.version(HttpClient.Version.HTTP_1_1),
        stopwatch);
  }

  private GavelClient(
      LineUp lineUp, Duration patience, HttpClient.Builder settings, Stopwatch stopwatch) {
    if (lineUp.gateways().isEmpty()) {
      throw new IllegalArgumentException("at least one gateway is needed");
    }
    this.settings = settings;
    this.http = settings.build();
    this.lineUp = lineUp;
    this.gateways = lineUp.gateways();
    this.patience = patience;
    this.stopwatch = stopwatch;
    this.busyUntil = stopwatch.nanos();
    this.preferred = new AtomicInteger(lineUp.first());
    this.dates = new BidDates(http, this.gateways);
    dates.ask(preferred.get());
  }

  /**
   * Another client, which uses the gateways to which this sale's clients are now steered, and this
   * one's only if those fail. Each must be closed by itself.
   */
  public GavelClient steeredFor(String sale) throws IOException, InterruptedException {
    JsonNode listed = read("/v1/gateways?sale=" + escape(sale), "the gateways", JsonNode.class);
    LineUp steered = lineUp.steeredBy(listed, ThreadLocalRandom.current());
    return new GavelClient(steered, patience, settings, stopwatch);
  }

  /** The path of a sale. */
  public static String path(String sale) {
    return "/v1/sales/" + escape(sale);
  }

  /** The path of a lot. */
  public static String path(String sale, String lot) {
    return path(sale) + "/lots/" + escape(lot);
  }

  /** Makes text safe as a path segment or a query value. */
  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /**
   * Places a bid, and sends copies through other gateways while it goes unanswered. Unless the
   * answer {@linkplain Answer#settles settles} it, an earlier copy may have won: send the same bid
   * again to find out.
   *
   * @throws IOException if patience ran out and an attempt had no answer, which leaves the outcome
   *     unknown
   */
  public Answer bid(String token, Bid bid) throws IOException, InterruptedException {
    try (RetryTurns.Ticket ticket = turns.ticket(token, bid.sale())) {
      Answer answer =
          send(
              "POST",
              path(bid.sale(), bid.lot()) + "/bids",
              () -> headers(token, bid),
              Map.of("amount", bid.amount(), "kind", bid.kind().label()),
              ticket);
      if (answer.status() == 201) {
        streams.forEach(stream -> stream.takeReceipt(token, answer));
      }
      return answer;
    } finally {
      // Not before the bid, whose open connection the question would take.
      dates.refresh(preferred.get());
    }
  }

  /** A sale's terms and edition. Read it before the lots that are shown with it. */
  public Sale sale(String sale) throws IOException, InterruptedException {
    return read(path(sale), "sale " + sale, Sale.class);
  }

  /** A lot's state, never older than any already shown to anyone. */
  public LotState lot(String sale, String lot) throws IOException, InterruptedException {
    return read(path(sale, lot), "lot " + lot, LotState.class);
  }

  private <T> T read(String path, String name, Class<T> type)
      throws IOException, InterruptedException {
    Answer answer = send("GET", path, Map::of, null, null);
    if (answer.status() != 200) {
      throw new IOException("cannot read " + name + ": " + answer.body());
    }
    dates.refresh(preferred.get());
    return Json.MAPPER.readValue(answer.body(), type);
  }

  /**
   * Any other request. All its attempts carry one key, so a command takes effect at most once. The
   * body, if any, is sent as JSON.
   *
   * @throws IOException if an attempt may have been done, and patience or the token then ran out
   */
  public Answer call(String token, String method, String path, @Nullable Object body)
      throws IOException, InterruptedException {
    String key = UUID.randomUUID().toString();
    return send(method, path, () -> headers(token, key), body, null);
  }

  private Map<String, String> headers(String token, Bid bid) {
    var headers = new HashMap<>(headers(token, bid.key()));
    headers.putAll(dates.headers(bid.sale(), Objects.requireNonNull(bid.made())));
    if (bid.edition() != null) {
      headers.put("Edition", bid.edition().toString());
    }
    return headers;
  }

  private static Map<String, String> headers(String token, String key) {
    return Map.of("Authorization", "Bearer " + token, "Idempotency-Key", key);
  }

  /** Opens a stream, which reconnects by itself until it is closed. */
  public LotStream stream(@Nullable String token, LotStream.Listener listener) {
    return sharingReceipts(LotStream.open(http, lineUp, token, listener, LotStream.newThread()));
  }

  LotStream sharingReceipts(LotStream stream) {
    streams.removeIf(LotStream::isClosed);
    streams.add(stream);
    return stream;
  }

  /** Only a bid has a ticket. It is copied, and so is any other small command. */
  private Answer send(
      String method,
      String path,
      Supplier<Map<String, String>> headers,
      @Nullable Object body,
      RetryTurns.@Nullable Ticket ticket)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder();
    byte[] json = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
    int copies = method.equals("GET") || json.length > MOST_COPIED_BYTES ? 0 : MOST_COPIES;
    if (body == null) {
      request.method(method, BodyPublishers.noBody());
    } else {
      request.header("Content-Type", "application/json");
      request.method(method, BodyPublishers.ofByteArray(json));
    }
    Function<URI, HttpRequest> attempt =
        to -> {
          headers.get().forEach(request::setHeader);
          return request.uri(to.resolve(path)).build();
        };
    try (var attempts = new Attempts(http, gateways, stopwatch, attempt)) {
      Ending ending = persist(attempts, copies, ticket);
      Answer answer = ending.answer();
      if (answer == null) {
        URI uri = gateways.get(ending.gateway()).resolve(path);
        throw new IOException(
            "no answer to " + method + " " + uri + ": " + ending.failure(), ending.failure());
      }
      if (ending.time() != null) {
        dates.hear(ending.time());
        dates.sales.add(path, ending.time().answer(), ending.time().time());
      }
      // A token is checked before the key is looked up, and only a bid's caller has its key.
      if (answer.status() == 401
          && ticket == null
          && !method.equals("GET")
          && attempts.isInDoubt()) {
        throw new IOException(
            method + " " + path + " may have been done, but its token has since been refused");
      }
      return answer;
    }
  }

  /** Makes rounds of attempts until one has a final answer. None begins once patience is out. */
  private Ending persist(Attempts attempts, int mostCopies, RetryTurns.@Nullable Ticket ticket)
      throws InterruptedException {
    long began = stopwatch.nanos();
    LongSupplier left = () -> patience.toNanos() - (stopwatch.nanos() - began);
    for (int round = 1; ; round++) {
      int first = preferred.get();
      int copies = mostCopies;
      Duration copyAfter = stopwatch.nanos() - busyUntil < 0 ? Waits.BUSY_COPY_AFTER : COPY_AFTER;
      if (round > 1) {
        copies = (int) Math.min(Math.max(left.getAsLong(), 0) / copyAfter.toNanos(), copies);
      }
      Ending ending = attempts.race(first, copies, copyAfter);
      if (ending.isFinal()) {
        preferred.compareAndSet(
            first, (ending.gateway() + (ending.saysReconnect() ? 1 : 0)) % gateways.size());
        return ending;
      }
      if (ending.isOverloaded()) {
        busyUntil = stopwatch.nanos() + BUSY.toNanos();
      }
      preferred.compareAndSet(first, lineUp.insteadOf(ending.gateway()));
      Backoff backoff = ticket == null ? Backoff.DEFAULT : Backoff.BIDS;
      Duration wait = backoff.after(round, ThreadLocalRandom.current());
      if (ending.answer() != null && ending.answer().status() == 429) {
        wait = wait.plusSeconds(ending.retryAfter());
      }
      if (wait.toNanos() >= left.getAsLong()) {
        return attempts.lastWord(ending);
      }
      if (ticket != null) {
        dates.refresh(preferred.get());
      }
      stopwatch.sleep(wait);
      if (ticket != null) {
        ticket.awaitTurn(left.getAsLong());
      }
      if (left.getAsLong() <= 0) {
        return attempts.lastWord(ending);
      }
    }
  }

  /** Close its streams first. Before Java 21, idle connections wait for the garbage collector. */
  @Override
  public void close() {
    if (Runtime.version().feature() >= 21) {
      try {
        HttpClient.class.getMethod("shutdownNow").invoke(http);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("HttpClient cannot be shut down", e);
      }
    }
  }
}
