package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkRoutingTest extends RouterFixture {
  private static final ByteString QUARTER_MIB = ByteString.copyFrom(new byte[256 << 10]);

  BulkRoutingTest() {
    router.query("sale", ByteString.EMPTY, _ -> {});
    a.answer(theRequestAt(a), "");
  }

  @Test
  void aFloodOfLongCommandsIsRefusedByTheLaneAndShortOnesPass() {
    assertThat(saves(100)).hasSize(32);
    assertThat(heard).hasSize(68).containsOnly("OVERLOADED");
    router.command("sale", ByteString.copyFromUtf8("short"), this::hear);
    assertThat(theRequestAt(a).getCommand().toStringUtf8()).isEqualTo("short");
  }

  @Test
  void aRefusalNarrowsTheShareForAsLongAsTheFloodLasts() {
    a.reply(saves(1).getFirst(), Reply.newBuilder().setStatus(Reply.Status.OVERLOADED));
    for (int second = 0; second < 10; second++) {
      List<Request> sent = saves(20);
      assertThat(sent).hasSize(4);
      sent.forEach(request -> a.answer(request, "saved"));
      cluster.pass(1000);
    }
    cluster.pass(BulkWindow.NARROW_MILLIS);
    assertThat(saves(20)).hasSize(20);
  }

  @Test
  void aFewRefusalsAmongManySavesDoNotKeepItNarrow() {
    a.reply(saves(1).getFirst(), Reply.newBuilder().setStatus(Reply.Status.OVERLOADED));
    for (int second = 0; second < 3; second++) {
      saves(5).forEach(request -> a.answer(request, "saved"));
      cluster.pass(1000);
    }
    assertThat(saves(20)).hasSize(20);
  }

  @Test
  void anotherLedgerHasItsOwnShare() {
    saves(100).forEach(request -> a.answer(request, "saved"));
    b.own(2);
    saves(20);
    assertThat(b.requests()).hasSize(20);
  }

  private List<Request> saves(int count) {
    for (int i = 0; i < count; i++) {
      router.command("sale", QUARTER_MIB, this::hear);
    }
    cluster.pass(0);
    return a.requests();
  }
}
