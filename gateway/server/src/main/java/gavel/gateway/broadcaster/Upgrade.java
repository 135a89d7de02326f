package gavel.gateway.broadcaster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.gateway.RemoteEnd;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.Places;
import gavel.gateway.api.Api;
import gavel.gateway.json.Problem;
import gavel.gateway.wire.Streams;
import gavel.transport.HttpDate;
import gavel.transport.HttpHeads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A connection's one HTTP request, which is usually a WebSocket handshake. No body is read. */
final class Upgrade implements Protocol {
  /** RFC 6455, section 1.3. */
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private static final byte[] END_OF_HEAD = "\r\n\r\n".getBytes(ISO_8859_1);

  /** Closing at once, with a body unread, could reset the answer. */
  private static final long CLOSE_WAIT_NANOS = 2_000_000_000L;

  private final Lane lane;
  private final ClientSocket socket;
  private final InetSocketAddress address;
  private final RemoteEnd peer;

  /** Netty's parser, from the first input until the request has been read. */
  private @Nullable EmbeddedChannel codec;

  private boolean answered;

  Upgrade(Lane lane, ClientSocket socket, InetSocketAddress address, RemoteEnd peer) {
    this.lane = lane;
    this.socket = socket;
    this.address = address;
    this.peer = peer;
  }

  @Override
  public int receive(byte[] input) {
    if (answered) {
      return input.length;
    }
    if (codec == null) {
      codec = new EmbeddedChannel(new HttpServerCodec(HttpHeads.limits()));
    }
    // What follows the head is not the parser's.
    int end =
        ByteBufUtil.indexOf(Unpooled.wrappedBuffer(END_OF_HEAD), Unpooled.wrappedBuffer(input));
    int head = end < 0 ? input.length : end + END_OF_HEAD.length;
    codec.writeInbound(Unpooled.wrappedBuffer(input, 0, head));
    if (codec.readInbound() instanceof HttpRequest request) {
      answered = true;
      try {
        serve(codec, request, head < input.length);
      } catch (Problem problem) {
        answer(codec, Api.response(problem));
      }
      closed();
    }
    return input.length;
  }

  private void serve(EmbeddedChannel http, HttpRequest request, boolean hasMore) {
    if (request.decoderResult().isFailure()) {
      throw Problem.invalid(
          "this is not valid HTTP: " + request.decoderResult().cause().getMessage());
    }
    String path = new QueryStringDecoder(HttpHeads.withoutOrigin(request.uri())).rawPath();
    if (!path.equals(Streams.PATH)) {
      answer(http, lane.routes.answer(path, request));
    } else if (hasMore) {
      throw Problem.invalid("a client must wait for the answer to its WebSocket handshake");
    } else {
      upgrade(request);
    }
  }

  private void upgrade(HttpRequest request) {
    Streams.requireVersion(request);
    HttpHeaders headers = request.headers();
    String key = headers.get(HttpHeaderNames.SEC_WEBSOCKET_KEY);
    if (key == null
        || !request.method().equals(HttpMethod.GET)
        || !headers.containsValue(HttpHeaderNames.UPGRADE, "websocket", true)
        || !headers.containsValue(HttpHeaderNames.CONNECTION, "upgrade", true)) {
      throw Problem.invalid("bad WebSocket handshake: it must be a GET with an upgrade and a key");
    }
    Places.Place place = takePlace(headers);
    boolean offers =
        headers.containsValue(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, Streams.PROTOCOL, false);
    socket.send(
        ("HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
                + (offers ? "sec-websocket-protocol: " + Streams.PROTOCOL + "\r\n" : "")
                + "sec-websocket-accept: "
                + accept(key)
                + "\r\n\r\n")
            .getBytes(ISO_8859_1));
    lane.arrivals.remove(socket);
    socket.speak(lane.streams.open(socket, place));
  }

  private Places.Place takePlace(HttpHeaders headers) {
    if (lane.isStopping()) {
      throw new Problem(503, "overloaded", "this broadcaster is stopping; use another");
    }
    peer.vouchFor(headers);
    Client client = Client.of(headers, address.getAddress(), lane.shared.tokens);
    Places.Place place = lane.shared.places.enter(client, socket::closeLater);
    if (!place.isHeld()) {
      place.claim(client);
    }
    if (!place.isHeld() && !place.becomeGuest(client)) {
      place.leave();
      throw new Problem(503, "overloaded", "this broadcaster is full; use another");
    }
    return place;
  }

  private static String accept(String key) {
    try {
      byte[] text = (key + KEY_SUFFIX).getBytes(ISO_8859_1);
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-1").digest(text));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }

  private void answer(EmbeddedChannel http, FullHttpResponse response) {
    HttpUtil.setKeepAlive(response, false);
    HttpDate.stamp(response);
    http.writeOutbound(response);
    for (ByteBuf part; (part = http.readOutbound()) != null; part.release()) {
      socket.queue(ByteBufUtil.getBytes(part));
    }
    socket.finish();
    lane.loop.schedule(CLOSE_WAIT_NANOS, socket::close);
  }

  @Override
  public boolean isTimed() {
    return false;
  }

  @Override
  public void heldBytesChanged() {}

  @Override
  public void drained() {
    if (answered) {
      socket.finish();
    }
  }

  @Override
  public void closed() {
    if (codec != null) {
      codec.finishAndReleaseAll();
      codec = null;
    }
  }
}
