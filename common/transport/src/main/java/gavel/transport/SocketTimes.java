package gavel.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * What the kernel knows of a connection's past, however long its process has stalled.
 *
 * @param quietFor no data has arrived for at least so many milliseconds
 * @param age if nothing has been sent yet, the connection is at most so old
 */
public record SocketTimes(long quietFor, long age) {
  public static final SocketTimes UNKNOWN = new SocketTimes(0, Integer.MAX_VALUE);

  /** The kernel counts these times in ticks, of which this is the longest. */
  private static final long TICK_MILLIS = 10;

  public static SocketTimes of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return UNKNOWN;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return new SocketTimes(
        Math.max(0, info.lastDataRecv() - TICK_MILLIS), info.lastDataSent() + TICK_MILLIS);
  }
}
