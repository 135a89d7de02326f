package gavel.cli;

import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The traffic that {@link PrepareCommand} records: arrivals, bids on streams and over HTTP, retries
 * and closes. Each bidder waits for its answers, so a slow machine records the same work as a fast
 * one.
 */
final class TrainingStorm {
  private static final int SALES = 4;
  private static final int CLOSING_LOTS = 400;
  private static final int AT_ONCE = 32;
  private static final int VISITS = 6;
  private static final int TURNS = 24;
  private static final String CROWDED_SALE = "crowded";
  private static final int PAGES = 12;
  private static final int TURNS_A_PAGE = 6;
  private static final int BIDS_A_BURST = 16;
  private static final int RETRIES = 5;
  private static final Duration LONGEST_ANSWER = Duration.ofSeconds(30);
  private static final String PAGE_LOTS =
      IntStream.range(0, 24).mapToObj("\"%s\""::formatted).collect(Collectors.joining(","));

  /** What a page's bid says that its bidder was shown. */
  private static final String SHOWN = ",\"edition\":1,\"max_total\":99999999";

  private static final String CATALOGUE =
      IntStream.range(1000, 1200)
          .mapToObj("%s,A Sèvres vase,\"Blue, with gilt\",£900,\"£1,200\",500\r\n"::formatted)
          .collect(
              Collectors.joining("", "Lot,Title,Description,LowEst,HighEst,StartPrice\r\n", ""));

  private final String gateway;
  private final HttpClient http;
  private final Tokens tokens;
  private final AtomicInteger bidders = new AtomicInteger();
  private final AtomicInteger price = new AtomicInteger(100);
  private int rounds;

  TrainingStorm(String gateway, SSLContext tls, Tokens tokens) {
    this.gateway = gateway;
    this.http =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build();
    this.tokens = tokens;
  }

  /** About 20,000 bids on a few new sales, which lie on different owners. */
  void round() throws InterruptedException, ExecutionException {
    String prefix = "round-" + rounds++ + "-";
    var sales = new ArrayList<Callable<@Nullable Void>>();
    var crowd = new ArrayList<Callable<@Nullable Void>>();
    for (int i = 0; i < AT_ONCE; i++) {
      String sale = prefix + i % SALES;
      if (i < SALES) {
        sales.add(() -> open(sale));
      }
      crowd.add(() -> visit(sale));
    }
    runAll(sales);
    runAll(crowd);
  }

  /** Pages come to one sale through a broadcaster, bid a little, and stay to be swept. */
  void crowd(String broadcaster) throws InterruptedException, ExecutionException {
    open(CROWDED_SALE);
    var answers = new Answers();
    WebSocket first = connect(broadcaster, greetings(CROWDED_SALE, newBidder(), false), answers);
    Poll.until(LONGEST_ANSWER, () -> bid(first, answers) && answers.wasInvited);
    runAll(Collections.nCopies(AT_ONCE, () -> watch(broadcaster)));
  }

