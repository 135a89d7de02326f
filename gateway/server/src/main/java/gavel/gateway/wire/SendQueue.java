package gavel.gateway.wire;

import gavel.gateway.fanout.QueuedOutlet;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** The frames on their way to one socket. At most one write is ever left waiting in Netty. */
final class SendQueue extends QueuedOutlet {

  private final Channel channel;
  private final Batch batch;
  private final Runnable blockedOrNot;

  /** Null without epoll. */
  private final @Nullable Socket socket;

  private final @Nullable SSLEngine tls;

  /** The part of the pipeline that lies beyond TLS. */
  private final ChannelOutboundInvoker wire;

  private int unsentBytes;
  private boolean blocked;

  /** Whether the last write has yet to be offered to the socket, which may not take it all. */
  private boolean inBatch;

  /**
   * @param blockedOrNot is run when the socket fills, and when it has taken all again
   */
  SendQueue(Channel channel, Batch batch, Runnable blockedOrNot) {
    this.channel = channel;
    this.batch = batch;
    this.blockedOrNot = blockedOrNot;
    socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket fd ? fd : null;
    SslHandler secure = channel.pipeline().get(SslHandler.class);
    tls = secure == null ? null : secure.engine();
    wire = secure == null ? channel : channel.pipeline().context(secure);
  }

  boolean isSecure() {
    return tls != null;
  }

  @Override
  protected int unsentBytes() {
    return unsentBytes;
  }

  @Override
  public boolean isBlocked() {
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
            unsentBytes = 0;
            blockedOrNot.run();
          } else {
            channel.close();
          }
        });
  }

  @Override
  public boolean begin() {
    if (inBatch) {
      batch.flush();
    }
    if (blocked) {
      return false;
    }
    batch.clear();
    moveQueuedTo(batch);
    return true;
  }

  @Override
  public boolean end() {
    if (batch.size() == 0) {
      return false;
    }
    countWrite();
    inBatch = true;
    if (!batch.seal(this, tls)) {
      fail();
    }
    if (socket == null) {
      batch.flush();
    }
    return true;
  }

  void send(ByteBuffer bytes) {
    inBatch = false;
    try {
      // In a long sweep each channel's pipeline is out of cache, so it is used only for what the
      // socket will not take now. Netty closes on this thread, so an open descriptor is still ours.
      if (socket != null && socket.isOpen()) {
        bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
      }
      if (bytes.hasRemaining()) {
        int left = bytes.remaining();
        await(wire.writeAndFlush(channel.alloc().ioBuffer(left).writeBytes(bytes)));
        if (blocked) {
          unsentBytes = left;
          // Later, since the lane's batch is still in use.
          channel.eventLoop().execute(blockedOrNot);
        }
      }
    } catch (IOException gone) {
      fail();
    }
  }

  private void fail() {
    inBatch = false;
    blocked = true;
    channel.close();
  }
}
