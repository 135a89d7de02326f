package gavel.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.ports.Release;
import gavel.protocol.handshake.Greeting;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sockets, on a clock that only the test advances. */
@Timeout(120)
class NettyNetworkTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final MockTicker clock = Ticker.newMockTicker();
  private final EventLoopGroup loops = Sockets.loops("test", 3, clock);
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final CountDownLatch testOver = new CountDownLatch(1);

  /** One process: its loop, its network, and what its listener heard. */
  private class End implements Link.Listener {
    final NettyLoop loop = newLoop();
    final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    final NettyNetwork network;

    End(String name, boolean tls, String... secrets) {
      this(name, Link.Role.LEDGER, tls, secrets);
    }

    End(String name, Link.Role role, boolean tls, String... secrets) {
      this(new Identity(name, role, name + ":1", List.of(secrets)), tls);
    }

    End(Identity self, boolean tls) {
      network = new NettyNetwork(loop, self, address -> !tls);
    }

    int listen() throws IOException {
      return network.listen(ANY_PORT, this).getPort();
    }

    void dial(int port) {
      loop.execute(() -> network.dial("127.0.0.1:" + port, this));
    }

    Object next() throws InterruptedException {
      return Objects.requireNonNull(heard.poll(60, SECONDS));
    }

    Link connect(End other) throws Exception {
      dial(other.listen());
      return (Link) next();
    }

    /** Runs a task on the loop, after its waiting input and the timers that are due. */
    <T> T inTurn(Callable<T> task) throws Exception {
      // Scheduled from another thread, a task with no delay would go ahead of them.
      return loop.eventLoop().submit(() -> loop.eventLoop().schedule(task, 0, SECONDS)).get().get();
    }

    /** Returns once the link has heard its peer since the tick before last. */
    void awaitKeepAlive(Link link) throws Exception {
      while (inTurn(((NettyLink) link)::quietTicks) > 1) {
        Thread.sleep(1);
      }
    }

    void freeze() {
      loop.eventLoop().submit(() -> testOver.await(120, SECONDS));
    }

    @Override
    public void opened(Link link) {
      heard.add(link);
    }

    @Override
    public void received(Link link, Message message) {
      heard.add(message);
    }

    @Override
    public void closed(Link link) {
      heard.add("closed");
    }
  }

  @AfterEach
  void stop() {
    testOver.countDown();
    loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"LEDGER, two", "GATEWAY, two", "TOOL, two", "LEDGER, ''", "GATEWAY, ''"})
  void refusesAnotherClusterThatHasTheSameSecret(Link.Role role, String id) throws Exception {
    End ledger = memberOf("one", Link.Role.LEDGER);
    int port = ledger.listen();
    End stranger = memberOf(id, role);
    stranger.dial(port);
    assertThat(stranger.next()).isEqualTo("closed");

    memberOf("one", role).dial(port);
    assertThat(((Link) ledger.next()).peer()).isEqualTo("of one");
  }

  private End memberOf(String id, Link.Role role) {
    var cluster = OwnCluster.of(Affiliations.memberOf(id));
    return new End(new Identity("of " + id, role, "", List.of("secret"), cluster), false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesSmallAndHugeMessagesInOrder(boolean tls) throws Exception {
    End a = new End("a", tls, "secret");
    End b = new End("b", tls, "secret");
    Link link = a.connect(b);
    assertThat(List.of(link.peer(), link.peerRole(), link.peerAddress()))
        .containsExactly("b", Link.Role.LEDGER, "b:1");
    assertThat(((Link) b.next()).peer()).isEqualTo("a");

    List<Message> sent = List.of(message(1, 10), message(2, 32 << 20), message(3, 0));
    a.loop.execute(() -> sent.forEach(link::send));
    for (Message message : sent) {
      assertThat(b.next().equals(message)).isTrue();
    }

    a.loop.execute(link::close);
    assertThat(a.next()).isEqualTo("closed");
    assertThat(b.next()).isEqualTo("closed");
  }

  /** The first messages follow the proof closely, so they arrive while the link is moving. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewaysLinkKeepsItsOrderAndItsListenersLoopOnAnotherThread(boolean tls) throws Exception {
    List<Message> sent =
        IntStream.range(0, 3000).mapToObj(id -> message(id, id % 100 == 99 ? 400_000 : 9)).toList();
    End ledger =
        new End("ledger", tls, "secret") {
          @Override
          public void received(Link link, Message message) {
            assertThat(loop.eventLoop().inEventLoop()).isTrue();
            link.send(message);
          }
        };
    ledger.network.addThread(newLoop());
    End gateway =
        new End("gateway", Link.Role.GATEWAY, tls, "secret") {
          @Override
          public void opened(Link link) {
            super.opened(link);
            sent.forEach(link::send);
          }
        };
    gateway.connect(ledger);
    for (Message message : sent) {
      assertThat(gateway.next().equals(message)).isTrue();
    }

    Link moved = (Link) ledger.next();
    assertThat(moved).isNotInstanceOf(NettyLink.class);
    assertThat(moved.peer()).isEqualTo("gateway");
    ledger.loop.execute(
        () -> {
          moved.send(message(1, 1));
          moved.close();
        });
    assertThat(gateway.next()).isEqualTo(message(1, 1));
    assertThat(gateway.next()).isEqualTo("closed");
    assertThat(ledger.next()).isEqualTo("closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnotherClustersSecret(boolean tls) throws Exception {
    End a = new End("a", tls, "ours");
    End b = new End("b", tls, "theirs");
    a.dial(b.listen());
    assertThat(a.next()).isEqualTo("closed");
    assertThat(b.heard).isEmpty();
  }

  @Test
  void aLongTurnSendsAsItGoes() throws Exception {
    End a = new End("a", false, "secret");
    End b = new End("b", false, "secret");
    Link link = a.connect(b);
    b.next();
    a.loop
        .eventLoop()
        .submit(
            () -> {
              for (int id = 0; id < 40; id++) {
                link.send(message(id, 1));
                clock.advanceMillis(1);
              }
              return testOver.await(120, SECONDS);
            });
    assertThat(b.next()).isEqualTo(message(0, 1));
  }

  @Test
  void aPacedLinkHoldsMessagesUntilItsGapHasPassed() throws Exception {
    End a = new End("a", false, "secret");
    End b = new End("b", false, "secret");
    Link link = a.connect(b);
    b.next();
    a.loop.execute(
        () -> {
          link.pace(50_000);
          link.send(message(1, 1));
          link.flush();
          a.loop.schedule(0, () -> link.send(message(2, 1)));
        });
    assertThat(b.next()).isEqualTo(message(1, 1));
    pass(49, a);
    assertThat(b.heard.poll(100, MILLISECONDS)).isNull();
    pass(1, a);
    assertThat(b.next()).isEqualTo(message(2, 1));
  }

  @Test
  void aCommandReachesANodeWithTlsThroughAPortOnLoopback() throws Exception {
    End command = new End("status", Link.Role.TOOL, false, "s");
    assertThat(command.connect(new End("b", true, "s")).peer()).isEqualTo("b");
  }

  @Test
  void acceptsEitherSecretDuringARotation() throws Exception {
    Link link = new End("a", false, "new", "old").connect(new End("b", false, "old", "new"));
    assertThat(link.peer()).isEqualTo("b");
  }

  @Test
  void hangsUpOnAnotherProtocol() throws Exception {
    End b = new End("b", false, "secret");
    try (Socket browser = new Socket(InetAddress.getLoopbackAddress(), b.listen())) {
      browser.setSoTimeout(60_000);
      browser.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(browser.getInputStream().readAllBytes()).hasSizeLessThan(100);
    }
    assertThat(b.heard).isEmpty();
  }

  /** The clock stands still, so nothing but the length can be the reason for hanging up. */
  @ParameterizedTest
  @CsvSource({"false,2049", "true," + ((41 << 20) + 1)})
  void hangsUpOnAFrameOneByteOverItsLimit(boolean proven, int length) throws Exception {
    End b = new End("b", false, "secret");
    try (Socket peer = new Socket(InetAddress.getLoopbackAddress(), b.listen())) {
      peer.setSoTimeout(60_000);
      var in = new DataInputStream(peer.getInputStream());
      var out = new DataOutputStream(peer.getOutputStream());
      if (proven) {
        var handshake =
            new Handshake(new Identity("a", Link.Role.LEDGER, "a:1", List.of("secret")), 1, true);
        writeFrame(out, handshake.greeting());
        writeFrame(out, handshake.prove(in.readNBytes(in.readInt()), new byte[0]));
        assertThat(((Link) b.next()).peer()).isEqualTo("a");
      }
      out.writeInt(length);
      assertThat(in.readAllBytes()).hasSizeLessThan(100);
    }
  }

  @Test
  void ofTwoLedgersWithOneNameAndAddressTheOneThatItDoesNotLeadToIsTold() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var free = new ServerSocket(0, 1, address.getAddress())) {
      address = new InetSocketAddress(address.getAddress(), free.getLocalPort());
    }
    var identity =
        new Identity("a", Link.Role.LEDGER, "127.0.0.1:" + address.getPort(), List.of("secret"));
    End real = new End(identity, false);
    End twin = new End(identity, false);
    real.network.listen(address, real);

    real.network.watchOwnAddress(() -> real.heard.add("namesake"));
    while (real.inTurn(real.network::linkCount) > 0) {
      Thread.sleep(1);
    }
    twin.network.watchOwnAddress(() -> twin.heard.add("namesake"));

    assertThat(twin.next()).isEqualTo("namesake");
    assertThat(real.heard).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, false", Release.PREVIOUS_FORMAT + ", true"})
  void greetsAnEarlierReleaseOnlyIfItIsThePrevious(int format, boolean greeted) throws Exception {
    End b = new End("b", false, "secret");
    try (Socket peer = new Socket(InetAddress.getLoopbackAddress(), b.listen())) {
      peer.setSoTimeout(60_000);
      var in = new DataInputStream(peer.getInputStream());
      var self = new Identity("a", Link.Role.LEDGER, "a:1", List.of("secret"));
      writeFrame(
          new DataOutputStream(peer.getOutputStream()),
          new Handshake(self, 1, true, format).greeting());

      Greeting answer = Greeting.parseFrom(in.readNBytes(in.readInt()));

      assertThat(answer.getName()).isEqualTo(greeted ? "b" : "");
      assertThat(answer.equals(ReleaseCheck.REFUSAL)).isEqualTo(!greeted);
    }
  }

  static void writeFrame(DataOutputStream out, byte[] frame) throws IOException {
    out.writeInt(frame.length);
    out.write(frame);
  }

  @Test
  void closesRatherThanSendAMessageOverItsLimit() throws Exception {
    End a = new End("a", false, "secret");
    End b = new End("b", false, "secret");
    Link link = a.connect(b);
    b.next();
    a.loop.execute(() -> link.send(message(1, NettyLink.MAX_MESSAGE_BYTES)));
    assertThat(b.next().equals("closed")).isTrue();
  }

  @Test
  void reportsADialToAMalformedAddress() throws Exception {
    End a = new End("a", false, "secret");
    a.loop.execute(() -> a.network.dial("no port", a));
    assertThat(a.next()).isEqualTo("closed");
  }

  @Test
  void namesThePortThatIsTaken() throws Exception {
    End a = new End("a", false, "secret");
    var taken = new InetSocketAddress(InetAddress.getLoopbackAddress(), a.listen());
    assertThatThrownBy(() -> a.network.listen(taken, a))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + taken.getPort());
  }

  @Test
  void keepsAnIdleLinkAndDropsASilentOne() throws Exception {
    End a = new End("a", false, "secret");
    End b = new End("b", false, "secret");
    Link out = a.connect(b);
    Link in = (Link) b.next();
    for (int tick = 0; tick < 20; tick++) {
      pass(500, a, b);
      a.awaitKeepAlive(out);
      b.awaitKeepAlive(in);
    }
    assertThat(a.heard).isEmpty();
    b.freeze();
    for (int tick = 0; tick < 20; tick++) {
      pass(500, a);
    }
    assertThat(a.next()).isEqualTo("closed");
  }

  @ParameterizedTest
  @EnumSource(names = {"LEDGER", "GATEWAY"})
  void aServerWaitsForASlowPeersHandshakeButNotForEver(Link.Role role) throws Exception {
    End a = new End("a", role, false, "secret");
    try (var slow = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      a.dial(slow.getLocalPort());
      try (Socket taken = slow.accept()) {
        assertThat(taken.getInputStream().read()).as("its greeting").isNotNegative();
        for (int tick = 0; tick < 16; tick++) {
          pass(500, a);
        }
        assertThat(a.heard).isEmpty();

        for (int tick = 0; tick < 8; tick++) {
          pass(500, a);
        }
        assertThat(a.next()).isEqualTo("closed");
      }
    }
  }

  @Test
  void closesWhenTheBacklogPassesItsCeiling() throws Exception {
    End a = new End("a", false, "secret");
    End b = new End("b", false, "secret");
    Link link = a.connect(b);
    b.freeze();
    Message big = message(1, 8 << 20);
    var stillKnown =
        a.loop
            .eventLoop()
            .submit(
                () -> {
                  for (int i = 0; i < 2 * NettyLink.MAX_BACKLOG_BYTES / (8 << 20); i++) {
                    link.send(big);
                  }
                  return a.network.linkCount();
                });
    assertThat(stillKnown.get()).isZero();
    assertThat(a.next()).isEqualTo("closed");
  }

  @Test
  void reportsAListenersExceptionInsteadOfSwallowingIt() throws Exception {
    var broken = new IllegalStateException("broken invariant");
    End b =
        new End("b", false, "secret") {
          @Override
          public void received(Link link, Message message) {
            throw broken;
          }
        };
    End a = new End("a", false, "secret");
    Link link = a.connect(b);
    a.loop.execute(() -> link.send(message(1, 1)));
    assertThat(failures.poll(60, SECONDS)).isSameAs(broken);
  }

  private NettyLoop newLoop() {
    return new NettyLoop(loops.next(), failures::add) {
      @Override
      public long nanos() {
        return clock.nanoTime();
      }
    };
  }

  /** Advances the clock, and waits for these ends to run the timers that fall due. */
  private void pass(long millis, End... ends) throws Exception {
    clock.advanceMillis(millis);
    for (End end : ends) {
      end.inTurn(() -> true);
    }
  }

  private static Message message(long id, int size) {
    var request = Request.newBuilder().setId(id).setCommand(ByteString.copyFrom(new byte[size]));
    return Message.newBuilder().setRequest(request).build();
  }
}
