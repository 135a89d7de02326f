package gavel.load.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The client's side of the stream's WebSocket. Messages are handed over in place, with no
 * allocation, because a storm brings millions of them a second.
 */
public final class StreamSocket extends Connection {
  /** Receives a socket's events. */
  public interface Listener {
    void opened();

    /** One message. The bytes are valid only during the call. */
    void message(byte[] data, int from, int to);

    default void update(Update update) {
      throw new IllegalStateException("the server sent a binary frame unasked");
    }

    /** The handshake got an error. The socket is then lost. */
    default void refused() {}

    void lost();
  }

  private static final int TEXT = 0x81;
  private static final int BINARY = 0x82;
  private static final int CLOSE = 0x88;
  private static final int PING = 0x89;
  private static final int PONG = 0x8A;

  private final Listener listener;
  private boolean upgraded;

  private StreamSocket(Reactor reactor, Listener listener) {
    super(reactor);
    this.listener = listener;
  }

  /** Starts connecting, as a program that resumes no session. */
  public static StreamSocket open(
      Reactor reactor, InetSocketAddress gateway, int receiveBuffer, Listener listener) {
    return open(reactor, gateway, Handshakes.ONCE, "", receiveBuffer, listener);
  }

  /**
   * Starts connecting.
   *
   * @param route as in {@link Handshakes}
   * @param headers further lines for the handshake, each with its ending
   * @param receiveBuffer zero leaves its size to the kernel
   */
  public static StreamSocket open(
      Reactor reactor,
      InetSocketAddress gateway,
      int route,
      String headers,
      int receiveBuffer,
      Listener listener) {
    StreamSocket socket = new StreamSocket(reactor, listener);
    byte[] request =
        ("GET /v1/stream?one_house&clocks&touch HTTP/1.1\r\nHost: "
                + gateway.getHostString()
                + "\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                + headers
                + "Sec-WebSocket-Key: Z2F2ZWwtbG9hZC10b29sIQ==\r\n\r\n")
            .getBytes(US_ASCII);
    socket.output(request.length).put(request);
    socket.connect(gateway, receiveBuffer, route);
    return socket;
  }

  /** Whether the handshake is over and the connection has not ended since. */
  public boolean isOpen() {
    return upgraded && !isClosed();
  }

  public void send(String json) {
    send(TEXT, json.getBytes(UTF_8));
  }

  private void send(int opcode, byte[] payload) {
    ByteBuffer out = output(payload.length + 8).put((byte) opcode);
    if (payload.length < 126) {
      out.put((byte) (0x80 | payload.length));
    } else {
      out.put((byte) (0x80 | 126)).putShort((short) payload.length);
    }
    int mask = ThreadLocalRandom.current().nextInt();
    for (int i = 0; i < payload.length; i++) {
      payload[i] ^= (byte) (mask >>> (24 - 8 * (i & 3)));
    }
    out.putInt(mask).put(payload);
  }

  @Override
  int consume(byte[] data, int from, int to) throws IOException {
    int at = upgraded ? from : upgrade(data, from, to);
    while (isOpen() && to - at >= 2) {
      int size = data[at + 1] & 0x7F;
      int body = at + (size < 126 ? 2 : 4);
      if (size == 127) {
        throw new IllegalStateException("the server sent a frame of over 64 KiB");
      }
      if (size == 126 && body <= to) {
        size = (data[at + 2] & 0xFF) << 8 | (data[at + 3] & 0xFF);
      }
      if (body + size > to) {
        break;
      }
      switch (data[at] & 0xFF) {
        case TEXT -> listener.message(data, body, body + size);
        case BINARY -> listener.update(Update.of(data, body, body + size));
        case PING -> send(PONG, Arrays.copyOfRange(data, body, body + size));
        case PONG -> {}
        case CLOSE -> throw new IOException("closed by the server");
        default -> throw new IllegalStateException("the server sent a partial frame");
      }
      at = body + size;
    }
    return at;
  }

  private int upgrade(byte[] data, int from, int to) throws IOException {
    int end = endOfHead(data, from, to);
    if (end < 0) {
      return from;
    }
    if (!new String(data, from, end - from, US_ASCII).startsWith("HTTP/1.1 101")) {
      listener.refused();
      throw new IOException("the upgrade was refused");
    }
    upgraded = true;
    listener.opened();
    return end;
  }

  @Override
  void lost() {
    listener.lost();
  }
}
