package gavel.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Makes one machine seem like several regions, by delaying the links that this process dials. */
public final class DelayedLinks {
  private static volatile Map<Integer, Integer> roundTripByPort = Map.of();

  private DelayedLinks() {}

  /** Takes the milliseconds to add to a round trip, by the port that is dialled. */
  public static void set(Map<Integer, Integer> millis) {
    roundTripByPort = Map.copyOf(millis);
  }

  static void addTo(Channel channel, int port) {
    int millis = roundTripByPort.getOrDefault(port, 0);
    if (millis > 0) {
      channel.pipeline().addFirst(new Delay(millis * 500L));
    }
  }

  private static final class Delay extends ChannelDuplexHandler {
    private final long micros;

    Delay(long micros) {
      this.micros = micros;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      later(context, () -> context.fireChannelRead(bytes).fireChannelReadComplete());
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      later(context, () -> context.writeAndFlush(bytes, promise));
    }

    private void later(ChannelHandlerContext context, Runnable step) {
      var _ = context.executor().schedule(step, micros, TimeUnit.MICROSECONDS);
    }
  }
}
