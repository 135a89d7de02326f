package gavel.gateway.broadcaster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.gateway.RemoteEnd;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Places;
import gavel.gateway.api.Api;
import gavel.gateway.json.Problem;
import gavel.gateway.wire.Streams;
import gavel.transport.HttpDate;
import gavel.transport.HttpHeads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetSocketAddress;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A connection's one HTTP request, which is usually a WebSocket handshake. No body is read. */
final class Upgrade implements Protocol {
  /** RFC 6455, section 1.3. */
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private static final String FOR_STREAM = "GET " + Streams.PATH;

  /** Closing at once, with a body unread, could reset the answer. */
  private static final long CLOSE_WAIT_NANOS = 2_000_000_000L;

  private final Lane lane;
  private final ClientSocket socket;
  private final InetSocketAddress address;
  private final RemoteEnd peer;
  private final ClientMemory.Buffers held;

  private boolean answered;

  Upgrade(Lane lane, ClientSocket socket, InetSocketAddress address, RemoteEnd peer) {
    this.lane = lane;
    this.socket = socket;
    this.address = address;
    this.peer = peer;
    held = lane.shared.memory.new Buffers();
  }

  @Override
  public int receive(byte[] input) {
    if (answered) {
      return input.length;
    }
    int end = RequestReader.endOfHead(input);
    if (end == 0) {
      return 0;
    }
    if (lane.input.putsStreamsOff() && new String(input, ISO_8859_1).startsWith(FOR_STREAM)) {
      socket.putOff();
      return 0;
    }
    answered = true;
    held.release();
    HttpRequest request = null;
    try {
      request = lane.arrivals.requests.read(input, end);
      serve(request, end < input.length);
    } catch (Problem problem) {
      answer(request, Api.response(problem));
    }
    return input.length;
  }

  private void serve(HttpRequest request, boolean hasMore) {
    String path = new QueryStringDecoder(HttpHeads.withoutOrigin(request.uri())).rawPath();
    if (!path.equals(Streams.PATH)) {
      answer(request, lane.routes.answer(path, request));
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
    place.binding.becomeStream(request);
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
    var stream = new Stream(lane, socket, place, Client.network(headers, address.getAddress()));
    lane.streams.add(stream);
    socket.speak(stream);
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
    try {
      if (!place.isHeld() && !place.becomeGuest(client)) {
        throw new Problem(503, "overloaded", "this broadcaster is full; use another");
      }
      place.requireRoomForStream();
      return place;
    } catch (Problem refusal) {
      place.leave();
      throw refusal;
    }
  }

  private String accept(String key) {
    byte[] text = (key + KEY_SUFFIX).getBytes(ISO_8859_1);
    return Base64.getEncoder().encodeToString(lane.arrivals.sha1.digest(text));
  }

  private void answer(@Nullable HttpRequest request, FullHttpResponse response) {
    HttpUtil.setKeepAlive(response, false);
    HttpDate.stamp(response);
    if (request != null && request.method().equals(HttpMethod.HEAD)) {
      response.content().clear();
    }
    var encoder = new EmbeddedChannel(new HttpResponseEncoder());
    encoder.writeOutbound(response);
    for (ByteBuf part; (part = encoder.readOutbound()) != null; part.release()) {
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
  public void heldBytesChanged() {
    if (!held.resize(socket.unreadBytes(), null)) {
      socket.close();
    }
  }

  @Override
  public void drained() {
    if (answered) {
      socket.finish();
    }
  }

  @Override
  public void closed() {
    held.release();
  }
}
