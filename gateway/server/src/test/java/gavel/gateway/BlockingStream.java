package gavel.gateway;

import com.google.protobuf.CodedInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;

/** The least WebSocket client that a test needs, which reads only when it is asked to. */
final class BlockingStream implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final String HANDSHAKE =
      """
      GET /v1/stream HTTP/1.1\r
      Host: localhost\r
      Upgrade: websocket\r
      Connection: Upgrade\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      Sec-WebSocket-Version: 13\r
      """;

  private final Socket socket;
  private final DataInputStream in;

  BlockingStream(Socket connected) throws IOException {
    this(connected, "");
  }

  BlockingStream(Socket connected, String query) throws IOException {
    this(connected, query, "\r\n");
  }

  /** {@code rest} has further headers, the empty line and any body. */
  BlockingStream(Socket connected, String query, String rest) throws IOException {
    socket = connected;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket
        .getOutputStream()
        .write(
            (HANDSHAKE.replace(" HTTP/", query + " HTTP/") + rest)
                .getBytes(StandardCharsets.US_ASCII));
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      head.append((char) in.readUnsignedByte());
    }
    if (head.indexOf("HTTP/1.1 101") != 0) {
      socket.close();
      throw new IOException("the handshake was refused: " + head);
    }
  }

  static BlockingStream open(InetSocketAddress gateway) throws IOException {
    return new BlockingStream(new Socket(gateway.getAddress(), gateway.getPort()));
  }

  /** Sends text messages in one write, under a mask of zero. */
  void send(String... messages) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    for (String message : messages) {
      byte[] text = message.getBytes(StandardCharsets.UTF_8);
      out.write(0x81);
      out.write(0x80 | Math.min(text.length, 126));
      if (text.length >= 126) {
        out.writeShort(text.length);
      }
      out.writeInt(0);
      out.write(text);
    }
    bytes.writeTo(socket.getOutputStream());
  }

  /** The next text message, "binary" and its numbers, or "close" and its status. */
  String receive() throws IOException {
    while (true) {
      int opcode = in.readUnsignedByte() & 0xF;
      int length = in.readUnsignedByte();
      if (opcode == 8) {
        return "close " + in.readUnsignedShort();
      }
      byte[] payload = new byte[length == 126 ? in.readUnsignedShort() : length];
      in.readFully(payload);
      if (opcode == 1) {
        return new String(payload, StandardCharsets.UTF_8);
      }
      if (opcode == 2) {
        var numbers = new StringJoiner(" ", "binary ", "");
        for (var varints = CodedInputStream.newInstance(payload); !varints.isAtEnd(); ) {
          numbers.add(Long.toString(varints.readUInt64()));
        }
        return numbers.toString();
      }
    }
  }

  /** Skips to the next WebSocket ping with no payload, and leaves it unanswered. */
  void awaitPing() throws IOException {
    while (true) {
      int opcode = in.readUnsignedByte() & 0xF;
      int length = in.readUnsignedByte();
      if (opcode == 9 && length == 0) {
        return;
      }
      in.skipNBytes(length == 126 ? in.readUnsignedShort() : length);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
