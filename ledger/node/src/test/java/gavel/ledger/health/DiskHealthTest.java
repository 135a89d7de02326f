package gavel.ledger.health;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.clocks.Ticker;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskHealthTest {
  private static final List<String> PEERS = List.of("b", "c");
  private static final List<String> VOTERS = List.of("a", "b", "c");

  private final DiskHealth health = new DiskHealth();

  @Test
  void aDatabaseThatAloneStaysBehindYields() {
    stayBehind(1500, "");
    assertThat(health.isAloneBehind(3, () -> PEERS)).isFalse();
    stayBehind(500, "");
    assertThat(health.isAloneBehind(3, () -> PEERS)).isTrue();
  }

  @Test
  void itStaysIfTheQuorumWithoutItHasLatelyBeenBehindToo() {
    stayBehind(3000, "b");
    stayBehind(1000, "");
    assertThat(health.isAloneBehind(3, () -> PEERS)).isFalse();
  }

  @Test
  void aSyncIsNoStallBesideAPeerThatWasAsSlowDuringIt() {
    stayInSync(900, 1100);
    stayInSync(200, 0);
    assertThat(health.mayBeAloneStalled(VOTERS)).isFalse();
    stayInSync(1200, 0);
    assertThat(health.mayBeAloneStalled(VOTERS)).isTrue();
  }

  @Test
  void aPeersPastStallExcusesNoSyncOfFiveSeconds() {
    stayInSync(900, 60_000);
    stayInSync(4000, 0);
    assertThat(health.mayBeAloneStalled(VOTERS)).isFalse();
    stayInSync(100, 0);
    assertThat(health.mayBeAloneStalled(VOTERS)).isTrue();
  }

  /** Only b is heard. */
  private void stayInSync(int millis, int peersSyncMillis) {
    for (int tick = 0; tick < millis / Ticker.TICK_MILLIS; tick++) {
      health.heard("b", PeerHeartbeat.newBuilder().setSyncMillis(peersSyncMillis).build());
      health.tick(true, 0, () -> SyncRace.NO_RIVAL);
    }
  }

  private void stayBehind(int millis, String alsoBehind) {
    for (int tick = 0; tick < millis / Ticker.TICK_MILLIS; tick++) {
      for (String peer : PEERS) {
        PeerHeartbeat.Builder heartbeat = PeerHeartbeat.newBuilder().setSyncMillis(1);
        health.heard(peer, heartbeat.setDatabaseBehind(peer.equals(alsoBehind)).build());
      }
      health.tick(false, 0, () -> SyncRace.NO_RIVAL);
      health.tickDatabase(true);
    }
  }
}
