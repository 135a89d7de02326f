package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.Settlement;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts settlements to the house's accounts system. All the work is done on its own thread. */
public final class WebhookSink implements SettlementSink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookSink.class);
  public static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration WARNING_GAP = Duration.ofSeconds(10);
  private static final int MAX_IN_FLIGHT = 4096;

  private final URI url;
  private final Signatures signatures;
  private final Supplier<String> clusterId;
  private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
  private final Dialling dialling;
  private final EventLoop loop;
  private final Poster poster;
  private final Announcer announcer;
  private volatile String lastFailure = "too many calls are open";

  /** The last call that succeeded gave no position, so the receiver is not one to check. */
  private volatile boolean foreign;

  /** The receiver has asked for no call before this. */
  private volatile long restsUntil = System.nanoTime();

  private @Nullable Position position;
  private boolean failing;
  private long nextWarningAt = System.nanoTime();

  /** For an https URL, {@code authorities} are trusted as well as those that the JDK comes with. */
  public WebhookSink(
      URI url,
      List<String> secrets,
      Supplier<List<X509Certificate>> authorities,
      Supplier<String> clusterId,
      String ledgerAddress) {
    this(url, secrets, authorities, clusterId, ledgerAddress, TIMEOUT);
  }

  public WebhookSink(
      URI url,
      List<String> secrets,
      Supplier<List<X509Certificate>> authorities,
      Supplier<String> clusterId,
      String ledgerAddress,
      Duration timeout) {
    this(
        "",
        url,
        secrets,
        new Dialling("webhooks", InetAddress::getAllByName, authorities),
        clusterId,
        ledgerAddress,
        timeout);
  }

  WebhookSink(
      String house,
      URI url,
      List<String> secrets,
      Dialling dialling,
      Supplier<String> clusterId,
      String ledgerAddress,
      Duration timeout) {
    if (!Poster.canCall(url)) {
      throw new IllegalArgumentException("the accounts URL must be like https://HOST/PATH");
    }
    this.url = url;
    signatures = new Signatures(secrets);
    this.clusterId = clusterId;
    this.dialling = dialling;
    loop = dialling.loop;
    poster = new Poster(house, url, dialling, timeout);
    announcer = new Announcer(url, poster, signatures, ledgerAddress);
  }

  @Override
  public void deliver(
      int shard, long token, long time, ByteString settlement, Consumer<Outcome> done) {
    deliver(shard, token, time, settlement, List.of(), done);
  }

  @Override
  public void deliver(
      int shard,
      long token,
      long time,
      ByteString settlement,
      List<Position> after,
      Consumer<Outcome> done) {
    call(
        this::outcome,
        done,
        () -> {
          var request = request(Charge.of(Settlement.parseFrom(settlement)), shard, token, time);
          after.forEach(it -> request.headers().add(Runs.HEADER, Runs.header(it)));
          return request;
        });
  }

  @Override
  public void fence(int shard, long token, long time, BooksRead read, Consumer<Outcome> done) {
    call(
        this::outcome,
        done,
        () ->
            request(Deliveries.FENCE_ID, read, new Fence(shard, token), time)
                .setMethod(HttpMethod.PUT));
  }

  @Override
  public void check(
      int shard, long token, long time, List<Position> positions, Consumer<Outcome> done) {
    if (foreign) {
      done.accept(Outcome.FAILED);
      return;
    }
    call(
        this::outcomeOfCheck,
        done,
        () ->
            request(Deliveries.CHECK_ID, positions, new Fence(shard, token), time)
                .setMethod(HttpMethod.PUT));
  }

  @Override
  public OptionalLong latestBooking(int shard) throws IOException {
    return LatestBookings.ask(url, signatures, dialling)
        .map(
            latest ->
                OptionalLong.of(latest.byShard().getOrDefault(shard, Instant.EPOCH).toEpochMilli()))
        .orElse(OptionalLong.empty());
  }

  @Override
  public boolean hasHandOvers() throws IOException {
    return LatestBookings.ask(url, signatures, dialling)
        .filter(it -> it.ownReceivers() > 0)
        .isPresent();
  }

  @Override
  public String url() {
    return url.toString();
  }

  @Override
  public void announce(long time) {
    loop.execute(() -> announcer.announce(clusterId.get(), time));
  }

  @Override
  public boolean isBundled() {
    return announcer.isBundled();
  }

  @Override
  public @Nullable Position position() {
    return position;
  }

  private void call(
      Function<HttpResponse, Outcome> judge,
      Consumer<Outcome> done,
      Callable<FullHttpRequest> request) {
    if (System.nanoTime() - restsUntil < 0 || !room.tryAcquire()) {
      done.accept(Outcome.FAILED);
      return;
    }
    loop.execute(
        () -> {
          Future<HttpResponse> answer = poster.post(request);
          answer.addListener(
              _ -> {
                room.release();
                done.accept(
                    answer.isSuccess() ? judge.apply(answer.getNow()) : failed(answer.cause()));
              });
        });
  }

  private FullHttpRequest request(Charge charge, int shard, long token, long time) {
    return request(charge.id(), charge, new Fence(shard, token), time);
  }

  private FullHttpRequest request(String id, Object content, Fence fence, long time) {
    long now = time / 1000;
    String body = AccountsJson.MAPPER.writeValueAsString(content);
    FullHttpRequest request = poster.request(body.getBytes(UTF_8));
    request
        .headers()
        .add("Idempotency-Key", id)
        .add(Fence.HEADER, fence.header())
        .add(Signatures.OF_FENCE, signatures.sign(id, now, fence.header()));
    signatures.addTo(request.headers(), id, now, body, clusterId.get());
    return request;
  }

  /** Another receiver may take a check for a webhook, so its 2xx and 422 say nothing. */
  private Outcome outcomeOfCheck(HttpResponse answer) {
    if (answer.status().code() == Deliveries.BOOKS_LOST) {
      return Outcome.CONFLICT;
    }
    return (outcome(answer) == Outcome.BOOKED && !foreign) ? Outcome.BOOKED : Outcome.FAILED;
  }

  private Outcome outcome(HttpResponse answer) {
    int status = answer.status().code();
    position = Runs.parse(answer.headers().get(Runs.HEADER, ""));
    if (status / 100 == 2) {
      foreign = position == null;
      if (failing) {
        failing = false;
        LOG.info("the accounts system is taking settlements again");
      }
      return Outcome.BOOKED;
    }
    if (status == 429 || status == 503) {
      long until = System.nanoTime() + RetryAfter.millis(answer) * 1_000_000;
      // A call that was already open must not cut short the rest that another was asked for.
      if (until - restsUntil > 0) {
        restsUntil = until;
      }
    }
    return switch (status) {
      case Deliveries.FENCED -> Outcome.FENCED;
      case Deliveries.BODY_DIFFERS -> Outcome.CONFLICT;
      case Deliveries.BOOKS_LOST -> failed("HTTP 424; its books lack what a charge must follow");
      case Deliveries.OTHER_CLUSTER ->
          failed(
              "HTTP 409; if a bundled receiver goes on saying so, it serves another cluster, and takes this one only with cluster_id=%s in its secrets file"
                  .formatted(clusterId.get()));
      case 401 -> failed("HTTP 401; compare the webhook secrets and the clocks");
      case 404 -> failed("HTTP 404; check the URL, and that a bundled receiver is of this version");
      default -> failed("HTTP " + status);
    };
  }

  /** Logs once for each outage, and seldom for a receiver that fails only now and then. */
  private Outcome failed(Object cause) {
    lastFailure = cause instanceof Throwable it ? Poster.describe(it) : cause.toString();
    if (!failing && System.nanoTime() - nextWarningAt >= 0) {
      failing = true;
      nextWarningAt = System.nanoTime() + WARNING_GAP.toNanos();
      LOG.atWarn().addKeyValue("cause", cause).log("the accounts system is not taking settlements");
    }
    return Outcome.FAILED;
  }

  @Override
  public String lastFailure() {
    return lastFailure;
  }

  /** Attempts that are under way fail. There must be no later ones. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
