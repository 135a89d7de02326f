package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import gavel.gateway.stream.Streams;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetAddress;
import java.util.Set;

/** Which HTTP requests a full gateway still takes. */
final class Entrance {
  private static final Set<String> CHECKS = Set.of("/healthz", "/readyz", "/metrics");

  private Entrance() {}

  /** Throws the refusal, unless the connection has a place, gets one, or needs none. */
  static void require(
      Places.Place place, HttpRequest request, SocketChannel channel, Tokens tokens) {
    if (place.isPersonal() || isCheck(request) || (!place.isHeld() && isSmallBid(request))) {
      return;
    }
    InetAddress address = channel.remoteAddress().getAddress();
    Client client = Client.of(request.headers(), address, tokens);
    place.countAgainst(client);
    if (!place.isHeld()) {
      place.claim(client);
    }
    if (!place.isHeld()
        && !isPageLoad(request)
        && !(isHandshake(request) && place.becomeGuest(client))) {
      throw new Problem(503, "overloaded", "this gateway has no room for another connection");
    }
  }

  private static boolean isHandshake(HttpRequest request) {
    return request.headers().contains(HttpHeaderNames.UPGRADE)
        && new QueryStringDecoder(request.uri()).rawPath().equals(Streams.PATH)
        && hasNoBody(request);
  }

  /** A bidder's browser has no token to show for this, so everyone is given the one answer. */
  private static boolean isPageLoad(HttpRequest request) {
    return Api.isForAPage(request) && hasNoBody(request);
  }

  private static boolean hasNoBody(HttpRequest request) {
    return HttpUtil.getContentLength(request, 0L) == 0
        && !HttpUtil.isTransferEncodingChunked(request);
  }

  /** A full gateway answers these, or its balancer would drop it and the clients that it has. */
  private static boolean isCheck(HttpRequest request) {
    return CHECKS.contains(new QueryStringDecoder(request.uri()).rawPath()) && hasNoBody(request);
  }

  /** It takes one of these too, since no owner would hear of the refusal and give time back. */
  private static boolean isSmallBid(HttpRequest request) {
    return Api.isBid(request)
        && HttpUtil.getContentLength(request, 0L) <= HttpConnection.SMALL_BYTES;
  }
}
