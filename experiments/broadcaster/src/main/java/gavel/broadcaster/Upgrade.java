package gavel.broadcaster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.Places;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.wire.Streams;
import gavel.transport.HttpHeads;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/** A connection's one HTTP request: a WebSocket handshake, a health check, or else refused. */
final class Upgrade implements Protocol {
  /** RFC 6455, section 1.3. */
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private static final String END_OF_HEAD = "\r\n\r\n";

  /** Closing at once, with a body unread, could reset the answer. */
  private static final long CLOSE_WAIT_NANOS = 2_000_000_000L;

  private final Lane lane;
  private final TlsSocket socket;
  private boolean answered;

  Upgrade(Lane lane, TlsSocket socket) {
    this.lane = lane;
    this.socket = socket;
  }

  @Override
  public int receive(byte[] input) {
    if (answered) {
      return input.length;
    }
    String text = new String(input, 0, Math.min(input.length, HttpHeads.MAX_BYTES), ISO_8859_1);
    int end = text.indexOf(END_OF_HEAD);
    if (end < 0 && input.length < HttpHeads.MAX_BYTES) {
      return 0;
    }
    try {
      if (end < 0) {
        throw Problem.tooLarge("a request's head may have " + HttpHeads.MAX_BYTES + " bytes");
      }
      serve(RequestHead.parse(text.substring(0, end)), input.length > end + END_OF_HEAD.length());
    } catch (Problem problem) {
      answer(problem.status(), "application/problem+json", RenderedAnswer.of(problem).body());
    }
    return input.length;
  }

  private void serve(RequestHead request, boolean hasMore) {
    switch (request.method().equals("GET") ? request.path() : "") {
      case Streams.PATH -> {
        if (hasMore) {
          throw Problem.invalid("a client must wait for the answer to its WebSocket handshake");
        }
        upgrade(request);
      }
      case "/healthz" -> answerOk();
      case "/readyz" -> {
        if (!lane.router.reachesItsCell()) {
          throw new Problem(503, "no_quorum", "this broadcaster reaches no ledger; use another");
        }
        answerOk();
      }
      default -> throw Problem.useGateway("this request was not served");
    }
  }

  private void upgrade(RequestHead request) {
    String version = request.header("sec-websocket-version");
    String key = request.header("sec-websocket-key");
    boolean asks = request.lists("upgrade", "websocket") && request.lists("connection", "upgrade");
    if (!asks || key.isEmpty() || !version.equals("13")) {
      String detail = Streams.PATH + " takes only a WebSocket handshake, of version 13";
      throw new Problem(version.isEmpty() || version.equals("13") ? 400 : 426, "invalid", detail);
    }
    InetSocketAddress peer = socket.peer();
    if (peer == null) {
      socket.close();
      return;
    }
    Client client = Client.of(peer.getAddress());
    Places.Place place = lane.places.enter(client, () -> lane.loop.execute(socket::close));
    if (!place.isHeld() && !place.becomeGuest(client)) {
      place.leave();
      throw new Problem(503, "overloaded", "this broadcaster is full; use another");
    }
    boolean offers = request.lists("sec-websocket-protocol", "gavel");
    socket.send(
        ("HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
                + (offers ? "sec-websocket-protocol: gavel\r\n" : "")
                + "sec-websocket-accept: "
                + accept(key)
                + END_OF_HEAD)
            .getBytes(ISO_8859_1));
    socket.speak(lane.streams.open(socket, place));
  }

  private static String accept(String key) {
    try {
      byte[] text = (key + KEY_SUFFIX).getBytes(ISO_8859_1);
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-1").digest(text));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }

  private void answerOk() {
    answer(200, "text/plain", "ok\n".getBytes(ISO_8859_1));
  }

  private void answer(int status, String type, byte[] body) {
    answered = true;
    socket.queue(
        "HTTP/1.1 %s\r\ncontent-type: %s\r\ncontent-length: %d\r\nconnection: close\r\n\r\n"
            .formatted(HttpResponseStatus.valueOf(status), type, body.length)
            .getBytes(ISO_8859_1));
    socket.send(body);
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
    socket.send(new byte[0]);
  }

  @Override
  public void closed() {}
}
