package gavel.ledger.proposing;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupCommitTest {
  private final StillLoop loop = new StillLoop();
  private final List<String> woken = new ArrayList<>();
  private final Runnable a = waker("a");
  private final Runnable b = waker("b");
  private boolean busy;
  private final GroupCommit groups = new GroupCommit(loop, () -> busy);

  @Test
  void aNodeThatIsNotBusyNeverWaits() {
    for (int turn = 0; turn < 3; turn++) {
      assertThat(groups.admits(a)).isTrue();
      groups.turnEnded();
    }
  }

  @Test
  void aBusyNodesOwnersWaitOutThePeriodAndThenGoInOneTurn() {
    busy = true;
    assertThat(groups.admits(a)).isTrue();
    groups.turnEnded();
    loop.millis++;
    assertThat(groups.admits(a)).isFalse();
    assertThat(loop.lastDelayMillis).isOne();
    // The timer is late, and nobody goes ahead of those who have waited.
    loop.millis += 5;
    assertThat(groups.admits(b)).isFalse();
    groups.turnEnded();
    assertThat(groups.willWake(a)).isTrue();

    loop.lastScheduled.run();
    assertThat(woken).containsExactly("a", "b");
    assertThat(groups.willWake(a)).isFalse();
    assertThat(groups.admits(a) && groups.admits(b)).isTrue();
    groups.turnEnded();
    loop.millis += 2;
    assertThat(groups.admits(b)).isTrue();
  }

  @Test
  void aGroupGoesWithOnePeersAndItsSyncWaitsForTheOthers() {
    beginAGroupWithPeers();
    loop.millis++;
    assertThat(groups.admits(a)).isFalse();
    Runnable timer = loop.lastScheduled;
    loop.millis++;

    groups.peerProposed("x");
    assertThat(woken).containsExactly("a");
    assertThat(groups.holdsSync(b)).isTrue();
    groups.turnEnded();
    groups.peerProposed("y");
    assertThat(groups.holdsSync(b)).isFalse();

    timer.run();
    assertThat(groups.admits(a)).as("the overtaken timer opens no second group").isFalse();
  }

  @Test
  void aSilentPeerHoldsOneSyncAndOnlyBriefly() {
    beginAGroupWithPeers();
    loop.millis += 2;
    assertThat(groups.admits(a) && groups.holdsSync(b)).isTrue();
    groups.turnEnded();

    loop.millis++;
    loop.lastScheduled.run();
    assertThat(woken).containsExactly("b");
    assertThat(groups.holdsSync(b)).isFalse();

    loop.millis++;
    assertThat(groups.admits(a)).isTrue();
    assertThat(groups.holdsSync(b)).isFalse();
  }

  private void beginAGroupWithPeers() {
    busy = true;
    assertThat(groups.admits(a)).isTrue();
    groups.turnEnded();
    groups.peerProposed("x");
    groups.peerProposed("y");
  }

  private Runnable waker(String name) {
    return () -> woken.add(name);
  }
}
