package gavel.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.directory.RevocationRecords;
import gavel.gateway.json.Problem;
import gavel.ports.Deadlines;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Revocation;
import gavel.routing.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RevocationFeedTest {
  private final ScriptedDirectory directory = new ScriptedDirectory();
  private boolean isConnected = true;

  @Test
  void noTokenIsTakenUntilACopyHasAnsweredAndThatNeedsNoOwner() {
    directory.revoke("alice", 5);
    directory.reachable = false;
    directory.hasOwner = false;
    Revocations list = started();
    assertThat(code(list, "bob")).isEqualTo("keys_unavailable");

    directory.reachable = true;
    directory.pass(2_000);
    assertThat(code(list, "alice")).isEqualTo("token_revoked");
    assertThat(code(list, "bob")).isEmpty();

    directory.reachable = false;
    directory.pass(60_000);
    assertThat(code(list, "alice")).isEqualTo("token_revoked");
    assertThat(code(list, "bob")).isEmpty();
  }

  @Test
  void noTokenIsCalledExpiredBeforeAnyLedgerHasBeenHeard() {
    var tokens = new Tokens(List.of("a secret of more than thirty-two bytes"));
    String token = tokens.issue("h", "bob", Role.BIDDER, Duration.ofHours(-1));
    directory.reachable = false;
    var _ = tokens.revocations().follow(directory::ask, () -> true, directory);
    directory.pass(5_000);
    assertThatThrownBy(() -> tokens.verify(token)).hasMessageContaining("yet to be read");
    directory.reachable = true;
    directory.pass(2_000);
    assertThatThrownBy(() -> tokens.verify(token)).hasMessageContaining("expired");
  }

  @Test
  void aRefusalIsNoList() {
    var list = new Revocations();
    var refusal = Answer.newBuilder().setStatus(Answer.Status.REFUSED).build();
    Directory refusing = (_, done) -> done.accept(new Outcome.Done<>(refusal));
    var _ = list.follow(refusing, () -> true, directory);
    directory.pass(5_000);
    assertThat(code(list, "bob")).isEqualTo("keys_unavailable");
  }

  @Test
  void aLongListIsReadOnceAndPollsLeaveTheOwnerAlone() {
    for (int i = 0; i < 2_500; i++) {
      directory.revoke("b" + i, 5);
    }
    Revocations list = started();
    assertThat(code(list, "b2499")).isEqualTo("token_revoked");

    directory.asks.clear();
    directory.revoke("alice", 5);
    directory.pass(500);
    assertThat(code(list, "alice")).isEqualTo("token_revoked");
    directory.pass(60_000);
    assertThat(directory.factsSent).isEqualTo(2_501);
    assertThat(directory.asks).noneMatch(ask -> ask.getListRevocations().getConfirmed());
  }

  @Test
  void manyWhoCatchUpAtOnceShareTheirQuestions() {
    Revocations list = started();
    directory.asks.clear();
    var done = new AtomicInteger();
    for (int i = 0; i < 1_000; i++) {
      list.catchUp(directory, done::incrementAndGet);
    }
    directory.pass(10);
    assertThat(done).hasValue(1_000);
    assertThat(directory.asks)
        .filteredOn(ask -> ask.getListRevocations().getConfirmed())
        .hasSize(2);
  }

  @Test
  void aRunningGatewayGivesBackOnlyWhatARecoveryLost() {
    directory.revoke("alice", 5);
    directory.revoke("bob", 6);
    directory.revoke("bob", 7);
    directory.revoke("cleo", 8);
    Revocations running = started();
    directory.recoverOnlyTheFirst(2);
    directory.pass(5_000);

    assertThat(directory.asks.stream().filter(Ask::hasRevoke).map(Ask::getRevoke))
        .extracting(Revocation::getAt)
        .containsExactlyInAnyOrder(7L, 8L);
    assertThat(code(running, "cleo")).isEqualTo("token_revoked");
    assertThat(code(started(), "cleo")).isEqualTo("token_revoked");
  }

  @Test
  void aRestoreLetsNoRevokedBidderBackInWhoseTokensHaveNoDate() {
    directory.revoke("alice", 5);
    directory.revokeEveryone(RevocationRecords.ALL_HOUSES, 7);
    Revocations list = started();
    assertThat(list.cover(undated("alice"))).isTrue();
    assertThat(code(list, "cleo")).isEqualTo("token_revoked");
  }

  @Test
  void revokingEveryoneLetsSuchABidderBackInOnlyIfItForgetsBidders() {
    directory.revoke("alice", 5);
    Revocations running = started();
    directory.revokeEveryoneKeepingBiddersAfter(0, 7);
    directory.pass(500);
    assertThat(running.cover(undated("alice"))).isTrue();
    assertThat(started().cover(undated("alice"))).isTrue();
    assertThat(running.cover(undated("bob"))).isFalse();

    directory.revoke("bob", 9);
    directory.revokeEveryoneKeepingBiddersAfter(8, 10);
    directory.pass(500);
    assertThat(running.cover(undated("alice"))).isFalse();
    assertThat(running.cover(undated("bob"))).isTrue();
  }

  @Test
  void copiesThatAreOutOfTouchKeepTheListReadButNotCurrent() {
    Revocations list = started();
    directory.outOfTouch = true;
    for (int look = 0; look < 100; look++) {
      directory.pass(100);
      assertThat(list.isStale()).as("while the directory's owner answers").isFalse();
    }
    directory.hasOwner = false;
    directory.pass(2_000);
    assertThat(list.isStale()).isTrue();
    directory.pass(10_000);
    assertThat(list.isUnread()).isFalse();
  }

  private static Caller undated(String bidder) {
    return new Caller("h", bidder, Role.BIDDER, null, 0, Lineage.UNDATED_BIDDER);
  }

  @Test
  void aRevocationOfEveryoneIsAllThatIsKeptOrGivenBackOfEarlierOnes() {
    directory.revoke("alice", 5);
    directory.revoke("bob", 6);
    Revocations running = started();
    directory.revokeEveryone("h", 7);
    directory.revoke("late", 6);
    directory.pass(500);
    assertThat(running.people()).containsExactly(Person.everyoneIn("h"));

    directory.recoverOnlyTheFirst(1);
    directory.pass(5_000);
    assertThat(directory.asks.stream().filter(Ask::hasRevoke).map(Ask::getRevoke))
        .singleElement()
        .matches(Revocation::getEveryone);
    assertThat(code(started(), "cleo")).isEqualTo("token_revoked");
  }

  @Test
  void afterAFreezeTheListIsInDoubtUntilItIsReadAgain() {
    Revocations list = started();
    for (int asked = directory.asks.size(); directory.asks.size() == asked; ) {
      directory.pass(1);
    }
    directory.revoke("alice", 5);
    directory.freeze(6_000);
    assertThat(list.isInDoubt()).isTrue();
    directory.pass(10);
    assertThat(list.isInDoubt()).as("after an answer from before the freeze").isTrue();

    directory.pass(300);
    assertThat(list.isInDoubt()).isFalse();
    assertThat(code(list, "alice")).isEqualTo("token_revoked");
  }

  @Test
  void withNoLedgerTheDoubtEndsWhileAWaitingBidStillHasItsDate() {
    Revocations list = started();
    directory.reachable = false;
    directory.pass(60_000);
    assertThat(list.isInDoubt()).isFalse();

    directory.freeze(6_000);
    assertThat(list.isInDoubt()).isTrue();
    directory.pass(Deadlines.CALL - 200);
    assertThat(list.isInDoubt()).isFalse();
  }

  @Test
  void aCopyThatWasCutOffTooLeavesTheListStaleUntilTheOwnerGivesIt() {
    Revocations list = started();
    isConnected = false;
    directory.hasOwner = false;
    directory.pass(2_000);
    assertThat(list.isStale()).isTrue();
    directory.pass(2_000);
    assertThat(list.isUnread()).isTrue();

    isConnected = true;
    directory.pass(1_000);
    assertThat(list.isUnread()).isFalse();
    assertThat(list.isStale()).isTrue();

    directory.hasOwner = true;
    directory.pass(300);
    assertThat(list.isStale()).isFalse();
  }

  private Revocations started() {
    var list = new Revocations();
    var _ = list.follow(directory::ask, () -> isConnected, directory);
    directory.pass(2_000);
    return list;
  }

  private static String code(Revocations list, String bidder) {
    try {
      list.check(new Caller("h", bidder, Role.BIDDER, null, 0, Lineage.UNDATED));
      return "";
    } catch (Problem problem) {
      return problem.code();
    }
  }
}
