package gavel.gateway.admission;

import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetAddress;
import java.util.Set;
import java.util.function.Predicate;

/** Which HTTP requests a full gateway still takes. */
public final class Entrance {
  private static final Set<String> CHECKS = Set.of("/healthz", "/readyz", "/metrics");

  private final Tokens tokens;
  private final String streamPath;
  private final Predicate<HttpRequest> isForAPage;
  private final Predicate<HttpRequest> isSmallBid;

  public Entrance(
      Tokens tokens,
      String streamPath,
      Predicate<HttpRequest> isForAPage,
      Predicate<HttpRequest> isSmallBid) {
    this.tokens = tokens;
    this.streamPath = streamPath;
    this.isForAPage = isForAPage;
    this.isSmallBid = isSmallBid;
  }

  /** Throws the refusal, unless the connection has a place, gets one, or needs none. */
  public void require(Places.Place place, HttpRequest request, SocketChannel channel) {
    // A bid needs none, since no owner would hear of the refusal and give time back.
    if (place.isPersonal() || isCheck(request) || (!place.isHeld() && isSmallBid.test(request))) {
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

  private boolean isHandshake(HttpRequest request) {
    return request.headers().contains(HttpHeaderNames.UPGRADE)
        && new QueryStringDecoder(request.uri()).rawPath().equals(streamPath)
        && hasNoBody(request);
  }

  /** A bidder's browser has no token to show for this, so everyone is given the one answer. */
  private boolean isPageLoad(HttpRequest request) {
    return isForAPage.test(request) && hasNoBody(request);
  }

  private static boolean hasNoBody(HttpRequest request) {
    return HttpUtil.getContentLength(request, 0L) == 0
        && !HttpUtil.isTransferEncodingChunked(request);
  }

  /** A full gateway answers these, or its balancer would drop it and the clients that it has. */
  private static boolean isCheck(HttpRequest request) {
    return CHECKS.contains(new QueryStringDecoder(request.uri()).rawPath()) && hasNoBody(request);
  }
}
