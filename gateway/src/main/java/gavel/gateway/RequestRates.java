package gavel.gateway;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Problem;
import gavel.gateway.stream.Allowance;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;

/** The allowances of one lane's HTTP clients. Used only on that lane. */
final class RequestRates {
  /** A flood is always among the latest, and to forget anyone else only gives them a new burst. */
  static final int REMEMBERED_CLIENTS = 8_192;

  /** Staff's scripts work through whole lists of lots and bidders. */
  private static final int STAFF_FACTOR = 5;

  /** An answer counts as one more request for each of these. */
  private static final int ANSWER_BYTES = 16 << 10;

  private sealed interface Client {}

  private record Person(String house, String name, boolean staff) implements Client {}

  /** An IPv4 address, or the /64 that one IPv6 subscriber is given. */
  private record Network(long prefix) implements Client {}

  private final int perSecond;
  private final Tokens tokens;
  private final LinkedHashMap<Client, Allowance> latestLast = new LinkedHashMap<>(16, 0.75f, true);

  RequestRates(int perSecond, Tokens tokens) {
    this.perSecond = perSecond;
    this.tokens = tokens;
  }

  /** The allowance that a request from this peer draws on. */
  Allowance of(HttpHeaders headers, InetAddress peer, long now) {
    Allowance allowance =
        latestLast.computeIfAbsent(client(headers, peer), it -> new Allowance(rate(it), now));
    if (latestLast.size() > REMEMBERED_CLIENTS) {
      latestLast.pollFirstEntry();
    }
    return allowance;
  }

  /** Pays for a request if it can be. A refused one is free, so a flood still gets its rate. */
  static boolean admit(Allowance allowance, long now) {
    if (allowance.isOverdrawnBy(0, now)) {
      return false;
    }
    allowance.spend(1, now);
    return true;
  }

  static void chargeAnswer(Allowance allowance, int bytes, long now) {
    allowance.spend(bytes / ANSWER_BYTES, now);
  }

  Problem refusal() {
    return new Problem(
        429,
        "rate_limited",
        "over the limit of "
            + perSecond
            + " requests a second for a bidder or an address, or "
            + STAFF_FACTOR * perSecond
            + " for staff; this attempt was not recorded");
  }

  private int rate(Client client) {
    return client instanceof Person person && person.staff() ? STAFF_FACTOR * perSecond : perSecond;
  }

  /** A saleroom shares one address, so whoever has a token is judged apart from it. */
  private Client client(HttpHeaders headers, InetAddress peer) {
    String token = Tokens.bearer(headers.get(HttpHeaderNames.AUTHORIZATION));
    if (token == null) {
      return network(headers, peer);
    }
    try {
      Caller caller = tokens.verify(token);
      return new Person(caller.house(), caller.name(), caller.role() != Role.BIDDER);
    } catch (Problem refused) {
      return network(headers, peer);
    }
  }

  private static Network network(HttpHeaders headers, InetAddress peer) {
    var bytes = ByteBuffer.wrap(origin(headers, peer).getAddress());
    return new Network(bytes.remaining() == Integer.BYTES ? bytes.getInt() : bytes.getLong());
  }

  /** Only a peer on a private network can be our balancer, and only the last hop is its word. */
  private static InetAddress origin(HttpHeaders headers, InetAddress peer) {
    List<String> forwarded = headers.getAll("x-forwarded-for");
    if (forwarded.isEmpty() || !isPrivate(peer)) {
      return peer;
    }
    String hops = forwarded.getLast();
    InetAddress named =
        NetUtil.createInetAddressFromIpAddressString(
            hops.substring(hops.lastIndexOf(',') + 1).strip());
    return named == null ? peer : named;
  }

  private static boolean isPrivate(InetAddress address) {
    return address.isLoopbackAddress()
        || address.isSiteLocalAddress()
        || (address instanceof Inet6Address && (address.getAddress()[0] & 0xfe) == 0xfc);
  }
}
