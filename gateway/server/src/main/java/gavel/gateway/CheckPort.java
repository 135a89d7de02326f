package gavel.gateway;

import gavel.gateway.admission.ConnectionErrors;
import gavel.gateway.admission.SocketLimit;
import gavel.gateway.api.Api;
import gavel.gateway.json.Problem;
import gavel.transport.HttpDate;
import gavel.transport.HttpHeads;
import gavel.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Answers one health check on each connection, in plain HTTP. On the clients' port a check queues
 * behind a crowd's handshakes, and the balancer takes a working gateway for a dead one.
 */
public final class CheckPort extends SimpleChannelInboundHandler<FullHttpRequest> {
  /** One lane's answers. It may throw a {@link Problem} in place of replying. */
  public interface Checks {
    void check(Channel channel, FullHttpRequest request, Consumer<FullHttpResponse> reply);
  }

  private static final int MOST_SOCKETS = 64;
  private static final long OPEN_MILLIS = 2_000;

  private final Checks lane;
  private boolean asked;

  private CheckPort(Checks lane) {
    this.lane = lane;
  }

  /** The request's path, which must be one that this port serves. */
  public static String path(FullHttpRequest request) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (!path.equals("/healthz") && !path.equals("/readyz")) {
      throw Problem.notFound("this port serves only /healthz and /readyz");
    }
    return path;
  }

  public static ServerBootstrap bootstrap(
      EventLoopGroup loops,
      Map<EventExecutor, ? extends Checks> lanes,
      Consumer<InetSocketAddress> checkedFrom) {
    return new ServerBootstrap()
        .group(loops)
        .channelFactory(Sockets.servers(loops))
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(new SocketLimit(MOST_SOCKETS))
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                checkedFrom.accept(channel.remoteAddress());
                Checks lane = Objects.requireNonNull(lanes.get(channel.eventLoop()));
                channel
                    .eventLoop()
                    .schedule(() -> channel.close(), OPEN_MILLIS, TimeUnit.MILLISECONDS);
                channel
                    .pipeline()
                    .addLast(new HttpServerCodec(HttpHeads.limits()))
                    .addLast(new HttpObjectAggregator(0), new CheckPort(lane));
              }
            });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (asked) {
      context.close();
      return;
    }
    asked = true;
    try {
      lane.check(context.channel(), request, response -> answer(context, response));
    } catch (Problem problem) {
      answer(context, Api.response(problem));
    }
  }

  private static void answer(ChannelHandlerContext context, FullHttpResponse response) {
    HttpUtil.setKeepAlive(response, false);
    HttpDate.stamp(response);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.drop(context.channel(), cause);
  }
}
