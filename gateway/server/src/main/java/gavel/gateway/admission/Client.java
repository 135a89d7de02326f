package gavel.gateway.admission;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Whom a request or a connection counts against. */
public sealed interface Client {
  String FORWARDED_FOR = "x-forwarded-for";

  /** A browser can give a stream's handshake no header but its list of subprotocols. */
  Pattern TOKEN_AS_PROTOCOL = Pattern.compile("(?:^|[, ])bearer\\.([^, ]+)");

  record Person(String house, String name, boolean staff) implements Client {}

  /** An IPv4 address, or the /64 that one IPv6 subscriber is given. */
  record Network(long prefix) implements Client {}

  /** A saleroom shares one address, so whoever has a token is judged apart from it. */
  static Client of(HttpHeaders headers, InetAddress peer, Tokens tokens) {
    return of(headers, () -> network(headers, peer), tokens);
  }

  static Client of(HttpHeaders headers, Supplier<Client> withoutToken, Tokens tokens) {
    String token = tokenIn(headers);
    if (token == null) {
      return withoutToken.get();
    }
    try {
      return of(tokens.verify(token));
    } catch (Problem refused) {
      return withoutToken.get();
    }
  }

  static Client network(HttpHeaders headers, InetAddress peer) {
    return of(origin(headers, peer));
  }

  static Client of(Caller caller) {
    return new Person(caller.house(), caller.name(), caller.role() != Role.BIDDER);
  }

  static Client of(InetAddress address) {
    var bytes = ByteBuffer.wrap(address.getAddress());
    return new Network(bytes.remaining() == Integer.BYTES ? bytes.getInt() : bytes.getLong());
  }

  private static @Nullable String tokenIn(HttpHeaders headers) {
    String protocols = headers.get(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL);
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    if (authorization != null || protocols == null) {
      return Tokens.bearer(authorization);
    }
    Matcher offered = TOKEN_AS_PROTOCOL.matcher(protocols);
    return offered.find() ? offered.group(1) : null;
  }

  /** The header is as {@code RemoteEnd} left it. */
  private static InetAddress origin(HttpHeaders headers, InetAddress peer) {
    String forwarded = headers.get(FORWARDED_FOR);
    InetAddress named =
        forwarded == null ? null : NetUtil.createInetAddressFromIpAddressString(forwarded);
    return named == null ? peer : named;
  }
}
