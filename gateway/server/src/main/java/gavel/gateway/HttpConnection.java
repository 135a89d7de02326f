package gavel.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gavel.auction.state.BidRequest;
import gavel.gateway.admission.Binding;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.ConnectionErrors;
import gavel.gateway.admission.Inlet;
import gavel.gateway.admission.InputScheduler.Rank;
import gavel.gateway.admission.Places;
import gavel.gateway.admission.ServerHello;
import gavel.gateway.api.Api;
import gavel.gateway.auth.Caller;
import gavel.gateway.json.Problem;
import gavel.routing.Share;
import gavel.transport.HttpDate;
import gavel.transport.HttpHeads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one connection's requests and answers them one at a time. A request that arrives early
 * waits. Once a few do, the socket is not read, so at most one more read's worth is ever held.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements Inlet.Reader {
  /** Bodies up to this size, which covers every bid, need nothing from the shared budget. */
  static final int SMALL_BYTES = 16 << 10;

  /** Netty reads even a paused socket to its end once the client has half closed it. */
  static final int MAX_EARLY_PARTS = 1_024;

  /** Holds a whole request from a browser, or a step of a TLS handshake. */
  private static final int BYTES_A_VISIT = 4 << 10;

  private static final ByteBuf POST = Unpooled.wrappedBuffer("POST ".getBytes(US_ASCII));

  final Inlet inlet;
  final Errand errand;
  final BidShortcut shortcut;
  final RequestMemory memory;
  final ServerHello hello = new ServerHello();

  private final Lane lane;
  private final SocketChannel channel;
  private final CloseTimer timer;
  private final Overtaking overtaking;
  private final HeldBody held;
  private final Places.Place place;
  private final RemoteEnd peer;
  private final EarlyRequests early = new EarlyRequests();

  private @Nullable HttpRequest head;
  private ByteBuf body = Unpooled.EMPTY_BUFFER;

  /** The request that is being read or answered. */
  private @Nullable HttpRequest current;

  private boolean answering;

  private boolean hasPosted;

  /** Whether it is that of a page which, once loaded, needs only its stream. */
  private boolean brief;

  /** Whether the input that is next begins this connection's first POST, without TLS. */
  private boolean firstPost;

  /** The request that is coming early, until it is whole. */
  private @Nullable HttpRequest earlyHead;

  /** Whether this pipeline has had a 503, so that its other reads may wait as long in vain. */
  private boolean failing;

  private boolean closing;
  private boolean removed;
  private boolean lastRequest;

  /** How many of the early bids had been read when the connection was told to finish. */
  private long owedBids;

  private long requestsRead;

  HttpConnection(Lane lane, SocketChannel channel, Places.Place place, RemoteEnd peer) {
    this.peer = peer;
    this.place = place;
    this.lane = lane;
    this.channel = channel;
    held = new HeldBody(lane, channel, place);
    memory = new RequestMemory(lane.memory);
    inlet = new Inlet(lane.scheduler(), this);
    errand = new Errand(this, lane.scheduler());
    timer = new CloseTimer(lane, channel, place, this::isOwedATurn);
    overtaking = new Overtaking(lane.api(), early);
    shortcut = new BidShortcut(this, lane.plainPosts);
  }

  private boolean isOwedATurn() {
    return (inlet.isBehind() || errand.heldBytes() > 0) && !closing;
  }

  @Override
  public Rank rank() {
    if (closing || body.readableBytes() > SMALL_BYTES) {
      return Rank.BACKGROUND;
    }
    if (hello.isOwed()) {
      return Rank.HELLOS;
    }
    // A balancer opens connections for a surge of bids, so each is trusted for one.
    return place.isPersonal() || firstPost ? Rank.BIDDERS : Rank.ARRIVALS;
  }

  @Override
  public Share share() {
    return place.binding.share();
  }

  @Override
  public void preview(ByteBuf input) {
    firstPost =
        !hasPosted && ByteBufUtil.equals(input, input.readerIndex(), POST, 0, POST.capacity());
    hasPosted |= firstPost;
  }

  @Override
  public int bytesAVisit() {
    return BYTES_A_VISIT;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timer.expectProgress();
    lane.opened(this);
  }

  /** Runs when the connection closes, and when it becomes a stream. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    lane.closed(this);
    closing = true;
    removed = true;
    held.giveBack();
    memory.release();
    timer.cancel();
    early.clear();
    if (channel.isActive()) {
      channel.pipeline().remove(errand);
      channel.pipeline().remove(shortcut);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    memory.decoded(message);
    if (closing || !(message instanceof HttpObject part)) {
      ReferenceCountUtil.release(message);
      return;
    }
    if (part instanceof HttpRequest request) {
      brief |= isPages(request.headers()) && !peer.isSharing(request.headers());
      loosenIf(Binding.isPooled(request.headers()));
      peer.vouchFor(request.headers());
      request.setUri(HttpHeads.withoutOrigin(request.uri()));
    }
    requestsRead += part instanceof LastHttpContent ? 1 : 0;
    if (answering) {
      keep(part);
    } else {
      take(part);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    weigh();
  }

  @Override
  public void inputHeld() {
    weigh();
  }

  /** Refuses a client that would make the gateway hold more than it has room for. */
  private void weigh() {
    int bytes =
        inlet.heldBytes()
            + errand.heldBytes()
            + early.heapBytes()
            + Math.min(body.capacity(), SMALL_BYTES);
    if (removed || memory.weigh(current, bytes, place.isPersonal() ? place : null)) {
      return;
    }
    if (answering || closing) {
      channel.close();
    } else {
      refuse(ClientMemory.noRoom());
    }
  }

  private void refuse(Problem problem) {
    answering = true;
    body = Unpooled.EMPTY_BUFFER;
    respond(Api.response(problem), false);
  }

  /** How many requests the codec has read to their end. */
  long requestsRead() {
    return requestsRead;
  }

  /** Whether a request that came now would be handled at once, and the connection then kept. */
  boolean isIdle() {
    return !closing && !answering && !lastRequest && head == null && place.isHeld();
  }

  private void loosenIf(boolean isPooled) {
    if (isPooled || peer.mayShare()) {
      place.binding.loosen();
    }
  }

  /** Places a bid that the shortcut has read, unless it returns false. */
  boolean place(BidRequest bid, String token) {
    Caller caller = lane.bidderWith(token, bid.sale);
    if (caller == null) {
      return false;
    }
    firstPost = false;
    if (!place.isPersonal()) {
      place.countAgainst(Client.of(caller));
    }
    loosenIf(lane.plainPosts.isPooled());
    place.actsIn(caller.house());
    awaitAnswer(true);
    overtaking.awaitingBid(true);
    String sale = bid.sale;
    lane.handleBid(
        channel, place, caller, bid, (status, json) -> respondByShortcut(sale, status, json));
    return true;
  }

  private void respondByShortcut(String sale, int status, byte[] json) {
    // The lease may have been lost, or the ledgers cut off, while the bid waited.
    boolean reconnect = status == 503 && lane.api().router().isUnfitFor(sale);
    noteAnswer(status, false);
    boolean stay = decideToStay(true);
    carryOnAfter(shortcut.answer(status, json, stay, reconnect), stay);
  }

  /** A browser's own requests say what they are for, and the pages' say that they will be few. */
  private static boolean isPages(HttpHeaders request) {
    return !request.get("sec-fetch-dest", "empty").equals("empty")
        || request.get(HttpHeaderNames.ACCEPT, "").endsWith("; idle=brief");
  }

  private void keep(HttpObject part) {
    early.add(part, part instanceof HttpRequest request && !overtaking.mayBeOvertaken(request));
    readIfThereIsRoom();
    if (early.size() > MAX_EARLY_PARTS) {
      closing = true;
      channel.close();
    } else if (part instanceof HttpRequest request) {
      earlyHead = request;
    } else if (part instanceof LastHttpContent && earlyHead != null) {
      if (place.isHeld() && !EarlyRequests.isPlainRead(earlyHead)) {
        overtaking.placeOrHold(earlyHead, current, this::placeEarly);
      }
      earlyHead = null;
    }
  }

  private CompletableFuture<FullHttpResponse> placeEarly(HttpRequest bid, ByteBuf content) {
    var answer = new CompletableFuture<FullHttpResponse>();
    try {
      handle(bid, content, answer::complete);
    } catch (Problem problem) {
      answer.complete(Api.response(problem));
    }
    return answer;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.drop(channel, cause);
  }

  /**
   * Makes the next answer the last, but for bids that have already been read. Closing an idle
   * connection could cross a request on its way here, so that waits until the client has been quiet
   * for a while.
   */
  void finish() {
    if (!lastRequest) {
      owedBids = early.countBids();
    }
    lastRequest = true;
    if (!answering && head == null && !closing) {
      timer.closeWhenQuiet();
    }
  }

  private void take(HttpObject part) {
    try {
      if (part.decoderResult().isFailure()) {
        throw Problem.invalid(
            "this is not valid HTTP: " + part.decoderResult().cause().getMessage());
      }
      if (part instanceof HttpRequest request) {
        begin(request);
      }
      if (part instanceof HttpContent content && head != null) {
        gather(head, content);
      }
    } catch (Problem problem) {
      refuse(problem);
    } catch (RuntimeException bug) {
      ConnectionErrors.drop(channel, bug);
    } finally {
      ReferenceCountUtil.release(part);
    }
  }

  private void begin(HttpRequest request) {
    current = request;
    firstPost = false;
    lane.entrance.require(place, request, channel);
    lane.api().requireFit(request, HttpUtil.getContentLength(request, 0L));
    head = request;
    body = Unpooled.buffer(0);
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void gather(HttpRequest request, HttpContent content) {
    lane.api().requireFit(request, (long) body.readableBytes() + content.content().readableBytes());
    if (!held.growTo(body.readableBytes() + content.content().readableBytes(), current, false)) {
      throw HeldBody.noRoom();
    }
    body.writeBytes(content.content());
    if (!(content instanceof LastHttpContent)) {
      timer.expectProgress();
      return;
    }
    ByteBuf whole = body;
    head = null;
    body = Unpooled.EMPTY_BUFFER;
    awaitAnswer(!request.method().equals(HttpMethod.GET) && whole.readableBytes() <= SMALL_BYTES);
    overtaking.awaiting(request);
    if (failing && EarlyRequests.isPlainRead(request) && early.hasPlaced()) {
      String why = "a request before this one failed, and a bid's answer waits behind it";
      respond(Api.response(new Problem(503, "overloaded", why)), true);
    } else {
      handle(request, whole, response -> respond(response, keepsAlive(request)));
    }
  }

  /** A half close looks like a client's leaving, which must still cancel a read or an upload. */
  private void awaitAnswer(boolean outlivesHalfClose) {
    channel.config().setAllowHalfClosure(outlivesHalfClose);
    answering = true;
    timer.cancel();
  }

  static boolean isSmallBid(HttpRequest request) {
    return Api.isBid(request) && HttpUtil.getContentLength(request, 0L) <= SMALL_BYTES;
  }

  static boolean keepsAlive(HttpRequest request) {
    return request.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(request);
  }

  private void handle(HttpRequest request, ByteBuf content, Consumer<FullHttpResponse> reply) {
    var whole =
        new DefaultFullHttpRequest(
            request.protocolVersion(),
            request.method(),
            request.uri(),
            content,
            request.headers(),
            EmptyHttpHeaders.INSTANCE);
    try {
      lane.handle(channel, place, whole, reply);
    } finally {
      whole.release();
    }
  }

  /** It has lost its place, and is now like a connection that never had one. */
  void ousted() {
    closeIfFlooding();
    if (!answering && !closing) {
      timer.expectProgress();
    }
  }

  /** A refusal that has been put off keeps no place from another, nor a gateway from stopping. */
  void closeIfFlooding() {
    if (place.refusalsPutOff > 0) {
      channel.close();
    }
  }

  private void respond(FullHttpResponse response, boolean keepAlive) {
    held.giveBack();
    boolean isRead = current != null && current.method().equals(HttpMethod.GET);
    int bytes = response.content().readableBytes();
    boolean fits = held.growTo(bytes, current, true) || (!isRead && held.overdraw(bytes));
    noteAnswer(response.status().code(), !HttpUtil.isKeepAlive(response));
    if (!fits) {
      response.release();
      respond(Api.response(isRead ? HeldBody.noRoom() : HeldBody.noRoomForOutcome()), keepAlive);
      return;
    }
    boolean stay = decideToStay(keepAlive);
    HttpUtil.setKeepAlive(response, stay);
    HttpDate.stamp(response);
    carryOnAfter(channel.writeAndFlush(response), stay);
  }

  private void noteAnswer(int status, boolean saysClose) {
    if (status == 201 && (current == null || Api.isBid(current))) {
      place.hadReceipt();
    }
    if (current == null || !current.method().equals(HttpMethod.OPTIONS)) {
      inlet.forgetDoor();
    }
    overtaking.answered(current);
    current = null;
    failing |= status == HttpResponseStatus.SERVICE_UNAVAILABLE.code();
    if (saysClose || place.isSurplus() || (failing && lane.api().router().leases().isAnyLost())) {
      // The retry then needs a new connection, which a balancer can send elsewhere.
      finish();
    }
    failing &= !early.isEmpty();
  }

  private boolean decideToStay(boolean keepAlive) {
    boolean stay = keepAlive && place.isHeld() && (!lastRequest || owedBids > 0);
    timer.expectProgress();
    closing |= !stay;
    return stay;
  }

  private void carryOnAfter(ChannelFuture write, boolean stay) {
    write.addListener(
        written -> {
          held.giveBack();
          channel.config().setAllowHalfClosure(false);
          if (!written.isSuccess() || (channel.isInputShutdown() && early.isEmpty())) {
            channel.close();
          } else if (!stay) {
            linger();
          } else if (early.isEmpty()) {
            answering = false;
            weigh();
            if (lastRequest || brief) {
              timer.closeWhenQuiet();
            }
          } else {
            // A later turn, so that a run of pipelined requests shares the lane.
            channel.eventLoop().schedule(this::resume, 0, TimeUnit.NANOSECONDS);
          }
        });
    timer.answered();
  }

  private void resume() {
    answering = false;
    while (!answering && !early.isEmpty()) {
      EarlyRequests.Entry next = early.remove();
      owedBids -= EarlyRequests.isBid(next) ? 1 : 0;
      switch (next) {
        case EarlyRequests.Part(HttpObject part, _, var hold) -> {
          if (hold == null) {
            take(part);
          } else {
            hold.resume(() -> take(part));
          }
        }
        case EarlyRequests.Placed bid -> {
          current = bid.head();
          overtaking.awaitingBid(keepsAlive(bid.head()));
          awaitAnswer(true);
          var _ = bid.answer().thenAccept(response -> respond(response, keepsAlive(bid.head())));
        }
      }
    }
    if (!closing) {
      readIfThereIsRoom();
    }
  }

  /** Netty fails a channel that is told to read on after its input has ended. */
  private void readIfThereIsRoom() {
    inlet.want(early.hasRoom() && !channel.isInputShutdown());
  }

  private void linger() {
    closing = true;
    inlet.want(true);
    timer.linger();
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.closeOutbound();
    } else {
      channel.shutdownOutput();
    }
  }
}
