package gavel.transport;

import gavel.ports.Link;
import gavel.ports.Network;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticated TCP links, all on one loop. They are encrypted unless they stay on loopback. */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  /** For the JVMs of a training run, which should record what links between machines do. */
  public static final String ENCRYPT_LOOPBACK = "-Dgavel.encryptLoopback=true";

  private static final int MAX_LINKS = 16_384;
  private static final long WARNING_GAP_MILLIS = 1000;

  private final NettyLoop loop;
  private final Identity self;
  private final Predicate<InetAddress> plaintext;
  private final Set<NettyLink> links = new LinkedHashSet<>();
  private final List<Channel> servers = new CopyOnWriteArrayList<>();
  private final List<LinkThread> threads = new CopyOnWriteArrayList<>();
  private final Inbox inbox;
  private final long process = new SecureRandom().nextLong();
  private volatile boolean closed;
  private int moved;
  private long nextWarningAt = Long.MIN_VALUE;

  public NettyNetwork(NettyLoop loop, Identity self) {
    this(loop, self, NettyNetwork::isPlain);
  }

  private static boolean isPlain(InetAddress listener) {
    return listener.isLoopbackAddress() && !Boolean.getBoolean("gavel.encryptLoopback");
  }

  /** Lets tests use TLS on loopback: {@code plaintext} judges the listening end's address. */
  NettyNetwork(NettyLoop loop, Identity self, Predicate<InetAddress> plaintext) {
    this.loop = loop;
    this.inbox = new Inbox(loop);
    this.self = self;
    this.plaintext = plaintext;
    scheduleTick();
  }

  /**
   * Has another loop share in serving the sockets of gateways. Their listener still runs on this
   * network's loop. Call it before {@link #listen}.
   */
  public void addThread(NettyLoop other) {
    threads.add(new LinkThread(new NettyNetwork(other, self), inbox));
  }

  /** Makes what links beyond loopback will need, which takes about 0.3 s. */
  public static List<SslContext> preloadTls() throws IOException {
    return List.of(Tls.listener(), Tls.dialer());
  }

  /** Call on the loop. */
  @Override
  public Link dial(String address, Link.Listener listener) {
    NettyLink link = new NettyLink(this, listener, true, address);
    links.add(link);
    new Dial(this, link, plaintext).start(address);
    return link;
  }

  /**
   * Accepts links, and returns the bound address. It blocks, so call it from outside the loop.
   *
   * @throws IOException if the address cannot be bound
   */
  public InetSocketAddress listen(InetSocketAddress address, Link.Listener listener)
      throws IOException {
    if (address.isUnresolved()) {
      throw new IOException("Cannot listen on " + address.getHostString() + ": unknown host");
    }
    SslContext tls = plaintext.test(address.getAddress()) ? null : Tls.listener();
    EventLoop eventLoop = loop.eventLoop();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoop)
            .channelFactory(Sockets.servers(eventLoop))
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(initializer(channel -> accept(channel, tls, listener)))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String where = address.getHostString() + ":" + address.getPort();
      throw new IOException(
          "Cannot listen on " + where + ": " + bound.cause().getMessage(), bound.cause());
    }
    servers.add(bound.channel());
    return (InetSocketAddress) bound.channel().localAddress();
  }

  /** From now on, runs a task on the loop if this ledger's address leads to another of its name. */
  public void watchOwnAddress(Runnable onNamesake) {
    loop.execute(new AddressCheck(this, onNamesake)::dial);
  }

  /** Stops listening and closes every link. Any thread may call it. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(thread -> thread.network().close());
    loop.execute(
        () -> {
          servers.forEach(Channel::close);
          List.copyOf(links).forEach(NettyLink::close);
        });
  }

  /**
   * Parses host:port, with an IPv6 address in brackets, and looks up all the host's addresses.
   *
   * @throws IllegalArgumentException if that is not its form
   */
  public static List<InetSocketAddress> resolve(String address) throws IOException {
    int colon = address.lastIndexOf(':');
    if (colon < 1 || !address.substring(colon + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("Expected host:port but got '" + address + "'");
    }
    int port = Integer.parseInt(address.substring(colon + 1));
    return Stream.of(InetAddress.getAllByName(address.substring(0, colon)))
        .map(host -> new InetSocketAddress(host, port))
        .toList();
  }

  NettyLoop loop() {
    return loop;
  }

  Identity self() {
    return self;
  }

  long process() {
    return process;
  }

  boolean isClosed() {
    return closed;
  }

  int linkCount() {
    return links.size();
  }

  /** Where a link that has just been authenticated belongs, or null if that is here. */
  @Nullable LinkThread threadFor(Link.Role role) {
    return role != Link.Role.GATEWAY || threads.isEmpty()
        ? null
        : threads.get(Math.floorMod(moved++, threads.size()));
  }

  /** Takes charge of a link that a peer began, if there is room. */
  boolean admit(NettyLink link) {
    return !closed && linkCount() < MAX_LINKS && links.add(link);
  }

  /** Whether neither the link nor this network has been closed. */
  boolean wants(NettyLink link) {
    return !closed && links.contains(link);
  }

  void forget(NettyLink link) {
    links.remove(link);
  }

  /** A misconfigured peer redials several times a second, so warnings are rationed. */
  void warn(String peer, String reason) {
    if (loop.millis() >= nextWarningAt) {
      nextWarningAt = loop.millis() + WARNING_GAP_MILLIS;
      LOG.warn("Closed the link with {}: {}", peer, reason);
    }
  }

  private void accept(SocketChannel channel, @Nullable SslContext tls, Link.Listener listener) {
    var link = new NettyLink(this, listener, false, String.valueOf(channel.remoteAddress()));
    if (!admit(link)) {
      channel.close();
      return;
    }
    link.attach(channel, plaintext.test(channel.localAddress().getAddress()) ? null : tls);
  }

  private void scheduleTick() {
    loop.schedule(
        NettyLink.TICK_MILLIS * 1_000_000L,
        () -> {
          List.copyOf(links).forEach(NettyLink::tick);
          if (!closed) {
            scheduleTick();
          }
        });
  }

  static ChannelInitializer<SocketChannel> initializer(Consumer<SocketChannel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        setUp.accept(channel);
      }
    };
  }
}
