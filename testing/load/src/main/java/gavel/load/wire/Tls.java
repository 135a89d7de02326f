package gavel.load.wire;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;

/** TLS on one connection. The buffer that it works in is shared by all of a reactor's. */
final class Tls {
  /** Small enough that whatever is read fits the reactor's buffer once it is decrypted. */
  static final int BUFFER_SIZE = Reactor.READ_SIZE / 2;

  private final SSLEngine engine;
  private final ByteBuffer shared;
  private final ArrayDeque<ByteBuffer> sealed = new ArrayDeque<>(1);
  private ByteBuffer partialRecord = Connection.EMPTY;

  Tls(SSLEngine engine, ByteBuffer shared) {
    this.engine = engine;
    this.shared = shared;
  }

  /** As {@link SocketChannel#read}, and it carries the handshake forward. */
  int read(SocketChannel channel, ByteBuffer plain) throws IOException {
    if (channel.read(shared.clear().put(partialRecord)) < 0) {
      return -1;
    }
    shared.flip();
    SSLEngineResult result;
    do {
      result = engine.unwrap(shared, plain);
    } while (runTasks() || (result.bytesConsumed() > 0 && shared.hasRemaining()));
    partialRecord = shared.hasRemaining() ? copy(shared) : Connection.EMPTY;
    if (engine.getHandshakeStatus() == NEED_WRAP) {
      write(channel, Connection.EMPTY);
    }
    return plain.position();
  }

  /** Takes as much as the handshake allows. Returns whether some is left for a full socket. */
  boolean write(SocketChannel channel, ByteBuffer plain) throws IOException {
    seal(plain);
    for (; !sealed.isEmpty(); sealed.remove()) {
      channel.write(sealed.element());
      if (sealed.element().hasRemaining()) {
        return true;
      }
    }
    return false;
  }

  /** Encrypts for the next write. The first call makes the handshake's keys. */
  void seal(ByteBuffer plain) throws IOException {
    while (engine.wrap(plain, shared.clear()).bytesProduced() > 0 || runTasks()) {
      sealed.add(copy(shared.flip()));
    }
  }

  boolean isEstablished() {
    return engine.getHandshakeStatus() == NOT_HANDSHAKING;
  }

  /** Frees the native memory now, since a worker seldom collects garbage. */
  void release() {
    ReferenceCountUtil.release(engine);
  }

  private boolean runTasks() {
    boolean needed = engine.getHandshakeStatus() == NEED_TASK;
    if (needed) {
      for (Runnable task = engine.getDelegatedTask();
          task != null;
          task = engine.getDelegatedTask()) {
        task.run();
      }
    }
    return needed;
  }

  private static ByteBuffer copy(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
  }
}
