package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Dials that a ledger's kernel takes while the ledger itself does not run. */
class TakenDialTest {
  private final Site site = new Site(0, 3).founded().bid();
  private final SimProcess paused = Objects.requireNonNull(site.a.running()).process();

  @Test
  void aLaneKeepsItsDialsToAStalledLedgerInsteadOfMakingMore() {
    paused.pause();
    site.world.run(Deadlines.HANDSHAKE - 1000);

    long fromGateways = paused.backlog.stream().filter(SimLink::isGateways).count();
    // For each lane: one beside the silent link, one in its place, and one beside that.
    assertThat(fromGateways).isBetween(1L, 3L * site.cluster.gateways.size());
    paused.resume();
    site.bid().assertNothingIsLost();
  }

  @Test
  void dialsThatARebootHasOrphanedKeepNoLaneFromTheLedger() {
    paused.pause();
    site.world.run(4000);
    site.a.stop(false);
    site.a.start();
    site.world.run(Deadlines.HANDSHAKE);

    for (Gateway gateway : site.cluster.gateways) {
      List<String> peers = gateway.process.links.stream().map(SimLink::peer).toList();
      assertThat(peers).contains(site.a.name);
    }
    site.bid().assertNothingIsLost();
  }
}
