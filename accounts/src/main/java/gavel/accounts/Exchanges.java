package gavel.accounts;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's requests, one at a time. Only an answer's head counts, so that is reported at
 * once, and the rest is read and thrown away.
 */
final class Exchanges extends SimpleChannelInboundHandler<HttpObject> {
  private final Consumer<Channel> free;
  private @Nullable Promise<HttpResponse> awaited;
  private boolean draining;

  /** {@code free} hears each time that the connection can take another request. */
  Exchanges(Consumer<Channel> free) {
    this.free = free;
  }

  void send(Channel channel, FullHttpRequest request, Promise<HttpResponse> answer) {
    awaited = answer;
    channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    Throwable fault = part.decoderResult().cause();
    if (part instanceof HttpResponse head
        && head.status().code() >= 200
        && (fault == null || fault instanceof TooLongHttpHeaderException)) {
      answered(context, head);
    }
    if (fault != null) {
      exceptionCaught(context, fault);
    } else if (part instanceof LastHttpContent && draining) {
      draining = false;
      // Only after this read, so that a second answer in it finds nobody waiting.
      context.executor().execute(() -> free.accept(context.channel()));
    }
  }

  private void answered(ChannelHandlerContext context, HttpResponse head) {
    Promise<HttpResponse> answer = awaited;
    awaited = null;
    draining = answer != null && HttpUtil.isKeepAlive(head);
    if (answer != null) {
      answer.trySuccess(head);
    }
    if (!draining) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    exceptionCaught(context, new IOException("the connection closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (awaited != null) {
      awaited.tryFailure(cause);
      awaited = null;
    }
    context.close();
  }
}