  private static void runAll(List<Callable<@Nullable Void>> tasks)
      throws InterruptedException, ExecutionException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<?> each : threads.invokeAll(tasks)) {
        each.get();
      }
    }
  }

  private @Nullable Void open(String sale) throws InterruptedException {
    String staff = tokens.issue(Demo.HOUSE, "staff", Role.ADMIN, Duration.ofHours(1));
    String terms =
        """
        {"title":"Training","currency":"GBP","registration":"open","tax_bps":2000,
         "increments":[{"from":0,"step":1}],"premium":[{"from":0,"bps":2400}]}""";
    Poll.until(LONGEST_ANSWER, () -> send("PUT", sale, staff, terms) != 503);
    Instant now = Instant.now();
    String lots =
        IntStream.range(0, CLOSING_LOTS)
            .mapToObj(
                lot ->
                    "{\"lot\":\"%s\",\"title\":\"A vase\",\"opening\":10,\"ends_at\":\"%s\"}"
                        .formatted(lot, now.plusMillis(lot < 3 ? 60_000 : 2500 + 2 * lot)))
            .collect(Collectors.joining(",", "[", "]"));
    Poll.until(LONGEST_ANSWER, () -> send("POST", sale + "/lots", staff, lots) != 503);
    send("POST", sale + "/catalogue?first_close=2099-01-01T12:00Z", staff, CATALOGUE);
    return null;
  }

  /** One bidder after another opens a page, bids for a while, and leaves. */
  private @Nullable Void visit(String sale) throws InterruptedException {
    for (int visit = 0; visit < VISITS; visit++) {
      // Only a bidder with many keys has them on pages.
      String token = visit == VISITS - 1 ? tokenFor("dealer") : newBidder();
      var answers = new Answers();
      WebSocket stream = connect(gateway, greetings(sale, token, visit % 3 == 0), answers);
      for (int turn = 0; turn < TURNS; turn++) {
        int count = turn % 4 == 0 ? BIDS_A_BURST : 1;
        bidOnStream(stream, sale, count);
        if (!answers.bids.tryAcquire(count, LONGEST_ANSWER.toSeconds(), TimeUnit.SECONDS)) {
          break;
        }
        send("POST", sale + "/lots/" + lot() + "/bids", token, "{" + offer() + "}");
      }
      send("POST", sale + "/lots/1/bids", token, "{\"amount\":99999999,\"max_total\":1}");
      send("GET", sale + "/my/bids", token, "");
      stream.abort();
    }
    return null;
  }

  private @Nullable Void watch(String broadcaster) throws InterruptedException {
    var streams = new ArrayList<WebSocket>();
    for (int page = 0; page < PAGES; page++) {
      var answers = new Answers();
      WebSocket stream = connect(broadcaster, greetings(CROWDED_SALE, newBidder(), false), answers);
      streams.add(stream);
      for (int turn = 0; turn < TURNS_A_PAGE; turn++) {
        if (!bid(stream, answers)) {
          return null;
        }
      }
      stream.sendText(read(CROWDED_SALE + "/my/bids"), true).join();
    }
    streams.forEach(WebSocket::abort);
    return null;
  }

  private String newBidder() {
    return tokenFor("bidder-" + bidders.incrementAndGet());
  }

  private String tokenFor(String bidder) {
    return tokens.issue(Demo.HOUSE, bidder, Role.BIDDER, Duration.ofHours(1));
  }

  /** Returns whether it was answered. */
  private boolean bid(WebSocket stream, Answers answers) throws InterruptedException {
    bidOnStream(stream, CROWDED_SALE, 1);
    return answers.bids.tryAcquire(LONGEST_ANSWER.toSeconds(), TimeUnit.SECONDS);
  }

  private WebSocket connect(String server, List<String> greetings, Answers answers) {
    URI address = URI.create("wss://" + server + "/v1/stream");
    WebSocket stream = retried(() -> http.newWebSocketBuilder().buildAsync(address, answers));
    greetings.forEach(greeting -> stream.sendText(greeting, true).join());
    return stream;
  }

  private static List<String> greetings(String sale, String token, boolean olderPage) {
    return olderPage
        ? List.of(
            "{\"type\":\"auth\",\"token\":\"%s\"}".formatted(token),
            "{\"type\":\"watch\",\"sale\":\"%s\",\"lot\":\"0\"}".formatted(sale),
            "{\"type\":\"ping\",\"id\":1}")
        : List.of(
            "{\"type\":\"join\",\"sale\":\"%s\",\"token\":\"%s\",\"lots\":[%s],\"versions\":[%s],\"editions\":true,\"id\":1.5}"
                .formatted(sale, token, PAGE_LOTS, PAGE_LOTS.replaceAll("[^,]+", "1")),
            read(sale + "/my/bids?limit=1000&after="),
            read(sale + "/my/registration"));
  }

  private static String read(String path) {
    return "{\"type\":\"read\",\"id\":1,\"path\":\"/v1/sales/" + path + "\"}";
  }

  private void bidOnStream(WebSocket stream, String sale, int count) {
    String bid = "";
    for (int i = 0; i < count; i++) {
      // Every third is a retry.
      if (i % 3 != 2) {
        bid =
            "{\"type\":\"bid\",\"sale\":\"%s\",\"lot\":\"%s\",\"key\":\"%s\",%s}"
                .formatted(sale, lot(), key(), offer());
      }
      stream.sendText(bid, true).join();
    }
  }

  private static int lot() {
    var random = ThreadLocalRandom.current();
    return random.nextInt(10) > 0 ? 0 : random.nextInt(CLOSING_LOTS);
  }

  private String offer() {
    var random = ThreadLocalRandom.current();
    return "\"amount\":%s,\"kind\":\"%s\"%s"
        .formatted(
            random.nextInt(3) == 0 ? price.addAndGet(2) : 10,
            random.nextInt(4) == 0 ? "max" : "exact",
            random.nextInt(3) == 0 ? "" : SHOWN);
  }

  private static String key() {
    var random = ThreadLocalRandom.current();
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private int send(String method, String path, String token, String body) {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + gateway + "/v1/sales/" + path))
            .method(method, BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", body.equals(CATALOGUE) ? "text/csv" : "application/json")
            .header("Idempotency-Key", key())
            .timeout(LONGEST_ANSWER);
    return retried(() -> http.sendAsync(request.build(), BodyHandlers.discarding())).statusCode();
  }

  /** A starved server can drop a connection as it opens, and a page would then dial again. */
  private static <T> T retried(Supplier<CompletableFuture<T>> attempt) {
    CompletableFuture<T> result = attempt.get();
    for (int retry = 0; retry < RETRIES; retry++) {
      result = result.exceptionallyCompose(_ -> attempt.get());
    }
    return result.join();
  }

  /** Counts the answers to bids, which alone name a key. */
  private static final class Answers implements WebSocket.Listener {
    final Semaphore bids = new Semaphore(0);

    /** Whether the last was taken. A broadcaster takes none until the sale's owner knows of it. */
    volatile boolean wasInvited;

    private final StringBuilder message = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket stream, CharSequence part, boolean last) {
      message.append(part);
      if (last) {
        if (message.indexOf("\"key\"") >= 0) {
          wasInvited = message.indexOf("use_gateway") < 0;
          bids.release();
        }
        message.setLength(0);
      }
      stream.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket stream, int status, String reason) {
      bids.release(TURNS * BIDS_A_BURST);
      return null;
    }
  }
}
