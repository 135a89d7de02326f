package gavel.load.wire;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A non-blocking connection, with or without TLS, that holds no buffer while it is idle. */
public abstract class Connection {
  static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private static final byte[] NOTHING = {};
  private static final byte[] END_OF_HEAD = {'\r', '\n', '\r', '\n'};

  private final Reactor reactor;

  /** Null until the reactor has room for another socket. */
  private @Nullable SelectionKey key;

  private byte[] unconsumed = NOTHING;
  private @Nullable ByteBuffer unsent;
  private @Nullable List<LongConsumer> onWritten;
  private Supplier<@Nullable Tls> secure = () -> null;
  private @Nullable Tls tls;
  private boolean full;
  private boolean connected;
  private boolean isEstablished;
  private boolean reading = true;
  private boolean closed;

  Connection(Reactor reactor) {
    this.reactor = reactor;
  }

  /** Handles the whole messages in {@code data[from, to)}, and returns where the rest begins. */
  abstract int consume(byte[] data, int from, int to) throws IOException;

  /** Called once, when what is sent would no longer wait for a handshake. */
  void established() {}

  /** Called once if the connection ends other than by {@link #close}. */
  abstract void lost();

  /**
   * Starts connecting. A {@code receiveBuffer} of zero leaves its size to the kernel, and {@code
   * route} is as in {@link Handshakes}.
   */
  final void connect(InetSocketAddress address, int receiveBuffer, int route) {
    secure = () -> reactor.handshakes().begin(address, this instanceof StreamSocket, route);
    reactor.whenRoom(
        () -> {
          if (!closed) {
            open();
            dial(address, receiveBuffer);
          }
        });
  }

  private void open() {
    try {
      SocketChannel channel = SocketChannel.open();
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      // A reset leaves no TIME_WAIT behind to use up the next run's ports.
      channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      key = channel.register(reactor.selector, SelectionKey.OP_CONNECT, this);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open another socket", e);
    }
  }

  private SocketChannel channel() {
    return (SocketChannel) requireNonNull(key).channel();
  }

  private void dial(InetSocketAddress address, int receiveBuffer) {
    SocketChannel channel = channel();
    try {
      if (receiveBuffer > 0) {
        channel.setOption(StandardSocketOptions.SO_RCVBUF, receiveBuffer);
      }
      reactor.bind(channel, address);
      if (channel.connect(address)) {
        becomeConnected();
        reactor.unflushed.add(this);
      }
    } catch (IOException e) {
      reactor.at(0, this::fail);
    }
  }

  /** A dial that is refused costs no keys. */
  private void becomeConnected() {
    connected = true;
    tls = secure.get();
    if (tls == null) {
      reactor.at(0, this::establish);
    }
  }

  private void establish() {
    if (!isEstablished && !closed) {
      isEstablished = true;
      established();
    }
  }

  /** Stops or resumes reading, so that the server meets a full socket. */
  public final void setReading(boolean reading) {
    this.reading = reading;
    flush();
  }

  /** Room for {@code size} more bytes, which are sent at the end of the reactor's pass. */
  final ByteBuffer output(int size) {
    if (unsent == null) {
      unsent = ByteBuffer.allocate(size);
      reactor.unflushed.add(this);
    } else if (unsent.remaining() < size) {
      unsent = ByteBuffer.allocate(2 * unsent.position() + size).put(unsent.flip());
    }
    return unsent;
  }

  /** Tells the listener the time at which the kernel has taken all that was sent so far. */
  public final void whenWritten(LongConsumer listener) {
    if (onWritten == null) {
      onWritten = new ArrayList<>(1);
    }
    onWritten.add(listener);
  }

  final void flush() {
    if (closed || !connected) {
      return;
    }
    try {
      ByteBuffer bytes = unsent == null ? EMPTY : unsent.flip();
      if (tls != null) {
        full = tls.write(channel(), bytes);
      } else if (bytes.hasRemaining()) {
        channel().write(bytes);
        full = bytes.hasRemaining();
      }
      unsent = bytes.hasRemaining() ? bytes.compact() : null;
      if (onWritten != null && unsent == null && !full) {
        long now = reactor.now();
        onWritten.forEach(listener -> listener.accept(now));
        onWritten = null;
      }
      requireNonNull(key)
          .interestOps((reading ? SelectionKey.OP_READ : 0) | (full ? SelectionKey.OP_WRITE : 0));
    } catch (IOException e) {
      fail();
    }
  }

  /** Does whatever the socket is ready for. Not to be called while a message is being handled. */
  public final void serve() {
    if (closed) {
      return;
    }
    try {
      if (!connected) {
        if (channel().finishConnect()) {
          becomeConnected();
        }
        flush();
        return;
      }
      if (reading) {
        read();
      }
      if (full || unsent != null) {
        flush();
      }
    } catch (IOException e) {
      fail();
    }
  }

  private void read() throws IOException {
    reactor.direct.clear();
    int size = tls == null ? channel().read(reactor.direct) : tls.read(channel(), reactor.direct);
    if (size < 0) {
      throw new IOException("closed by the server");
    }
    byte[] data = reactor.scratch;
    int end = unconsumed.length + size;
    System.arraycopy(unconsumed, 0, data, 0, unconsumed.length);
    reactor.direct.get(0, data, unconsumed.length, size);
    int rest = consume(data, 0, end);
    if (end - rest > Reactor.READ_SIZE) {
      throw new IllegalStateException("the server sent a message of over 64 KiB");
    }
    if (rest < end || unconsumed.length > 0) {
      unconsumed = rest == end ? NOTHING : Arrays.copyOfRange(data, rest, end);
    }
    if (!isEstablished && tls != null && tls.isEstablished()) {
      establish();
    }
  }

  /** Where the body of an HTTP message begins, or -1 if its head is not all there. */
  static int endOfHead(byte[] data, int from, int to) {
    for (int end = from + END_OF_HEAD.length; end <= to; end++) {
      if (data[end - 1] == '\n'
          && Arrays.equals(data, end - END_OF_HEAD.length, end, END_OF_HEAD, 0, 4)) {
        return end;
      }
    }
    return -1;
  }

  final boolean isClosed() {
    return closed;
  }

  /** Ends the connection as if the network had. */
  public final void fail() {
    if (!closed) {
      close();
      lost();
    }
  }

  public final void close() {
    closed = true;
    if (tls != null) {
      tls.release();
      tls = null;
    }
    try {
      if (key != null) {
        channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
