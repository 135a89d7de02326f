package gavel.gateway;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.Refusals;
import gavel.gateway.admission.RequestRates;
import gavel.gateway.admission.TokenBucket;
import gavel.gateway.api.Api;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Passes one lane's requests to the API, each within its client's rate. */
public final class RatedRequests {
  private final Api.Lane api;
  private final RequestRates rates;
  private final Refusals refusals = new Refusals();
  private final Metrics metrics;

  public RatedRequests(Api.Lane api, Limits limits, Metrics metrics) {
    this.api = api;
    this.metrics = metrics;
    rates = new RequestRates(limits.requestsPerSecond());
  }

  RequestRates rates() {
    return rates;
  }

  /**
   * Replies exactly once.
   *
   * @param awaited whether the client is still there
   */
  public void handle(
      FullHttpRequest request,
      Client client,
      Places.Place place,
      BooleanSupplier awaited,
      Consumer<FullHttpResponse> untimed) {
    Consumer<FullHttpResponse> reply = metrics.timed(untimed);
    long now = api.loop().nanos();
    if (client instanceof Client.Person person) {
      place.actsIn(person.house());
    } else if (request.headers().contains(HttpHeaderNames.AUTHORIZATION)) {
      // It may be another house's, with a key that has yet to be fetched.
      place.binding.loosen();
    }
    TokenBucket bucket = rates.of(client, now);
    if (!RequestRates.admit(bucket, now)) {
      Runnable refuse = () -> reply.accept(Api.response(rates.refusal()));
      if (client instanceof Client.Network && api.turnedAwayUnchecked(request)) {
        refuse.run();
      } else {
        answerInTime(client, place, 429, refuse);
      }
      return;
    }
    api.handle(
        request,
        () -> client,
        awaited,
        response -> {
          RequestRates.chargeAnswer(bucket, response.content().readableBytes(), now);
          answerInTime(client, place, response.status().code(), () -> reply.accept(response));
        });
  }

  /** Answers at once, unless this is one of a flood of {@link Refusals}. */
  void answerInTime(Client client, Places.Place place, int status, Runnable answer) {
    long delay = status == 429 ? refusals.delay(client, place.isSurplus(), api.loop().nanos()) : 0;
    if (delay == 0) {
      answer.run();
      return;
    }
    place.refusalsPutOff++;
    api.loop()
        .schedule(
            delay,
            () -> {
              place.refusalsPutOff--;
              answer.run();
            });
  }
}
