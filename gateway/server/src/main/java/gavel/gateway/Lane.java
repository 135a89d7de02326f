package gavel.gateway;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.gateway.admission.BodyRoom;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Entrance;
import gavel.gateway.admission.InputScheduler;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.RequestRates;
import gavel.gateway.api.Api;
import gavel.gateway.api.PlainPosts;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.session.Reads;
import gavel.gateway.wire.Streams;
import gavel.routing.Outcome;
import gavel.routing.Router;
import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's share of the clients. Used only on that thread. */
final class Lane implements CheckPort.Checks {
  private static final long SLOW_READER_MILLIS = 2_000;

  /** Takes the answer to a bid that has skipped the general parsers. */
  interface BidReply {
    void send(int status, byte[] json);
  }

  final PlainPosts plainPosts = new PlainPosts();
  final ClientMemory memory;
  final Entrance entrance;

  private final Limits limits;
  private final BodyRoom bodyRoom;
  private final Api.Lane api;
  private final Streams streams;
  private final Metrics metrics;
  private final WayIn wayIn;
  private final RatedRequests requests;
  private final InputScheduler scheduler;
  private final Set<HttpConnection> connections = new HashSet<>();
  private final SequencedMap<HeldBody, Long> sendingSince = new LinkedHashMap<>();
  private boolean stopping;

  Lane(
      Limits limits,
      ClientMemory memory,
      BodyRoom bodyRoom,
      InputScheduler scheduler,
      Api.Lane api,
      Streams streams,
      Metrics metrics,
      WayIn wayIn) {
    this.limits = limits;
    this.memory = memory;
    this.bodyRoom = bodyRoom;
    this.api = api;
    this.streams = streams;
    this.metrics = metrics;
    this.scheduler = scheduler;
    this.wayIn = wayIn;
    entrance =
        new Entrance(api.tokens(), Streams.PATH, Api::isForAPage, HttpConnection::isSmallBid);
    wayIn.add(api, streams.signs);
    streams.onBidder(peer -> wayIn.visitedFrom(peer, () -> true));
    requests = new RatedRequests(api, limits, metrics);
    api.router().onLeaseLost(streams::leaseLost);
  }

  Api.Lane api() {
    return api;
  }

  /** How many watchers it can keep up to date. For any thread. */
  int capacity() {
    return streams.fanout().capacity();
  }

  /** How many it could if it had nothing else to do. For any thread. */
  int offer() {
    return streams.fanout().offer();
  }

  InputScheduler scheduler() {
    return scheduler;
  }

  Limits limits() {
    return limits;
  }

  BodyRoom bodyRoom() {
    return bodyRoom;
  }

  /** Notes whether a connection holds a large answer for the public. */
  void sending(HeldBody body, boolean holds) {
    if (holds) {
      sendingSince.put(body, api.loop().millis());
    } else {
      sendingSince.remove(body);
    }
  }

  /** Closes the connection that has longest left such an answer unread, if that is long. */
  boolean dropSlowestReader() {
    var oldest = sendingSince.firstEntry();
    if (oldest == null || api.loop().millis() - oldest.getValue() < SLOW_READER_MILLIS) {
      return false;
    }
    oldest.getKey().drop();
    return true;
  }

