package gavel.accounts;

import gavel.transport.HttpDate;
import gavel.transport.HttpHeads;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP server of the receiver, and of a ledger's monitor port. It answers each connection's
 * requests in turn, on virtual threads.
 */
public final class HttpPort implements AutoCloseable {
  /** The longest settlement that the rules allow has about 25 KiB. */
  private static final int MAX_BODY_BYTES = 32 << 10;

  /** Of an unfinished body, before they are joined. Each takes several objects. */
  private static final int MAX_PIECES = 32;

  private static final int THREADS = 2;

  /** No request may be pipelined behind more than this: the largest one, or some fifty checks. */
  private static final int MAX_UNANSWERED_BYTES = 64 << 10;

  /** For a whole request to arrive, and its answer to be taken. */
  private static final long TIMEOUT_SECONDS = 60;

  /** How often a port that has stopped accepting looks again. */
  private static final long DOOR_MILLIS = 10;

  /** {@code trust} keeps its connection from being closed to make room. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Request(
      String method, String target, HttpHeaders headers, byte[] body, Runnable trust) {
    /** Empty if there is none. */
    String header(String name) {
      return headers.get(name, "");
    }

    int heapBytes() {
      return HttpHeads.heapBytes(target, headers) + body.length;
    }
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
  private final Function<Request, FullHttpResponse> handler;
  private final Connections<Channel> connections;
  private final Channel listener;
  private final UnsentAnswers<Channel> unsent;

  public HttpPort(
      InetSocketAddress listen,
      @Nullable SslContext tls,
      int maxConnections,
      Function<Request, FullHttpResponse> handler)
      throws IOException {
    this(listen, tls, maxConnections, Duration.ZERO, handler, System::nanoTime);
  }

  /** A new connection has {@code grace} in which to be trusted. */
  HttpPort(
      InetSocketAddress listen,
      @Nullable SslContext tls,
      int maxConnections,
      Duration grace,
      Function<Request, FullHttpResponse> handler,
      LongSupplier nanos)
      throws IOException {
    this.handler = handler;
    unsent = new UnsentAnswers<>(nanos, HttpPort::cutOff);
    connections = new Connections<>(maxConnections, grace.toNanos(), nanos);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            // One at a time, since the next may have to wait.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1))
            .handler(new Door())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    admit(channel, tls);
                  }
                })
            .bind(listen)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new IOException("cannot listen on " + listen + ": " + bound.cause(), bound.cause());
    }
    listener = bound.channel();
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Counts each connection as it is accepted. */
  private final class Door extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      var channel = (SocketChannel) accepted;
      InetAddress from = channel.remoteAddress().getAddress();
      Channel surplus = connections.opened(channel, from);
      // It can be closed only once it has a thread.
      context.fireChannelRead(channel);
      channel.closeFuture().addListener(_ -> connections.closed(channel, from));
      if (surplus != null) {
        surplus.close();
      }
      acceptOnceDue(context);
    }

    private void acceptOnceDue(ChannelHandlerContext context) {
      boolean waits = connections.isTooSoon();
      context.channel().config().setAutoRead(!waits);
      if (waits) {
        var _ =
            context
                .executor()
                .schedule(() -> acceptOnceDue(context), DOOR_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }

  private void admit(SocketChannel channel, @Nullable SslContext tls) {
    InetAddress from = channel.remoteAddress().getAddress();
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(codec())
        .addLast(new Turns(() -> connections.trusted(channel, from)));
  }

  /** Passes by TLS, which would first wait for what is unsent to be read. */
  private static void cutOff(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  /** Turns a connection's bytes into whole requests. */
  static ChannelHandler[] codec() {
    var aggregator = new HttpObjectAggregator(MAX_BODY_BYTES, true);
    aggregator.setMaxCumulationBufferComponents(MAX_PIECES);
    return new ChannelHandler[] {
      new HttpServerCodec(HttpHeads.limits().setMaxInitialLineLength(HttpHeads.MAX_BYTES)),
      new HttpServerKeepAliveHandler(),
      new ChunkCopier(),
      aggregator
    };
  }

  /** A chunk is a slice that keeps a whole read in memory, and a body may have thousands. */
  private static final class ChunkCopier extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
      if (part instanceof HttpContent chunk && !(part instanceof LastHttpContent)) {
        HttpContent copy = chunk.replace(Unpooled.copiedBuffer(chunk.content()));
        chunk.release();
        context.fireChannelRead(copy);
      } else {
        context.fireChannelRead(part);
      }
    }
  }

  /** Answers one request at a time. */
  private final class Turns extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Runnable trust;
    private final Queue<Request> unanswered = new ArrayDeque<>();
    private @Nullable Future<?> deadline;

    Turns(Runnable trust) {
      this.trust = trust;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      waitAfresh(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest whole) {
      if (whole.decoderResult().isFailure()
          || unanswered.stream().mapToInt(Request::heapBytes).sum() > MAX_UNANSWERED_BYTES) {
        context.close();
        return;
      }
      byte[] body = ByteBufUtil.getBytes(whole.content());
      unanswered.add(
          new Request(
              whole.method().name(),
              HttpHeads.withoutOrigin(whole.uri()),
              whole.headers(),
              body,
              trust));
      if (unanswered.size() == 1) {
        answerNext(context);
      }
    }

    private void answerNext(ChannelHandlerContext context) {
      Request request = unanswered.element();
      Thread.startVirtualThread(
          () -> {
            FullHttpResponse response = handler.apply(request);
            if (unsent.take(context.channel(), response.content().readableBytes())) {
              send(context, response);
            } else {
              response.release();
              send(context, Receiver.overloaded());
            }
          });
    }

    private void send(ChannelHandlerContext context, FullHttpResponse response) {
      HttpUtil.setContentLength(response, response.content().readableBytes());
      HttpDate.stamp(response);
      context
          .writeAndFlush(response)
          .addListener(
              _ -> {
                unsent.giveBack(context.channel());
                answered(context);
              });
    }

    private void answered(ChannelHandlerContext context) {
      unanswered.remove();
      closeIfDone(context);
      if (context.channel().isActive()) {
        waitAfresh(context);
        if (!unanswered.isEmpty()) {
          answerNext(context);
        }
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      closeIfDone(context);
    }

    /** A client that has half closed still gets its answers. */
    private void closeIfDone(ChannelHandlerContext context) {
      if (unanswered.isEmpty() && ((SocketChannel) context.channel()).isInputShutdown()) {
        context.close();
      }
    }

    private void waitAfresh(ChannelHandlerContext context) {
      stopWaiting();
      deadline =
          context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void stopWaiting() {
      if (deadline != null) {
        deadline.cancel(false);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      stopWaiting();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
