package gavel.accounts;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Posts to one URL over kept-alive connections, one request at a time on each. Used on its loop.
 */
final class Poster {
  /** Each costs the receiver memory and a handshake, however many shards this node owns. */
  static final int MAX_CONNECTIONS = 256;

  /** A firewall may forget an idle connection without a word, and servers often allow 5 s. */
  private static final long IDLE_SECONDS = 4;

  private static final long LOOK_MILLIS = 100;
  private static final AttributeKey<Future<?>> EXPIRY = AttributeKey.valueOf("expiry");

  private record Call(FullHttpRequest request, Promise<HttpResponse> answer) {}

  /** Whose share of the {@link ConnectionRoom} it takes. */
  final String house;

  private final URI url;
  private final Dialling dialling;
  private final int port;
  private final EventLoop loop;
  private final Duration timeout;
  private final @Nullable Future<SslContext> tls;
  private final Bootstrap bootstrap;
  private final Queue<Call> waiting = new ArrayDeque<>();
  private final Deque<Channel> idle = new ArrayDeque<>();
  private final OpenCalls<Promise<HttpResponse>> calls = new OpenCalls<>();
  private int connections;

  /** Picks one of the host's addresses, and moves on when that cannot be reached. */
  private int addressTurn;

  private boolean looking;

  /** Runs if calls wait a whole timeout, and no connection is open for them. */
  private @Nullable Future<?> crowdedOut;

  Poster(String house, URI url, Dialling dialling, Duration timeout) {
    this.house = house;
    boolean secure = "https".equals(url.getScheme());
    this.url = url;
    this.dialling = dialling;
    this.port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
    this.loop = dialling.loop;
    this.timeout = timeout;
    this.tls = secure ? dialling.tls() : null;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
            .handler(new Pipeline());
  }

  static boolean canCall(URI url) {
    return Set.of("http", "https").contains(String.valueOf(url.getScheme()))
        && url.getHost() != null
        && url.getUserInfo() == null
        && url.getPort() <= 65_535;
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
        .add(HttpHeaderNames.USER_AGENT, "Gavel")
        .add(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .addInt(HttpHeaderNames.CONTENT_LENGTH, json.length);
    return request;
  }

  /** The answer's head, or a failure within the timeout, which runs once the call has its turn. */
  Future<HttpResponse> post(FullHttpRequest request) {
    var call = new Call(request, loop.newPromise());
    waiting.add(call);
    startWaiting();
    return call.answer;
  }

  /** The same for a request that has yet to be made, which may fail too. */
  Future<HttpResponse> post(Callable<FullHttpRequest> request) {
    try {
      return post(request.call());
    } catch (Exception e) {
      return loop.newFailedFuture(e);
    }
  }

  static String describe(Throwable failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  int connections() {
    return connections;
  }

  void startWaiting() {
    while (!waiting.isEmpty()) {
      if (loop.isShuttingDown()) {
        waiting.remove().answer.tryFailure(new ClosedChannelException());
      } else if (!idle.isEmpty()) {
        Channel kept = idle.removeLast();
        kept.attr(EXPIRY).get().cancel(false);
        send(kept, start(waiting.remove()));
      } else if (connections < MAX_CONNECTIONS && dialling.room.take(this)) {
        connections++;
        connect(start(waiting.remove()));
      } else {
        if (connections == 0 && crowdedOut == null) {
          crowdedOut = loop.schedule(this::failWaiting, timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
        return;
      }
    }
    dialling.room.leave(this);
  }

  /** Otherwise the calls of posters that have been replaced would pile up. */
  private void failWaiting() {
    crowdedOut = null;
    dialling.room.leave(this);
    List<Call> failed = List.copyOf(waiting);
    waiting.clear();
    var why = new TimeoutException("the house's unanswered calls hold all its connections");
    failed.forEach(call -> call.answer.tryFailure(why));
  }

  private Call start(Call call) {
    if (crowdedOut != null) {
      crowdedOut.cancel(false);
      crowdedOut = null;
    }
    Promise<HttpResponse> answer = call.answer;
    Future<?> deadline =
        loop.schedule(
            () -> answer.tryFailure(new TimeoutException("no answer within " + timeout)),
            timeout.toMillis(),
            TimeUnit.MILLISECONDS);
    calls.started(answer, millis());
    lookForLostReplies();
    answer.addListener(
        _ -> {
          deadline.cancel(false);
          if (answer.isSuccess()) {
            calls.answered(answer, millis());
          } else {
            calls.failed(answer);
          }
        });
    return call;
  }

  private void connect(Call call) {
    Future<InetAddress[]> found = dialling.lookUp(url.getHost());
    found.addListener(
        _ -> {
          if (found.isSuccess() && !call.answer.isDone()) {
            connect(call, found.getNow());
          } else {
            if (!found.isSuccess()) {
              call.answer.tryFailure(found.cause());
            }
            loop.execute(this::giveBack);
          }
        });
  }

  private void connect(Call call, InetAddress[] addresses) {
    int attempt = addressTurn;
    ChannelFuture connecting =
        bootstrap.connect(addresses[Math.floorMod(attempt, addresses.length)], port);
    Channel channel = connecting.channel();
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            send(channel, call);
            channel.closeFuture().addListener(_ -> gone(channel));
          } else {
            addressTurn = Math.max(addressTurn, attempt + 1);
            call.answer.tryFailure(connecting.cause());
            loop.execute(() -> gone(channel));
          }
        });
  }

  private void gone(Channel channel) {
    idle.remove(channel);
    giveBack();
  }

  private void giveBack() {
    connections--;
    dialling.room.giveBack(house);
    startWaiting();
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
          for (Promise<HttpResponse> lost : calls.lost(millis())) {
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

  /** The connection is closed if the call fails, or if its next call does not come soon. */
  private void send(Channel channel, Call call) {
    call.answer.addListener(
        _ -> {
          if (call.answer.isSuccess()) {
            Future<?> expiry = loop.schedule(() -> channel.close(), IDLE_SECONDS, TimeUnit.SECONDS);
            channel.attr(EXPIRY).set(expiry);
          } else {
            // A late answer would be taken for the next request's.
            channel.close();
          }
        });
    Exchanges exchanges = channel.pipeline().get(Exchanges.class);
    if (exchanges == null) {
      call.answer.tryFailure(new ClosedChannelException());
    } else {
      exchanges.send(channel, call.request, call.answer);
    }
  }

  private void free(Channel channel) {
    if (dialling.room.isWantedFrom(this)) {
      channel.close();
    } else if (channel.isActive()) {
      idle.addLast(channel);
      startWaiting();
    }
  }

  private final class Pipeline extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) throws ExecutionException, InterruptedException {
      if (tls != null) {
        channel.pipeline().addLast(tls.get().newHandler(channel.alloc(), url.getHost(), port));
      }
      channel.pipeline().addLast(new HttpClientCodec(), new Exchanges(Poster.this::free));
    }
  }
}
