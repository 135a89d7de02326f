package gavel.gateway.stream;

import gavel.gateway.admission.BidRates;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.OwedRetries;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.Pressure;
import gavel.gateway.admission.RollCall;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.KeyWaitRoom;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.PlainBids;
import gavel.gateway.json.Problem;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.Topic;
import gavel.routing.Router;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** One lane's WebSockets, and all that they share. Used only on the lane's loop. */
public final class Streams {
  public static final String PATH = "/v1/stream";

  /** A browser that offers its token as a subprotocol must be answered with one. */
  private static final String PROTOCOL = "gavel";

  static final int CHECKS_A_TIMEOUT = 12;

  static final long TICK_MILLIS = 50;

  /**
   * The kernel cannot merge states, so whatever it holds for a slow reader is out of date. A small
   * send buffer would also limit bytes in flight, and stall a busy bidder on delayed ACKs.
   */
  private static final long UNSENT_BYTES = 16 << 10;

  final Loop loop;
  final Router router;
  final Tokens tokens;
  final BidRates bidRates;
  final Limits limits;
  final ClientMemory memory;
  final StreamMetrics metrics;
  final Sweeper sweeper;
  final OwedRetries owedRetries;
  final Suspends suspends;
  final Pongs pongs;
  final QuickRefusal quickRefusal = new QuickRefusal();
  final TextFrames frames = new TextFrames();
  final PlainBids plainBids = new PlainBids();
  final Feeds feeds = new Feeds(this);
  final Batch batch = new Batch();
  final Beats beats = new Beats();

  /** The lots that the write in hand has found to be as its client holds them. */
  final List<String> unchanged = new ArrayList<>();

  final Bidders bidders = new Bidders();

  final KeyWait keyWait;

  final WebSocketDecoderConfig decoding;

  /** The one checked longest ago comes first. */
  private final SequencedSet<Socket> sockets = new LinkedHashSet<>();

  Consumer<InetSocketAddress> onBidder = _ -> {};

  private double checksOwed;
  private long revocationsTold;
  private Topic lastLot = Topic.getDefaultInstance();

  public Streams(
      Loop loop,
      Router router,
      Pressure input,
      Tokens tokens,
      BidRates bidRates,
      Limits limits,
      ClientMemory memory,
      Abreast.Runner runner,
      StreamMetrics metrics) {
    this.loop = loop;
    owedRetries = new OwedRetries(loop::millis);
    this.router = router;
    this.tokens = tokens;
    keyWait = new KeyWait(loop, router, tokens, new KeyWaitRoom(5 << 20));
    this.bidRates = bidRates;
    this.limits = limits;
    this.memory = memory;
    this.metrics = metrics;
    sweeper = new Sweeper(loop, input, runner, batch, metrics);
    suspends = new Suspends(loop, router::serverTimeHeardAt);
    pongs = new Pongs(router, suspends);
    decoding =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(limits.messageBytes())
            .closeOnProtocolViolation(false)
            .build();
    loop.every(TICK_MILLIS, this::tick);
    loop.steadily(TICK_MILLIS, beats::tick);
    loop.every(Deadlines.REVISIT, () -> sockets.forEach(Socket::visitSales));
  }

  /** Sets what hears the peer of each stream on which a bidder signs in. */
  public void onBidder(Consumer<InetSocketAddress> listener) {
    onBidder = listener;
  }

