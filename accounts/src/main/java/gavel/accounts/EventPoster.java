package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.ports.HouseCalls;
import gavel.ports.HouseCalls.Delivery;
import gavel.protocol.auction.FeedEvent;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Posts events to one webhook. They are rendered and signed on the poster's thread. */
final class EventPoster implements HouseCalls.EventSink {
  private final EventLoop loop;
  private final Poster poster;
  private final Signatures signatures;
  private final HouseSinks.Rendering rendering;
  private final Supplier<String> clusterId;

  EventPoster(
      String house,
      HouseCalls.Target target,
      Dialling dialling,
      Duration timeout,
      HouseSinks.Rendering rendering,
      Supplier<String> clusterId) {
    loop = dialling.loop;
    poster = new Poster(house, URI.create(target.url()), dialling, timeout);
    signatures = new Signatures(target.secrets());
    this.rendering = rendering;
    this.clusterId = clusterId;
  }

  @Override
  public void post(FeedEvent event, long time, Consumer<Delivery> done) {
    loop.execute(
        () -> {
          Future<HttpResponse> answer = poster.post(() -> request(event, time / 1000));
          answer.addListener(
              _ ->
                  done.accept(
                      answer.isSuccess()
                          ? judge(answer.getNow())
                          : new Delivery(Poster.describe(answer.cause()), 0)));
        });
  }

  private FullHttpRequest request(FeedEvent event, long seconds) {
    String id = rendering.id().apply(event);
    byte[] body = rendering.body().apply(event);
    FullHttpRequest request = poster.request(body);
    signatures.addTo(request.headers(), id, seconds, new String(body, UTF_8), clusterId.get());
    return request;
  }

  private static Delivery judge(HttpResponse answer) {
    int status = answer.status().code();
    if (answer.status().equals(HttpResponseStatus.GONE)) {
      return Delivery.GONE;
    }
    return status / 100 == 2
        ? Delivery.TAKEN
        : new Delivery("HTTP " + status, RetryAfter.millis(answer));
  }
}
