package gavel.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.plan.Arrivals;
import gavel.load.plan.Clients;
import gavel.load.plan.Plan;
import gavel.load.plan.PlannedBid;
import gavel.load.plan.Scenario;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.trace.Request;
import gavel.load.trace.Trace.Placed;
import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import gavel.load.wire.RunClock;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RetriesTest {
  private static final URI UNUSED = URI.create("http://localhost");

  static final Workload WORKLOAD =
      new Workload(
          new Plan(
              Scenario.HOT_LOT,
              Clients.SILENT,
              1,
              "t",
              1,
              2,
              2,
              3,
              0,
              0,
              1,
              0,
              0,
              false,
              false,
              false,
              Arrivals.NONE));
  private final Reactor reactor =
      new Reactor(new RunClock(Duration.ZERO), 100, new Target(List.of(UNUSED), "", UNUSED, ""));
  private final List<Sending> sent = new ArrayList<>();
  private final Network network =
      new Network(reactor, List.of(), new Messages(WORKLOAD, reactor), new SplittableRandom(1));

  RetriesTest() throws IOException {}

  @Test
  void retriesDoNotGrowWithTheBacklogAndNoneIsForgotten() throws IOException {
    Retries retries = new Retries(network, false, sent::add);
    List<Sending> backlog = IntStream.range(0, 500).mapToObj(id -> sending(id, 0)).toList();
    Sending oldest = backlog.getFirst();
    backlog.forEach(retries::failed);
    assertThat(nextSent()).containsExactly(oldest);

    Sending anotherBidders = sending(500, 1);
    retries.failed(anotherBidders);
    retries.failed(oldest);
    assertThat(nextSent()).containsExactlyInAnyOrder(oldest, anotherBidders);

    retries.ended(anotherBidders);
    assertThat(nextSent()).isEmpty();

    retries.ended(oldest);
    List<Sending> rest = backlog.subList(1, backlog.size());
    assertThat(nextSent()).containsExactlyInAnyOrderElementsOf(rest);

    rest.forEach(retries::failed);
    assertThat(nextSent()).containsExactly(rest.getFirst());
  }

  @Test
  void unboundedRetriesSendTheWholeBacklogEachTime() throws IOException {
    Retries retries = new Retries(network, true, sent::add);
    List<Sending> backlog = IntStream.range(0, 500).mapToObj(id -> sending(id, 0)).toList();
    for (int round = 0; round < 2; round++) {
      backlog.forEach(retries::failed);
      assertThat(nextSent()).containsExactlyInAnyOrderElementsOf(backlog);
    }
    backlog.forEach(retries::ended);
    assertThat(nextSent()).isEmpty();
  }

  /** What is sent before a timer that outlasts the first two back-offs. */
  private List<Sending> nextSent() throws IOException {
    boolean[] over = {false};
    sent.clear();
    reactor.at(reactor.now() + 250_000, () -> over[0] = true);
    reactor.runUntil(() -> over[0]);
    return List.copyOf(sent);
  }

  static Sending sending(int id, int bidder) {
    PlannedBid bid = new PlannedBid(id, bidder, 0, 1, false, 0, PlannedBid.Mishap.NONE, 0);
    Request request = new Request(Request.Purpose.FIRST, 0, List.of());
    return new Sending(new Placed(bid, List.of(request)), request, WORKLOAD.lots().getFirst(), 0);
  }
}
