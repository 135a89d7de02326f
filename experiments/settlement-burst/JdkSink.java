package gavel.accounts;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.Settlement;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sender on the JDK's HTTP client, which lost to the one on Netty. */
public final class JdkSink implements SettlementSink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JdkSink.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_IN_FLIGHT = 4096;

  private final URI url;
  private final Signatures signatures;
  private final Duration timeout;
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
  private final AtomicBoolean failing = new AtomicBoolean();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("webhooks").daemon().factory());
  private final CompletableFuture<HttpClient> client;

  public JdkSink(URI url, List<String> secrets) {
    this(url, secrets, TIMEOUT);
  }

  JdkSink(URI url, List<String> secrets, Duration timeout) {
    if (!Set.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null) {
      throw new IllegalArgumentException("the accounts URL must start with http:// or https://");
    }
    this.url = url;
    this.signatures = new Signatures(secrets);
    this.timeout = timeout;
    // Loading the trust store is slow, and a ledger's start must not wait for it.
    this.client =
        CompletableFuture.supplyAsync(
            HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .connectTimeout(timeout)
                    .executor(thread)
                ::build,
            thread);
  }

  @Override
  public void deliver(int shard, long token, long time, ByteString settlement, Consumer<Outcome> done) {
    if (!room.tryAcquire()) {
      done.accept(Outcome.FAILED);
      return;
    }
    client
        .thenComposeAsync(http -> post(http, new Fence(shard, token), settlement), thread)
        .exceptionally(error -> failed(String.valueOf(error.getCause())))
        .thenAccept(
            outcome -> {
              room.release();
              done.accept(outcome);
            });
  }

  private CompletableFuture<Outcome> post(HttpClient http, Fence fence, ByteString settlement) {
    Charge charge;
    try {
      charge = Charge.of(Settlement.parseFrom(settlement));
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
    var exchange = http.sendAsync(request(charge, fence), BodyHandlers.discarding());
    // The request's own timeout would not cover a body that never ends.
    var outcome =
        exchange
            .thenApply(response -> outcome(charge, response.statusCode()))
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    outcome.whenComplete((_, _) -> exchange.cancel(true));
    return outcome;
  }

  private HttpRequest request(Charge charge, Fence fence) {
    String id = charge.id();
    String body = AccountsJson.MAPPER.writeValueAsString(charge);
    long now = Instant.now().getEpochSecond();
    return HttpRequest.newBuilder(url)
        .header("Content-Type", "application/json")
        .header("Idempotency-Key", id)
        .header(Signatures.ID, id)
        .header(Signatures.TIMESTAMP, Long.toString(now))
        .header(Signatures.OF_BODY, signatures.sign(id, now, body))
        .header(Fence.HEADER, fence.header())
        .header(Signatures.OF_FENCE, signatures.sign(id, now, fence.header()))
        .POST(BodyPublishers.ofString(body))
        .build();
  }

  private Outcome outcome(Charge charge, int status) {
    if (status / 100 == 2) {
      if (failing.getAndSet(false)) {
        LOG.info("the accounts system is taking settlements again");
      }
      return Outcome.BOOKED;
    }
    return switch (status) {
      case Deliveries.FENCED -> Outcome.FENCED;
      case Deliveries.BODY_DIFFERS -> Outcome.CONFLICT;
      default -> failed("HTTP " + status + " for " + charge.id());
    };
  }

  /** Logs once for each outage, not for each of its thousands of attempts. */
  private Outcome failed(String cause) {
    if (!failing.getAndSet(true)) {
      LOG.atWarn()
          .addKeyValue("host", url.getHost())
          .addKeyValue("cause", cause)
          .log("the accounts system is not taking settlements");
    }
    return Outcome.FAILED;
  }

  /** Attempts that are under way, and any later ones, fail. */
  @Override
  public void close() {
    client.thenAccept(HttpClient::shutdownNow);
  }
}
