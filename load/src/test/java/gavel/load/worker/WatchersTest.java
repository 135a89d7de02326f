package gavel.load.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One watcher against a scripted gateway, which sends each message a byte at a time. */
@Timeout(60)
class WatchersTest {
  private static final int CLOSED_AT = 9;

  private record Seen(List<Violation> violations, Trace.Links links, List<Trace.Sighting> states) {}

  @Test
  void acceptsSkippedAndRepeatedVersions() throws Exception {
    Seen seen = watch(List.of(List.of(1, 4, 4), List.of(4, CLOSED_AT)));
    assertThat(seen.violations()).isEmpty();
    assertThat(seen.states())
        .extracting(each -> each.state().version())
        .containsExactly(1L, 4L, 9L);
    assertThat(seen.links().lost()).isEqualTo(1);
    assertThat(seen.links().unrecovered()).isZero();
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

  private static Seen watch(List<List<Integer>> connections) throws Exception {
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
      Plan plan = new Plan(Scenario.HOT_LOT, 1, "t", 1, 2, 2, 3, 0, 0, 1, 0, 0, false);
      Assignment assignment =
          new Assignment(
              plan,
              new Target(List.of(uri), "", uri, ""),
              new Trace.Share(false, 0, 1),
              Duration.ZERO,
              Duration.ZERO,
              Duration.ZERO,
              "");
      Reactor reactor = new Reactor(new RunClock(Duration.ZERO), 100, assignment.target());
      Workload workload = new Workload(plan);
      Messages messages = new Messages(workload, reactor);
      Watchers watchers = new Watchers(assignment, workload, reactor, messages);
      watchers.begin(reactor.now());
      reactor.runUntil(() -> watchers.finished() || Thread.currentThread().isInterrupted());
      serving.get();
      return new Seen(messages.violations(), watchers.links(), messages.sightings());
    }
  }

  private static void serve(ServerSocket gateway, List<Integer> versions) throws IOException {
    Socket socket = gateway.accept();
    socket.setTcpNoDelay(true);
    OutputStream out = socket.getOutputStream();
    out.write("HTTP/1.1 101 Switching Protocols\r\n\r\n".getBytes(UTF_8));
    for (int version : versions) {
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
}
