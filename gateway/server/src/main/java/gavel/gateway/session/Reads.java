package gavel.gateway.session;

import gavel.gateway.fanout.Watches;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.json.ShownLot;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One stream's {@code read} messages, each of which goes the way of an HTTP {@code GET}. */
public final class Reads {
  /** Answers a request exactly once, as if it had come on the stream's connection. */
  public interface Http {
    void handle(FullHttpRequest request, Consumer<FullHttpResponse> reply);
  }

  private static final int MAX_IN_FLIGHT = 16;
  private static final int MAX_PATH_CHARS = 4_000;

  private final Http http;
  private final Connection connection;
  private final Watches watches;
  private int inFlight;

  Reads(Http http, Connection connection, Watches watches) {
    this.http = http;
    this.connection = connection;
    this.watches = watches;
  }

  void start(Fields message, @Nullable String token) {
    String id = message.raw("id");
    try {
      FullHttpRequest request = request(message.only("type", "id", "path"), token);
      inFlight++;
      http.handle(request, response -> answer(id, response));
    } catch (Problem problem) {
      refuse(id, problem);
    }
  }

  private FullHttpRequest request(Fields message, @Nullable String token) {
    String path = message.text("path", MAX_PATH_CHARS);
    if (!path.startsWith("/v1/")) {
      throw Problem.invalid("path must start with /v1/");
    }
    if (inFlight == MAX_IN_FLIGHT) {
      throw new Problem(
          429, "rate_limited", "a stream may have " + MAX_IN_FLIGHT + " unanswered reads");
    }
    try {
      var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
      if (token != null) {
        request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
      }
      return request;
    } catch (IllegalArgumentException _) {
      throw Problem.invalid("path or token holds a character that HTTP does not allow");
    }
  }

  private void answer(String id, FullHttpResponse response) {
    inFlight--;
    try {
      boolean isJson = response.headers().get(HttpHeaderNames.CONTENT_TYPE, "").contains("json");
      if (isJson && connection.hasRoomFor(response.content().readableBytes())) {
        byte[] body = ByteBufUtil.getBytes(response.content());
        // A watch that begins later is confirmed afresh.
        if (watches.size() > 0) {
          watches.read(ShownLot.allIn(body));
        }
        connection.send(Messages.answer(id, response.status().code(), body));
      } else {
        refuse(
            id,
            new Problem(406, "use_http", "this answer is too large for a stream, or is not JSON"));
      }
    } finally {
      response.release();
    }
    connection.pace();
  }

  private void refuse(String id, Problem problem) {
    connection.send(Messages.answer(id, problem.status(), RenderedAnswer.of(problem).body()));
  }
}
