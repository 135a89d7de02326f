package gavel.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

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

  // From <netinet/tcp.h>: the option, and where its tcpi_last_data_recv is.
  private static final int TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int LAST_DATA_RECV = 52;

  /**
   * {@link #quietFor} of a socket that has no channel, for which Netty reads no {@code tcp_info}.
   */
  public static long quietFor(Socket socket) {
    var info = ByteBuffer.allocate(LAST_DATA_RECV + Integer.BYTES).order(ByteOrder.nativeOrder());
    try {
      socket.getRawOpt(TCP, TCP_INFO, info);
    } catch (IOException gone) {
      return 0;
    }
    return Math.max(0, Integer.toUnsignedLong(info.getInt(LAST_DATA_RECV)) - TICK_MILLIS);
  }

  public static SocketTimes of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return UNKNOWN;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return new SocketTimes(
        Math.max(0, info.lastDataRecv() - TICK_MILLIS), info.lastDataSent() + TICK_MILLIS);
  }
}
