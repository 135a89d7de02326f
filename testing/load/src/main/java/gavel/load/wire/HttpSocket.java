package gavel.load.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A kept-alive HTTP connection on the same reactor as the streams, so both are timed alike. */
public final class HttpSocket extends Connection {
  /** Receives a socket's events. */
  public interface Listener {
    /** The connection is made, TLS included. A request may be sent sooner, and then waits. */
    default void ready() {}

    /** After the {@code last} answer the socket takes no more requests, and is lost. */
    void answered(int status, String body, boolean last);

    void lost();
  }

  private static final Pattern LENGTH = Pattern.compile("(?i)\ncontent-length: *(\\d+)");

  private static final Pattern LAST = Pattern.compile("(?i)\nconnection: *close");

  private final Listener listener;

  private HttpSocket(Reactor reactor, Listener listener) {
    super(reactor);
    this.listener = listener;
  }

  public static HttpSocket open(Reactor reactor, InetSocketAddress gateway, Listener listener) {
    HttpSocket socket = new HttpSocket(reactor, listener);
    socket.connect(gateway, 0, Handshakes.ONCE);
    return socket;
  }

  /** Sends a whole request, once the connection is made. */
  public void send(String request) {
    byte[] bytes = request.getBytes(UTF_8);
    output(bytes.length).put(bytes);
  }

  @Override
  int consume(byte[] data, int from, int to) {
    int body = endOfHead(data, from, to);
    if (body < 0) {
      return from;
    }
    String head = new String(data, from, body - from, US_ASCII);
    Matcher length = LENGTH.matcher(head);
    if (!length.find()) {
      throw new IllegalStateException("the server's answer has no Content-Length: " + head);
    }
    int size = Integer.parseInt(length.group(1));
    if (body + size > to) {
      return from;
    }
    boolean last = LAST.matcher(head).find();
    listener.answered(Integer.parseInt(head, 9, 12, 10), new String(data, body, size, UTF_8), last);
    if (last) {
      fail();
    }
    return body + size;
  }

  @Override
  void established() {
    listener.ready();
  }

  @Override
  void lost() {
    listener.lost();
  }
}
