package gavel.gateway.api;

import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.RenderedAnswer;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Builds responses. Any origin may read them: callers prove themselves with a header and never a
 * cookie, so a page can do through another gateway only what its token already allows.
 */
final class Responses {
  /** The headers that a page of another origin may read. */
  private static final String EXPOSED = "retry-after, " + Api.RECONNECT;

  private static final int TAG_BYTES = 12;
  private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");
  private static final AsciiString ANY_ORIGIN = AsciiString.cached("*");

  private Responses() {}

  static FullHttpResponse of(RenderedAnswer answer) {
    return json(answer.status(), answer.body());
  }

  static FullHttpResponse ok(Consumer<JsonWriter> members) {
    return json(200, JsonWriter.object(members));
  }

  /** 201 if the request made something new, and otherwise 200. */
  static FullHttpResponse saved(boolean created, Consumer<JsonWriter> members) {
    return json(created ? 201 : 200, JsonWriter.object(members));
  }

  /** One page of a list. An empty {@code next} marks the last. */
  static <T> FullHttpResponse page(
      String name, Iterable<T> items, BiConsumer<JsonWriter, T> item, String next) {
    return ok(out -> out.objects(name, items, item).textOrNull("next", next));
  }

  static FullHttpResponse json(int status, byte[] body) {
    var response =
        bytes(status, status < 400 ? HttpHeaderValues.APPLICATION_JSON : PROBLEM_JSON, body);
    if (status == 426) {
      response
          .headers()
          .set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
          .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13");
    }
    if (status == 401) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status == 429 || status == 503) {
      response
          .headers()
          .setInt(HttpHeaderNames.RETRY_AFTER, 1)
          .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED);
    }
    return response;
  }

  /** Lets a cache keep it, but not use it without asking. */
  static FullHttpResponse tagged(FullHttpResponse response) {
    byte[] hash = Bundle.sha256(ByteBufUtil.getBytes(response.content()));
    response
        .headers()
        .set(HttpHeaderNames.ETAG, '"' + HexFormat.of().formatHex(hash, 0, TAG_BYTES) + '"')
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE);
    return response;
  }

  /** Makes it a 304 if the request says that it holds what this is tagged as. */
  static FullHttpResponse unlessHeld(FullHttpResponse response, Request request) {
    String held = request.header(HttpHeaderNames.IF_NONE_MATCH);
    String tag = response.headers().get(HttpHeaderNames.ETAG);
    // A tag has its quotes, so it is found in a list, or behind a proxy's "W/", only if it is
    // whole.
    if (held != null && tag != null && (held.equals("*") || held.contains(tag))) {
      response.setStatus(HttpResponseStatus.NOT_MODIFIED).content().clear();
    }
    return response;
  }

  static void askToReconnect(FullHttpResponse response) {
    response
        .headers()
        .set(Api.RECONNECT, "true")
        .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED);
  }

  static FullHttpResponse bytes(int status, CharSequence type, byte[]... body) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, type)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        // A cached lot would be older than one already shown.
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, ANY_ORIGIN);
    return response;
  }

  /** The answer to a browser's CORS preflight. */
  static FullHttpResponse preflight() {
    var response = bytes(200, HttpHeaderValues.TEXT_PLAIN);
    response
        .headers()
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, PUT, POST, DELETE")
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type, idempotency-key, edition, max-total, made-at, made-ago")
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 7200);
    return response;
  }
}
