package gavel.gateway.stream;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The frames on their way to one socket. At most one write is ever left waiting in Netty. */
final class Outbox {
  private final Channel channel;
  private final Runnable unblocked;

  /** Null where the bytes must pass through the pipeline: under TLS, or without epoll. */
  private final @Nullable FileDescriptor socket;

  private @Nullable ByteBuf frames;
  private boolean blocked;
  private long writes;

  Outbox(Channel channel, Runnable unblocked) {
    this.channel = channel;
    this.unblocked = unblocked;
    this.socket =
        channel instanceof UnixChannel unix && channel.pipeline().get(SslHandler.class) == null
            ? unix.fd()
            : null;
  }

  void add(byte[] frame) {
    if (frames == null) {
      frames = channel.alloc().directBuffer(Math.max(frame.length, 512));
    }
    frames.writeBytes(frame);
  }

  int size() {
    return frames == null ? 0 : frames.readableBytes();
  }

  long writes() {
    return writes;
  }

  /** Whether the socket has yet to take the last write. */
  boolean isBlocked() {
    return blocked;
  }

  /** Holds everything back until a write made elsewhere has left. */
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

  /** Writes what was added, and returns whether there was any. Not to be called while blocked. */
  boolean flush() {
    ByteBuf out = frames;
    if (out == null) {
      return false;
    }
    frames = null;
    writes++;
    // Netty closes descriptors on this thread, so an open one cannot have been reused.
    if (socket != null && socket.isOpen()) {
      sendDirectly(socket, out);
    }
    if (out.isReadable()) {
      await(channel.writeAndFlush(out));
    } else {
      out.release();
    }
    return true;
  }

  void discard() {
    if (frames != null) {
      frames.release();
      frames = null;
    }
  }

  /** Skips the pipeline, whose objects for each channel are all out of cache in a long sweep. */
  private void sendDirectly(FileDescriptor to, ByteBuf out) {
    ByteBuffer bytes = out.internalNioBuffer(out.readerIndex(), out.readableBytes());
    try {
      out.skipBytes(to.write(bytes, bytes.position(), bytes.limit()));
    } catch (IOException gone) {
      out.clear();
      blocked = true;
      channel.close();
    }
  }
}
