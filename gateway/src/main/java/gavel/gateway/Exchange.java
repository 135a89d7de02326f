package gavel.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;

/**
 * The way to answer one HTTP request, at once or later. Used only on the request's lane. Either
 * call {@link #respond} once, or {@link #begin}, any number of {@link #chunk}s and {@link #end}.
 * Framing and keep-alive headers are set here. Answering a client that has gone does nothing.
 */
public interface Exchange {
  void respond(FullHttpResponse response);

  /** Starts a chunked response. */
  void begin(HttpResponse head);

  /** Sends a piece, and runs {@code next} once the socket has taken it; never if the client left. */
  void chunk(ByteBuf content, Runnable next);

  void end();

  /** Drops the connection, so that a half-sent response cannot pass for a whole one. */
  void abort();
}
