package gavel.accounts;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Posts to one URL over kept-alive connections, one request at a time on each. Used on its loop.
 */
final class Poster {
  private static final int MAX_ANSWER_BYTES = 64 << 10;
  private static final long LOOK_MILLIS = 100;
  private static final AttributeKey<Promise<Integer>> STATUS = AttributeKey.valueOf("status");

  private final URI url;
  private final int port;
  private final EventLoop loop;
  private final Duration timeout;
  private final @Nullable Future<SslContext> tls;
  private final ChannelPool pool;
  private final OpenCalls<Promise<Integer>> calls = new OpenCalls<>();
  private boolean looking;

  Poster(URI url, Supplier<List<X509Certificate>> authorities, EventLoop loop, Duration timeout) {
    boolean secure = "https".equals(url.getScheme());
    this.url = url;
    this.port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
    this.loop = loop;
    this.timeout = timeout;
    // On the loop, ahead of the first post, since a restarting node has bids to serve first.
    this.tls = secure ? loop.submit(() -> trusting(authorities.get())) : null;
    var bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
            .remoteAddress(url.getHost(), port);
    this.pool = new SimpleChannelPool(bootstrap, new Pipeline());
  }

  private static SslContext trusting(List<X509Certificate> authorities)
      throws GeneralSecurityException, SSLException {
    var usual = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    usual.init((KeyStore) null);
    var all = new ArrayList<>(authorities);
    all.addAll(List.of(((X509TrustManager) usual.getTrustManagers()[0]).getAcceptedIssuers()));
    return SslContextBuilder.forClient().trustManager(all).build();
  }

  FullHttpRequest request(byte[] json) {
    String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    String target = url.getRawQuery() == null ? path : path + "?" + url.getRawQuery();
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, target, Unpooled.wrappedBuffer(json));
    request
        .headers()
        .add(HttpHeaderNames.HOST, url.getRawAuthority())
        .add(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .addInt(HttpHeaderNames.CONTENT_LENGTH, json.length);
    return request;
  }

  /** The answer's status, or a failure within the timeout. */
  Future<Integer> post(FullHttpRequest request) {
    Promise<Integer> status = loop.newPromise();
    Future<?> deadline =
        loop.schedule(
            () -> status.tryFailure(new TimeoutException("no answer within " + timeout)),
            timeout.toMillis(),
            TimeUnit.MILLISECONDS);
    calls.started(status, millis());
    lookForLostReplies();
    status.addListener(
        _ -> {
          deadline.cancel(false);
          if (status.isSuccess()) {
            calls.answered(status, millis());
          } else {
            calls.failed(status);
          }
        });
    Future<Channel> connecting = pool.acquire();
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            send(connecting.getNow(), request, status);
          } else {
            status.tryFailure(connecting.cause());
          }
        });
    return status;
  }

  /** Otherwise calls that will never be answered would fill their owners' windows. */
  private void lookForLostReplies() {
    if (looking || !calls.isCrowded()) {
      return;
    }
    looking = true;
    loop.schedule(
        () -> {
          looking = false;
          for (Promise<Integer> lost : calls.lost(millis())) {
            lost.tryFailure(new TimeoutException("no answer, though later calls have had theirs"));
          }
          lookForLostReplies();
        },
        LOOK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private long millis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.ticker().nanoTime());
  }

  private void send(Channel channel, FullHttpRequest request, Promise<Integer> status) {
    channel.attr(STATUS).set(status);
    status.addListener(
        _ -> {
          // A late answer on this connection would be taken for the next request's.
          if (!status.isSuccess()) {
            channel.close();
          }
          pool.release(channel);
        });
    channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  private final class Pipeline extends AbstractChannelPoolHandler {
    @Override
    public void channelCreated(Channel channel) throws ExecutionException, InterruptedException {
      if (tls != null) {
        channel.pipeline().addLast(tls.get().newHandler(channel.alloc(), url.getHost(), port));
      }
      channel
          .pipeline()
          .addLast(
              new HttpClientCodec(), new HttpObjectAggregator(MAX_ANSWER_BYTES), new Answers());
    }
  }

  private static final class Answers extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.decoderResult().isFailure()) {
        exceptionCaught(context, response.decoderResult().cause());
      } else if (response.status().code() >= 200) {
        Promise<Integer> status = context.channel().attr(STATUS).getAndSet(null);
        // The connection returns to the pool only after this read, so that a second answer in the
        // same read finds nobody waiting, and closes it.
        if (status != null) {
          context.executor().execute(() -> status.trySuccess(response.status().code()));
        }
        if (status == null || !HttpUtil.isKeepAlive(response)) {
          context.close();
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new IOException("the connection closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Promise<Integer> status = context.channel().attr(STATUS).getAndSet(null);
      if (status != null) {
        status.tryFailure(cause);
      }
      context.close();
    }
  }
}
