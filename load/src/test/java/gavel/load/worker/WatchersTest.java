package gavel.load.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Cohort;
import gavel.load.plan.Plan;
import gavel.load.plan.Scenario;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.trace.Trace;
import gavel.load.trace.Violation;
import gavel.load.wire.Reactor;
import gavel.load.wire.RunClock;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One watcher against a scripted gateway, which sends each message a byte at a time. */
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

  /** In a script: the gateway hangs up, and only then does the run begin. */
  private static final int HANG_UP = -5;

  private static final int SLOW_WATCHER = 7;

  private final CountDownLatch hungUp = new CountDownLatch(1);
  private final CountDownLatch pauseDue = new CountDownLatch(1);
  private final CountDownLatch oneRead = new CountDownLatch(1);

  /** Kept from the garbage collector, which would close them at a time of its own. */
  private final Queue<Socket> accepted = new ConcurrentLinkedQueue<>();

  private record Seen(List<Violation> violations, Trace.Links links, List<Trace.Sighting> states) {}

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : accepted) {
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
        .extracting(each -> each.to() - each.from())
        .containsExactly(seen.links().longestRecovery());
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
    Seen seen =
        watch(SLOW_WATCHER, List.of(List.of(HANG_UP), List.of(DAWDLE, 2, AWAIT_ONE, CLOSED_AT)));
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
    try (ServerSocket gateway = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<Void> serving =
          new FutureTask<>(
              () -> {
                for (List<Integer> versions : connections) {
                  serve(gateway, versions);
                }
                return null;
              });
      Thread.ofVirtual().start(serving);
      URI uri = URI.create("http://localhost:" + gateway.getLocalPort());
      Plan plan =
          new Plan(Scenario.HOT_LOT, 1, "t", watcher + 1, 2, 2, 1, 0, 0, 1, 0, 0, false, false);
      Assignment assignment =
          new Assignment(
              plan,
              new Target(List.of(uri), "", uri, ""),
              new Trace.Share(false, watcher, watcher + 1),
              Duration.ZERO,
              Duration.ZERO,
              Duration.ZERO,
              "");
      Reactor reactor = new Reactor(new RunClock(Duration.ZERO), 100, assignment.target());
      Workload workload = new Workload(plan);
      Messages messages = new Messages(workload, reactor);
      Watchers watchers = new Watchers(assignment, workload, reactor, messages);
      if (connections.getFirst().contains(HANG_UP)) {
        reactor.runUntil(() -> watchers.connected() || Thread.currentThread().isInterrupted());
        hungUp.await();
      }
      // Begun from a timer, the watcher reads its socket once before any of its own can fire.
      reactor.at(
          0,
          () -> {
            long start = reactor.now() + 1;
            watchers.begin(start);
            reactor.at(start + plan.micros() / 2, pauseDue::countDown);
          });
      reactor.runUntil(
          () -> {
            if (!messages.sightings().isEmpty()) {
              oneRead.countDown();
            }
            return watchers.finished() || Thread.currentThread().isInterrupted();
          });
      serving.get();
      return new Seen(messages.violations(), watchers.links(), messages.sightings());
    }
  }

  private void serve(ServerSocket gateway, List<Integer> versions)
      throws IOException, InterruptedException {
    Socket socket = gateway.accept();
    accepted.add(socket);
    if (versions.getFirst() == LAG) {
      accepted.add(gateway.accept());
      versions = versions.subList(1, versions.size());
    }
    socket.setTcpNoDelay(true);
    OutputStream out = socket.getOutputStream();
    out.write("HTTP/1.1 101 Switching Protocols\r\n\r\n".getBytes(UTF_8));
    for (int version : versions) {
      if (version == FREEZE) {
        return;
      }
      if (version == HANG_UP) {
        socket.shutdownOutput();
        hungUp.countDown();
        return;
      }
      if (version == DAWDLE) {
        dawdle(out);
        continue;
      }
      if (version == AWAIT_ONE) {
        oneRead.await();
        continue;
      }
      byte[] state =
          """
          {"type":"lot","sale":"load-t-hot","lot":"1","title":"A clock","version":%d,"status":"%s",\
          "price":null,"ask":10000,"bids":0,"reserve_met":true,"ends_at":"2030-01-01T00:00:00.000Z"}\
          """
              .formatted(version, version == CLOSED_AT ? "passed" : "open")
              .getBytes(UTF_8);
      out.write(new byte[] {(byte) 0x81, 126, 0});
      out.write(state.length);
      for (byte each : state) {
        out.write(each);
      }
    }
    // Closing outright could reset the connection before the watcher has read everything.
    socket.shutdownOutput();
  }

  private void dawdle(OutputStream out) throws IOException, InterruptedException {
    byte[] pong = "{\"type\":\"pong\"}".getBytes(UTF_8);
    while (!pauseDue.await(100, TimeUnit.MILLISECONDS)) {
      out.write(new byte[] {(byte) 0x81, (byte) pong.length});
      out.write(pong);
    }
  }
}
