package gavel.load.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Cohort;
import gavel.load.plan.Plan;
import gavel.load.plan.Scenario;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.trace.Trace;
import gavel.load.trace.Violation;
import gavel.load.wire.Messages;
import gavel.load.wire.Reactor;
import gavel.load.wire.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * One watcher against a scripted gateway, which sends each message a byte at a time. They take
 * turns on one thread, and time passes only with those turns.
 */
@Timeout(60)
class WatchersTest {
  private static final int CLOSED_AT = 9;

  /** In a script: the connection stays open and says no more. */
  private static final int FREEZE = -1;

  /** In a script: the gateway answers pings, and sends no state, until any pause is due. */
  private static final int DAWDLE = -2;

  /** In a script: the gateway waits until the watcher has read a version. */
  private static final int AWAIT_ONE = -3;

  /** First in a script: the handshake is answered only once the watcher has dialled again. */
  private static final int LAG = -4;

  private static final int SLOW_WATCHER = 7;
  private static final long TURN_MICROS = 100;
  private static final long PONG_MICROS = 100_000;

  /** It is tried at each turn until it returns true. */
  private interface Step {
    boolean done() throws IOException;
  }

  private record Seen(List<Violation> violations, Trace.Links links, List<Trace.Sighting> states) {}

  private final ServerSocketChannel gateway = ServerSocketChannel.open();
  private final List<SocketChannel> accepted = new ArrayList<>();
  private final Queue<Step> script = new ArrayDeque<>();
  private int dials;
  private long now;
  private long pauseDue;

  WatchersTest() throws IOException {
    gateway.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    gateway.configureBlocking(false);
  }

  @AfterEach
  void closeSockets() throws IOException {
    gateway.close();
    for (SocketChannel socket : accepted) {
      socket.close();
    }
  }

  @Test
  void acceptsSkippedAndRepeatedVersions() throws Exception {
    Seen seen = watch(List.of(List.of(1, 4, 4), List.of(4, CLOSED_AT)));
    assertThat(seen.violations()).isEmpty();
    assertThat(seen.states())
        .extracting(each -> each.state().version())
        .containsExactly(1L, 4L, 9L);
    assertThat(seen.links().lost()).isEqualTo(1);
    assertThat(seen.links().unrecovered()).isZero();
    assertThat(seen.links().recoveries())
        .extracting(each -> Math.ceilDiv(each.to() - each.from(), 1000))
        .containsExactlyElementsOf(seen.links().waits().keySet());
  }

  @Test
  void dialsAgainBesideASlowAttemptAndKeepsTheFirstToOpen() throws Exception {
    Seen seen = watch(List.of(List.of(1), List.of(LAG, CLOSED_AT)));
    assertThat(seen.states()).extracting(each -> each.state().version()).containsExactly(1L, 9L);
    assertThat(seen.links().lost()).isEqualTo(1);
    assertThat(seen.links().unrecovered()).isZero();
  }

  @Test
  void leavesAGatewayThatFreezes() throws Exception {
    Seen seen = watch(List.of(List.of(1, FREEZE), List.of(CLOSED_AT)));
    assertThat(seen.states()).extracting(each -> each.state().version()).containsExactly(1L, 9L);
    assertThat(seen.links().lost()).isEqualTo(1);
    assertThat(seen.links().unrecovered()).isZero();
  }

  /** In a run of 1 s, its pause of 0.5 s falls due as the gateway dawdles. */
  @Test
  void aSlowWatcherPutsOffAPauseThatFallsInARecoveryAndThenTakesAllOfIt() throws Exception {
    Seen seen = watch(SLOW_WATCHER, List.of(List.of(), List.of(DAWDLE, 2, AWAIT_ONE, CLOSED_AT)));
    assertThat(seen.links().recoveries())
        .extracting(Trace.Recovery::cohort)
        .containsExactly(Cohort.SLOW);
    assertThat(seen.states().get(1).at() - seen.states().get(0).at())
        .isGreaterThanOrEqualTo(500_000);
  }

  @Test
  void catchesAnOlderVersionOnOneConnection() throws Exception {
    assertThat(watch(List.of(List.of(3, 4, 3, CLOSED_AT))).violations())
        .extracting(Violation::promise)
        .containsExactly(Violation.Promise.ORDER);
  }