  /**
   * Turns an HTTP connection into a stream, by replacing the last handler of its pipeline.
   *
   * @throws Problem if the request is not a WebSocket handshake
   */
  public void upgrade(
      Channel channel, Places.Place place, FullHttpRequest request, Reads.Http http) {
    String version = request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION);
    if (!"13".equals(version)) {
      String detail = PATH + " takes only a WebSocket handshake, of version 13";
      throw new Problem(version == null ? 400 : 426, "invalid", detail);
    }
    ChannelFuture handshake;
    try {
      handshake =
          new WebSocketServerHandshaker13(PATH, PROTOCOL, decoding).handshake(channel, request);
    } catch (WebSocketHandshakeException e) {
      throw Problem.invalid("bad WebSocket handshake: " + e.getMessage());
    }
    if (!channel.isActive()) {
      return;
    }
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES);
    // A vanished client never fills its socket, and the kernel would resend to it for 15 minutes.
    int timeout = Math.toIntExact(limits.idleTimeout().toMillis());
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeout);
    var socket = new Socket(this, channel, place, handshake, http);
    sockets.add(socket);
    metrics.streams.inc();
    channel.pipeline().remove(WebSocketFrameEncoder.class);
    channel.pipeline().removeLast();
    channel.pipeline().replace(WebSocketFrameDecoder.class, "frames", socket.decoder);
    channel.pipeline().addLast("text", new Utf8FrameValidator(false));
    channel.pipeline().addLast("stream", socket);
  }

  /** How many watchers of one lot this lane kept up to date in its last storm. For any thread. */
  public int capacity() {
    return sweeper.laps.watchersInGoodTime();
  }

  /** How many it could if it had nothing else to do. For any thread. */
  public int offer() {
    return sweeper.rate.watchersInGoodTime();
  }

  /** Asks every client to reconnect elsewhere, a few at a time, each once its bids are answered. */
  public void shed(long overNanos) {
    List<Socket> all = List.copyOf(sockets);
    for (int i = 0; i < all.size(); i++) {
      loop.schedule(overNanos / all.size() * i, all.get(i)::shed);
    }
  }

  /** Pings every stream, a few at a time, for a {@link RollCall}. */
  public void callRoll() {
    List<Socket> all = List.copyOf(sockets);
    for (int i = 0; i < all.size(); i++) {
      loop.schedule(RollCall.ASKING.toNanos() / all.size() * i, all.get(i)::callRoll);
    }
  }

  /** Asks the bidders of the shards whose leases are lost to reconnect elsewhere. */
  public void leaseLost() {
    List.copyOf(sockets).forEach(Socket::shedIfUnleased);
  }

  /** Bids in a row on one lot share its topic, whose hash is slow to work out but is then kept. */
  Topic lot(String sale, String lot) {
    if (!lot.equals(lastLot.getLot()) || !sale.equals(lastLot.getSale())) {
      lastLot = Messages.topic(sale, lot);
    }
    return lastLot;
  }

  void closed(Socket socket) {
    sockets.remove(socket);
    metrics.streams.dec();
  }

  /**
   * A watch is let in before its lot's state comes, and that can be many times its size. Strangers
   * who watch much less wait for the next tick, since other lanes may have larger ones.
   */
  private void dropLargestWatchers() {
    feeds.dropAllUnused();
    List<Socket> overdrawn =
        sockets.stream()
            .filter(socket -> socket.watches() > 0 && memory.isOverdrawn(socket.isSignedIn()))
            .sorted(Comparator.comparing(Socket::isSignedIn).thenComparingInt(it -> -it.watches()))
            .toList();
    int most = 0;
    for (Socket socket : overdrawn) {
      boolean isSpared = most > 0 && (socket.isSignedIn() || socket.watches() <= most / 2);
      if (isSpared || !memory.isOverdrawn(false)) {
        return;
      }
      most = Math.max(most, socket.watches());
      socket.refuseMemory();
      feeds.dropAllUnused();
    }
  }

  /** Checks a few sockets each time, so that there is no timer for each and no burst. */
  private void tick() {
    suspends.look();
    feeds.dropUnused();
    if (memory.isOverdrawn(false)) {
      dropLargestWatchers();
    }
    long revocations = tokens.revocations().version();
    if (revocations != revocationsTold) {
      revocationsTold = revocations;
      List.copyOf(sockets).forEach(Socket::tellIfRevoked);
    }
    checksOwed +=
        (double) sockets.size() * CHECKS_A_TIMEOUT * TICK_MILLIS / limits.idleTimeout().toMillis();
    for (; checksOwed >= 1 && !sockets.isEmpty(); checksOwed--) {
      Socket socket = sockets.getFirst();
      sockets.addLast(socket);
      socket.check();
    }
  }
}
