package gavel.gateway.wire;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.RollCall;
import gavel.gateway.bids.BidParser;
import gavel.gateway.fanout.Fanout;
import gavel.gateway.json.Problem;
import gavel.gateway.metrics.StreamMetrics;
import gavel.gateway.session.OpenStreams;
import gavel.gateway.session.Reads;
import gavel.gateway.session.Session;
import gavel.gateway.session.Sessions;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Consumer;

/** Opens one lane's WebSockets, checks them and sends them away. Used only on the lane's loop. */
public final class Streams {
  public static final String PATH = "/v1/stream";

  /** A browser that offers its token as a subprotocol must be answered with one. */
  public static final String PROTOCOL = "gavel";

  /**
   * The kernel cannot merge states, so whatever it holds for a slow reader is out of date. A small
   * send buffer would also limit bytes in flight, and stall a busy bidder on delayed ACKs.
   */
  private static final long UNSENT_BYTES = 16 << 10;

  public final StreamSigns signs = new StreamSigns();

  final Loop loop;
  final Sessions sessions;
  final Batch batch;
  final Limits limits;
  final ClientMemory memory;
  final StreamMetrics metrics;
  final BidParser parser = new BidParser();
  final TextFrames frames = new TextFrames();
  final QuickRefusal quickRefusal = new QuickRefusal();
  final WebSocketDecoderConfig decoding;

  private final Fanout fanout;

  private final OpenStreams<Socket> sockets;

  Consumer<InetSocketAddress> onBidder = _ -> {};

  /**
   * @param batch is the fan-out's buffer
   */
  public Streams(
      Loop loop,
      Fanout fanout,
      Sessions sessions,
      Batch batch,
      Limits limits,
      ClientMemory memory,
      StreamMetrics metrics) {
    this.loop = loop;
    this.fanout = fanout;
    this.sessions = sessions;
    this.batch = batch;
    this.limits = limits;
    this.memory = memory;
    this.metrics = metrics;
    decoding =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(limits.messageBytes())
            .closeOnProtocolViolation(false)
            .build();
    sockets = new OpenStreams<>(sessions);
    loop.every(Deadlines.REVISIT, () -> sockets.forEachSession(Session::visitSales));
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
    requireVersion(request);
    place.requireRoomForStream();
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
    place.binding.becomeStream(request);
    var socket = new Socket(this, channel, place, handshake, http);
    sockets.add(socket);
    if (channel.remoteAddress() instanceof InetSocketAddress peer) {
      signs.opened(
          channel, socket.session, peer, Client.network(request.headers(), peer.getAddress()));
    }
    channel.pipeline().remove(WebSocketFrameEncoder.class);
    channel.pipeline().removeLast();
    channel.pipeline().replace(WebSocketFrameDecoder.class, "frames", socket.decoder);
    channel.pipeline().addLast("text", new Utf8FrameValidator(false));
    channel.pipeline().addLast("stream", socket);
  }

  /** Throws a {@link Problem} unless a handshake is of the one version that is spoken. */
  public static void requireVersion(HttpRequest request) {
    String version = request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION);
    if (!"13".equals(version)) {
      String detail = PATH + " takes only a WebSocket handshake, of version 13";
      throw new Problem(version == null ? 400 : 426, "invalid", detail);
    }
  }

  public Fanout fanout() {
    return fanout;
  }

  /** Asks every client to reconnect elsewhere, a few at a time, each once its bids are answered. */
  public void shed(long overNanos) {
    sockets.spread(Duration.ofNanos(overNanos), Socket::shed);
  }

  /** Pings every stream, a few at a time, for a {@link RollCall}. */
  public void callRoll() {
    sockets.spread(RollCall.ASKING, Socket::callRoll);
  }

  /** Asks the bidders of the shards whose leases are lost to reconnect elsewhere. */
  public void leaseLost() {
    sockets.forEachSession(Session::shedIfUnleased);
  }

  void closed(Socket socket) {
    sockets.remove(socket);
  }
}