  /** May throw a {@link Problem} in place of replying. A stream's handshake gets no reply. */
  void handle(
      SocketChannel channel,
      Places.Place place,
      FullHttpRequest request,
      Consumer<FullHttpResponse> reply) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    // Only the API shows that clients have come: a balancer may check a page in place of /readyz.
    if (path.startsWith("/v1/")) {
      wayIn.visitedFrom(channel.remoteAddress(), () -> api().isBidder(request));
    }
    failIfDraining(path);
    switch (path) {
      case Streams.PATH -> {
        if (api.router().isLeaving() || api.router().leases().areMostLost()) {
          throw new Problem(503, "overloaded", "this gateway takes no new streams; use another");
        }
        streams.upgrade(channel, place, request, readsOf(channel, place, request));
      }
      case "/metrics" -> reply.accept(metrics.scrape(request));
      // A balancer's checks must not fail for what its clients do.
      case "/healthz", "/readyz" -> callApi(channel, request, metrics.timed(reply));
      default -> handleWithinRate(channel, place, request, reply);
    }
  }

  @Override
  public void check(Channel channel, FullHttpRequest request, Consumer<FullHttpResponse> reply) {
    failIfDraining(CheckPort.path(request));
    api.handle(request, channel::remoteAddress, channel::isOpen, reply);
  }

  private void failIfDraining(String path) {
    if (path.equals("/readyz") && wayIn.isDraining()) {
      throw new Problem(503, "overloaded", "this gateway is stopping; use another");
    }
  }

  /** A stream's reads count against the address that its handshake did. */
  private Reads.Http readsOf(SocketChannel channel, Places.Place place, FullHttpRequest handshake) {
    List<String> forwarded = List.copyOf(handshake.headers().getAll(Client.FORWARDED_FOR));
    return (request, reply) -> {
      request.headers().add(Client.FORWARDED_FOR, forwarded);
      handleWithinRate(channel, place, request, reply);
    };
  }

  private void handleWithinRate(
      SocketChannel channel,
      Places.Place place,
      FullHttpRequest request,
      Consumer<FullHttpResponse> reply) {
    Client client =
        Client.of(request.headers(), channel.remoteAddress().getAddress(), api.tokens());
    requests.handle(request, client, place, channel::isOpen, reply);
  }

  private void callApi(
      SocketChannel channel, FullHttpRequest request, Consumer<FullHttpResponse> reply) {
    api.handle(
        request,
        () -> Client.of(request.headers(), channel.remoteAddress().getAddress(), api.tokens()),
        channel::isOpen,
        reply);
  }

  /** The caller, if their bid in this sale is plain. If not, {@link #handle} says what is amiss. */
  @Nullable Caller bidderWith(String token, String sale) {
    if (api.tokens().revocations().isInDoubt()
        || api.router().leases().isAnyLost()
        || api.router().isUnfitFor(sale)) {
      return null;
    }
    try {
      Caller caller = api.tokens().verify(token);
      caller.require(Role.BIDDER, sale);
      return caller;
    } catch (Problem _) {
      return null;
    }
  }

  /** Does for a plain bid what {@link #handle} would. */
  void handleBid(
      SocketChannel channel, Places.Place place, Caller caller, BidRequest bid, BidReply reply) {
    wayIn.visitedFrom(channel.remoteAddress(), () -> true);
    long start = System.nanoTime();
    BidReply timed =
        (status, json) -> {
          metrics.answered(status, start);
          reply.send(status, json);
        };
    Router router = api.router();
    try {
      long now = api.loop().nanos();
      RequestRates rates = requests.rates();
      if (!RequestRates.admit(rates.of(Client.of(caller), now), now)) {
        throw rates.refusal();
      }
      if (router.hasCell()) {
        router.visit(bid.sale);
      }
      api.bids().place(caller, bid, null, outcome -> answer(bid, outcome, timed));
    } catch (Problem problem) {
      requests.answerInTime(
          Client.of(caller), place, problem.status(), () -> refuse(problem, timed));
    }
  }

  private void answer(BidRequest bid, Outcome<ByteString> outcome, BidReply reply) {
    switch (outcome) {
      case Outcome.Done<ByteString> done -> {
        var answer = Bids.body(bid, done.value());
        reply.send(answer.status(), answer.json());
      }
      case Outcome.Failed<ByteString> failed -> refuse(Problem.of(failed.why()), reply);
    }
  }

  private void refuse(Problem problem, BidReply reply) {
    metrics.stream.refused(problem);
    reply.send(problem.status(), RenderedAnswer.of(problem).body());
  }

  void opened(HttpConnection connection) {
    connections.add(connection);
    if (stopping) {
      connection.finish();
    }
  }

  void closed(HttpConnection connection) {
    connections.remove(connection);
  }

  void callRoll() {
    streams.callRoll();
  }

  void shed(long overNanos) {
    stopping = true;
    api.router().leaving();
    List.copyOf(connections).forEach(HttpConnection::closeIfFlooding);
    List.copyOf(connections).forEach(HttpConnection::finish);
    streams.shed(overNanos);
  }
}