  @Test
  void catchesAnOlderVersionAfterAReconnect() throws Exception {
    assertThat(watch(List.of(List.of(5), List.of(4, CLOSED_AT))).violations())
        .extracting(Violation::promise)
        .containsExactly(Violation.Promise.ORDER);
  }

  private Seen watch(List<List<Integer>> connections) throws Exception {
    return watch(0, connections);
  }

  private Seen watch(int watcher, List<List<Integer>> connections) throws Exception {
    URI uri = URI.create("http://localhost:" + gateway.socket().getLocalPort());
    Plan plan =
        new Plan(
            Scenario.HOT_LOT,
            Clients.SILENT,
            1,
            "t",
            watcher + 1,
            2,
            2,
            1,
            0,
            0,
            1,
            0,
            0,
            false,
            false,
            false,
            Arrivals.NONE);
    Assignment assignment =
        new Assignment(
            plan,
            new Target(List.of(uri), "", uri, ""),
            new Trace.Share(Trace.Share.Role.WATCHERS, watcher, watcher + 1),
            false,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            false,
            "");
    Reactor reactor = new Reactor(new RunClock(() -> now), TURN_MICROS, assignment.target());
    Workload workload = new Workload(plan);
    Messages messages = new Messages(workload, reactor);
    Watchers watchers = new Watchers(assignment, workload, reactor, messages);
    connections.forEach(versions -> serve(versions, messages));
    pauseDue = now + plan.micros() / 2;
    watchers.begin(now);
    reactor.runUntil(
        () -> {
          takeTurn();
          return watchers.finished() || Thread.currentThread().isInterrupted();
        });
    assertThat(watchers.finished()).isTrue();
    return new Seen(messages.violations(), watchers.links(), messages.sightings());
  }

  private void takeTurn() {
    now += TURN_MICROS;
    try {
      if (!script.isEmpty() && script.element().done()) {
        script.remove();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serve(List<Integer> versions, Messages messages) {
    int connection = dials++;
    script.add(this::accept);
    if (versions.contains(LAG)) {
      dials++;
      script.add(this::accept);
    }
    script.add(() -> write(connection, "HTTP/1.1 101 Switching Protocols\r\n\r\n".getBytes(UTF_8)));
    for (int version : versions) {
      switch (version) {
        case FREEZE -> {
          return;
        }
        case LAG -> {}
        case DAWDLE -> script.add(() -> dawdle(connection));
        case AWAIT_ONE -> script.add(() -> !messages.sightings().isEmpty());
        default -> sendState(connection, version);
      }
    }
    // Closing outright could reset the connection before the watcher has read everything.
    script.add(() -> accepted.get(connection).shutdownOutput().isOpen());
  }

  private boolean accept() throws IOException {
    SocketChannel socket = gateway.accept();
    return socket != null
        && accepted.add(socket.setOption(StandardSocketOptions.TCP_NODELAY, true));
  }

  private void sendState(int connection, int version) {
    byte[] state =
        """
        {"type":"lot","sale":"load-t-hot","lot":"1","title":"A clock","version":%d,"status":"%s",\
        "price":null,"ask":10000,"bids":0,"reserve_met":true,"ends_at":"2030-01-01T00:00:00.000Z"}\
        """
            .formatted(version, version == CLOSED_AT ? "passed" : "open")
            .getBytes(UTF_8);
    script.add(() -> write(connection, (byte) 0x81, (byte) 126, (byte) 0, (byte) state.length));
    for (byte each : state) {
      script.add(() -> write(connection, each));
    }
  }

  private boolean dawdle(int connection) throws IOException {
    if (now % PONG_MICROS == 0) {
      byte[] pong = "{\"type\":\"pong\"}".getBytes(UTF_8);
      write(connection, (byte) 0x81, (byte) pong.length);
      write(connection, pong);
    }
    return now >= pauseDue;
  }

  private boolean write(int connection, byte... bytes) throws IOException {
    return accepted.get(connection).write(ByteBuffer.wrap(bytes)) == bytes.length;
  }
}
