package gavel.gateway.broadcaster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.gateway.CheckPort;
import gavel.gateway.json.Problem;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.Consumer;

/** The little HTTP that a broadcaster serves beside its stream. */
final class Routes implements CheckPort.Checks {
  private static final byte[] OK = "ok\n".getBytes(US_ASCII);

  private final Lane lane;

  Routes(Lane lane) {
    this.lane = lane;
  }

  /** May throw a {@link Problem} in place of answering. */
  FullHttpResponse answer(String path, HttpRequest request) {
    return switch (path) {
      case "/metrics" -> lane.shared.metrics.scrape(request);
      case "/healthz", "/readyz" -> check(path);
      default -> throw Problem.useGateway("this request was not served");
    };
  }

  @Override
  public void check(Channel channel, FullHttpRequest request, Consumer<FullHttpResponse> reply) {
    reply.accept(check(CheckPort.path(request)));
  }

  private FullHttpResponse check(String path) {
    if (path.equals("/readyz")) {
      if (lane.shared.draining) {
        throw new Problem(503, "overloaded", "this broadcaster is stopping; use another");
      }
      if (lane.shared.starting) {
        throw new Problem(503, "overloaded", "this broadcaster is starting; use another");
      }
      if (!lane.router.reachesItsCell()) {
        throw new Problem(503, "no_quorum", "this broadcaster reaches no ledger; use another");
      }
    }
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(OK));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, OK.length);
    return response;
  }
}
