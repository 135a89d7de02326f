package gavel.gateway;

import io.netty.handler.codec.http.FullHttpRequest;

/** Answers one lane's HTTP requests, on that lane's thread. */
public interface HttpService {
  /**
   * Handles a request, which is released when this returns. A connection's next request is held
   * back until this one has been answered.
   */
  void handle(FullHttpRequest request, Exchange exchange);
}
