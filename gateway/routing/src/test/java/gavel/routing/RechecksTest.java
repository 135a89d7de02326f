package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Revocation;
import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls that a lane takes 6 s into a cut, when its list of revoked tokens is old. */
class RechecksTest extends RouterFixture {
  private final List<String> added = new ArrayList<>();
  private boolean listRead;
  private boolean copyRead;

  @BeforeEach
  void cutOff() {
    a.uptime = 0L;
    router.command("sale", ByteString.EMPTY, _ -> {});
    a.answer(theRequestAt(a), "");
    cluster.pass(1000);
    List.of(a, b, c).forEach(node -> node.silent = true);
    cluster.pass(6000);
  }

  @Test
  void bidsAwaitTheListAndTheGoodOnesKeepTheirDatesAndOrder() {
    bid("revoked");
    bid("good");
    heal();
    cluster.pass(600);
    assertThat(a.requests()).isEmpty();
    var watermark =
        a.inbox.stream().filter(Message::hasWatermark).toList().getLast().getWatermark();
    assertThat(watermark.getShards(0).getOldest()).isEqualTo(7000);

    listRead = true;
    router.bid("sale", "good", ByteString.copyFromUtf8("later"), this::hear);
    assertThat(a.requests())
        .map(request -> request.getCommand().toStringUtf8() + " " + request.getReadAt())
        .containsExactly("good 7000", "later 7600");
    assertThat(heard).containsExactly("REVOKED");
  }

  @Test
  void commandsAndReadsWaitToo() {
    heal();
    router.provisionally(
        permit("revoked"),
        () -> {
          router.command("sale", ByteString.EMPTY, this::hear);
          router.create("new", "house", ByteString.EMPTY, this::hear);
          router.query("sale", ByteString.EMPTY, this::hear);
        });
    cluster.pass(100);
    listRead = true;
    cluster.pass(100);
    assertThat(a.requests()).isEmpty();
    assertThat(heard).containsExactly("REVOKED", "REVOKED", "REVOKED");
  }

  @Test
  void withNoLedgerABidIsRefusedInTimeAndNeverSent() {
    bid("good");
    cluster.pass(Deadlines.CALL);
    assertThat(heard).containsExactly("NO_QUORUM");
    heal();
    listRead = true;
    cluster.pass(1000);
    assertThat(a.requests()).isEmpty();
  }

  @Test
  void ledgersThatGiveNoListGetNoBid() {
    heal();
    cluster.pass(Rechecks.TIMEOUT_MILLIS + 100);
    bid("revoked");
    cluster.pass(Deadlines.CALL + 100);
    assertThat(a.requests()).isEmpty();
    assertThat(heard).containsExactly("NO_QUORUM");
  }

  @Test
  void withNoDirectoryTheOwnersCopyOfTheListWillDo() {
    bid("good");
    heal();
    copyRead = true;
    cluster.pass(Rechecks.TIMEOUT_MILLIS + 100);
    giveList(a);
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
    bid("good");
    assertThat(a.requests()).hasSize(1);
  }

  @Test
  void otherNodesCopiesLetNoBidThroughThatTheOwnersWouldStop() {
    heal();
    copyRead = true;
    cluster.pass(Rechecks.TIMEOUT_MILLIS + 100);
    bid("eve");
    bid("good");
    cluster.pass(500);
    assertThat(a.requests()).isEmpty();

    giveList(a, "eve");
    assertThat(theRequestAt(a).getCommand().toStringUtf8()).isEqualTo("good");
    assertThat(heard).containsExactly("REVOKED");
  }

  @Test
  void aCallThatFindsNoOwnerHoldsUpNoOther() {
    heal();
    copyRead = true;
    cluster.pass(Rechecks.TIMEOUT_MILLIS + 100);
    List.of(a, b, c).forEach(node -> node.locates = null);
    router.provisionally(permit("good"), () -> router.query("far", ByteString.EMPTY, this::hear));
    bid("good");
    cluster.pass(100);
    giveList(a);
    assertThat(theRequestAt(a).getCommand().toStringUtf8()).isEqualTo("good");
  }

  private static void giveList(FakeCluster.Ledger node, String... revoked) {
    Control asked = node.inbox.stream().filter(Message::hasControl).toList().getLast().getControl();
    var list = Facts.newBuilder();
    for (String bidder : revoked) {
      list.addFactsBuilder().getRevocationBuilder().setName(bidder);
    }
    var answer = Answer.newBuilder().setFacts(list);
    node.say(Message.newBuilder().setControl(asked.toBuilder().clearAsk().setAnswer(answer)));
  }

  private void heal() {
    List.of(a, b, c).forEach(node -> node.silent = false);
    a.heartbeat();
  }

  private void bid(String bidder) {
    router.provisionally(
        permit(bidder),
        () -> router.bid("sale", bidder, ByteString.copyFromUtf8(bidder), this::hear));
  }

  private Permit permit(String bidder) {
    return new Permit() {
      @Override
      public boolean isStale() {
        return !listRead;
      }

      @Override
      public boolean isUnread() {
        return !listRead && !copyRead;
      }

      @Override
      public boolean isRevoked() {
        return (listRead && bidder.equals("revoked")) || added.contains(bidder);
      }

      @Override
      public long revision() {
        return 0;
      }

      @Override
      public void add(Revocation revocation) {
        added.add(revocation.getName());
      }
    };
  }
}
