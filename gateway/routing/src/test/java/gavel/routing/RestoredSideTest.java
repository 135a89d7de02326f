package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.directory.Ask;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestoredSideTest extends RouterFixture {
  private static final long EPOCH = 7;

  RestoredSideTest() {
    Stream.of(a, b, c).forEach(node -> node.locates = null);
  }

  @Test
  void nodesFromBeforeARestoreAreNotAsked() {
    restoreOn(b);
    for (int i = 0; i < 6; i++) {
      router.create("sale" + i, "north", ByteString.EMPTY, this::hear);
      router.ask(Ask.getDefaultInstance(), _ -> {});
    }
    assertThat(Stream.of(a, b, c).map(this::questions)).containsExactly(0L, 12L, 0L);
  }

  @Test
  void anAnswerThatWasOnItsWayIsNotBelieved() {
    b.silent = true;
    c.silent = true;
    cluster.pass(700);
    router.query("sale", ByteString.EMPTY, this::hear);
    assertThat(questions(a)).isOne();
    b.silent = false;
    restoreOn(b);
    Message asked = a.inbox.stream().filter(Message::hasLocate).findFirst().orElseThrow();
    a.locate(asked.getLocate().getId(), Located.Status.NO_SUCH_SALE);
    assertThat(heard).isEmpty();
    cluster.pass(500);
    assertThat(questions(b)).isOne();
  }

  @Test
  void aVouchThatOutranksARehearsalIsFollowed() {
    restoreOn(b);
    b.silent = true;
    a.own(((EPOCH + 1) << Shards.EPOCH_SHIFT) + 1);
    cluster.pass(700);
    router.query("sale", ByteString.EMPTY, this::hear);
    assertThat(questions(a) + questions(c)).isOne();
  }

  private void restoreOn(FakeCluster.Ledger node) {
    node.restoredIn = EPOCH;
    node.own((EPOCH << Shards.EPOCH_SHIFT) + 1);
    a.beat();
  }

  private long questions(FakeCluster.Ledger node) {
    cluster.pass(0);
    return node.inbox.stream().filter(each -> each.hasLocate() || each.hasControl()).count();
  }
}
