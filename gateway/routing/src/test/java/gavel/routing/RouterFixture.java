package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** A router that knows only node a, which owns the one shard under token 1. */
abstract class RouterFixture {
  final FakeCluster cluster = new FakeCluster();
  final FakeCluster.Ledger a = cluster.node("a");
  final FakeCluster.Ledger b = cluster.node("b");
  final FakeCluster.Ledger c = cluster.node("c");
  final Router router = new Router(cluster, cluster, List.of("a"));

  /** Outcomes and whatever else the router reports, in order. */
  final List<String> heard = new ArrayList<>();

  RouterFixture() {
    a.own(1);
    cluster.pass(0);
  }

  void hear(Outcome<ByteString> outcome) {
    heard.add(
        switch (outcome) {
          case Outcome.Done<ByteString>(ByteString bytes) -> bytes.toStringUtf8();
          case Outcome.Failed<ByteString>(Failure why) -> why.name();
        });
  }

  static Request theRequestAt(FakeCluster.Ledger ledger) {
    List<Request> requests = ledger.requests();
    assertThat(requests).hasSize(1);
    return requests.getFirst();
  }

  /** Puts off the input of a connection that has this share. */
  Intake.Deferral putOff(Share share) {
    record Bound(long openedAt, long acceptedAt, long quietFor, Share share, String onlyHouse)
        implements Intake.Connection {}
    router.intake().swapConnection(new Bound(0, 0, 0, share, share.house()));
    Intake.Deferral input = router.intake().defer(null);
    router.intake().swapConnection(null);
    return input;
  }
}
