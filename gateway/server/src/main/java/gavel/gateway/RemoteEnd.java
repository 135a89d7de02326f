package gavel.gateway;

import gavel.gateway.admission.Client;
import gavel.gateway.config.Balancer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection: a client, or a balancer that names its clients. One that ends TLS
 * does so in {@code X-Forwarded-For}, and one that passes TCP through in a PROXY header.
 */
public final class RemoteEnd {
  /** How version 2 begins. Neither TLS nor an HTTP request does. */
  private static final byte[] PROXY = {'\r', '\n', '\r', '\n', 0};

  /** Azure adds the client's port, after an IPv6 address in brackets. */
  private static final Pattern PORT = Pattern.compile("^([\\d.]+|\\[.*]):\\d+$");

  private final Balancer balancer;
  private boolean forwards;
  private @Nullable String proxied;

  public RemoteEnd(Balancer balancer, InetSocketAddress address) {
    this.balancer = balancer;
    forwards = balancer.isAt(address);
  }

  /** Adds whatever must read the connection's first bytes. */
  public void listenOn(ChannelPipeline pipeline) {
    if (forwards) {
      pipeline.addLast(new Sniffer());
    }
  }

  /** Whether the connection may be a balancer's own, and not one client's. */
  boolean mayShare() {
    return forwards;
  }

  /** Whether a request is on a connection that a balancer shares among its clients. */
  boolean isSharing(HttpHeaders request) {
    return forwards && request.contains(Client.FORWARDED_FOR);
  }

  /** Leaves in {@code X-Forwarded-For} only the client for whom a balancer speaks. */
  public void vouchFor(HttpHeaders request) {
    if (proxied != null) {
      request.set(Client.FORWARDED_FOR, proxied);
    } else if (!forwards) {
      request.remove(Client.FORWARDED_FOR);
    } else if (request.contains(Client.FORWARDED_FOR)) {
      request.set(Client.FORWARDED_FOR, clientAmong(request.getAll(Client.FORWARDED_FOR)));
    }
  }

  /** Each proxy adds whom it heard from, so the client may have made up all before its own hop. */
  private String clientAmong(List<String> lines) {
    String client = "";
    for (String hop : List.of(String.join(",", lines).split(",", -1)).reversed()) {
      client = PORT.matcher(hop.strip()).replaceFirst("$1");
      InetAddress address = NetUtil.createInetAddressFromIpAddressString(client);
      if (address == null || !balancer.isAt(new InetSocketAddress(address, 0))) {
        break;
      }
    }
    return client;
  }

  private final class Sniffer extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      int length = Math.min(in.readableBytes(), PROXY.length);
      if (!Arrays.equals(
          ByteBufUtil.getBytes(in, in.readerIndex(), length), 0, length, PROXY, 0, length)) {
        context.pipeline().remove(this);
      } else if (length == PROXY.length) {
        forwards = false;
        context.pipeline().addAfter(context.name(), null, new Source());
        context.pipeline().replace(this, null, new HAProxyMessageDecoder());
      }
    }
  }

  private final class Source extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      HAProxyMessage header = (HAProxyMessage) message;
      proxied = header.sourceAddress();
      header.release();
      context.pipeline().remove(this);
    }
  }
}
