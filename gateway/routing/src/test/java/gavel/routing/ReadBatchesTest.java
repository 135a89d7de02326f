package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Query;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadBatchesTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeCluster.Ledger a = cluster.node("a");
  private final FakeCluster.Ledger b = cluster.node("b");

  @Test
  void aLoneReadGoesAtOnceAndACrowdsGoTogether() {
    Router router = connect(Cell.ofBroadcaster(""));
    read(router, 1 + ReadBatches.MOST + 2);
    assertThat(sizes(a)).containsExactly(1, ReadBatches.MOST);
    cluster.pass(ReadBatches.REST_MILLIS);
    assertThat(sizes(a)).containsExactly(2);
    cluster.pass(ReadBatches.REST_MILLIS);
    read(router, 1);
    assertThat(sizes(a)).containsExactly(1);
  }

  @Test
  void thoseThatWaitGoToTheNextOwnerAlone() {
    read(connect(Cell.ofBroadcaster("")), 4);
    assertThat(sizes(a)).containsExactly(1);
    b.own(2);
    cluster.pass(ReadBatches.REST_MILLIS);
    assertThat(sizes(a)).isEmpty();
    assertThat(sizes(b)).containsExactly(1, 3);
  }

  @Test
  void aGatewaysNeverWait() {
    read(connect(Cell.NONE), 3);
    assertThat(sizes(a)).containsExactly(1, 1, 1);
  }

  @Test
  void anOwnerOfTheLastReleaseGetsNoBatch() {
    a.releaseFormat = 5;
    read(connect(Cell.ofBroadcaster("")), 3);
    assertThat(sizes(a)).containsExactly(1, 1, 1);
  }

  @Test
  void theNextWatermarkCountsEachBatchAsItsOwnerDoes() {
    a.uptime = 0L;
    read(connect(Cell.ofBroadcaster("")), 4);
    cluster.pass(ReadBatches.REST_MILLIS);
    assertThat(sizes(a)).containsExactly(1, 3);
    a.heartbeat();
    cluster.pass(0);
    Message last = a.inbox.stream().filter(Message::hasWatermark).toList().getLast();
    assertThat(last.getWatermark().getRequestsSent()).as("with the first query").isEqualTo(3);
  }

  private Router connect(Cell cell) {
    var router = new Router(cluster, cluster, List.of("a", "b"), 1, cell);
    a.own(1);
    cluster.pass(0);
    router.query("sale", ByteString.EMPTY, _ -> {});
    a.answer(a.requests().getFirst(), "");
    return router;
  }

  private static void read(Router router, int count) {
    ByteString query = Query.newBuilder().setKind(Query.Kind.MY_BIDS).build().toByteString();
    IntStream.range(0, count).forEach(_ -> router.query("sale", query, _ -> {}));
  }

  private static List<Integer> sizes(FakeCluster.Ledger ledger) {
    return ledger.requests().stream()
        .map(Request::getQueries)
        .map(batch -> Math.max(1, batch.getIdsCount()))
        .toList();
  }
}
