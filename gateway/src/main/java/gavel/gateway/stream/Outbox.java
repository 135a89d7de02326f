package gavel.gateway.stream;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames on their way to one socket. At most one write is ever left waiting in Netty. */
final class Outbox {
  private final Channel channel;
  private final Runnable unblocked;

  /** Null where the bytes must pass through the pipeline: under TLS, or without epoll. */
  private final @Nullable Socket socket;

  private @Nullable List<byte[]> queued;
  private int queuedBytes;
  private boolean blocked;
  private int writes;

  Outbox(Channel channel, Runnable unblocked) {
    this.channel = channel;
    this.unblocked = unblocked;
    this.socket =
        channel instanceof UnixChannel unix
                && unix.fd() instanceof Socket plain
                && channel.pipeline().get(SslHandler.class) == null
            ? plain
            : null;
  }

  /** Keeps a frame for the next write. */
  void queue(byte[] frame) {
    if (queued == null) {
      queued = new ArrayList<>();
    }
    queued.add(frame);
    queuedBytes += frame.length;
  }

  int queuedBytes() {
    return queuedBytes;
  }

  /** Changes with every write. */
  int writes() {
    return writes;
  }

  /** Whether the socket has yet to take the last write. */
  boolean isBlocked() {
    return blocked;
  }

  /** Holds everything back until a write made through the pipeline has left. */
  void await(ChannelFuture write) {
    if (write.isSuccess()) {
      return;
    }
    blocked = true;
    write.addListener(
        done -> {
          if (done.isSuccess()) {
            blocked = false;
            unblocked.run();
          } else {
            channel.close();
          }
        });
  }

  /** Starts a write with what was queued. */
  void begin(Batch batch) {
    batch.clear();
    if (queued != null) {
      queued.forEach(batch::add);
      queued = null;
      queuedBytes = 0;
    }
  }

  /** Returns whether there was anything to write. Not to be called while blocked. */
  boolean write(Batch batch) {
    ByteBuffer bytes = batch.bytes();
    if (!bytes.hasRemaining()) {
      return false;
    }
    writes++;
    // In a long sweep each channel's pipeline is out of cache, so it is used only for what the
    // socket will not take now. Netty closes on this thread, so an open descriptor is still ours.
    if (socket != null && socket.isOpen()) {
      try {
        bytes.position(socket.send(bytes, 0, bytes.limit()));
      } catch (IOException gone) {
        blocked = true;
        channel.close();
        return true;
      }
    }
    if (bytes.hasRemaining()) {
      await(channel.writeAndFlush(channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes)));
    }
    return true;
  }
}
