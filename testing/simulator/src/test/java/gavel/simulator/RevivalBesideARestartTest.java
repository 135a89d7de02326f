package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.routing.Outcome;
import org.junit.jupiter.api.Test;

class RevivalBesideARestartTest {
  @Test
  void aLedgerThatHasJustStartedDoesNotPassForFull() {
    var past = new LongPast(1, 8, false, 200);
    long delay = 0;
    for (String sale : past.sales) {
      past.world.run(5000);
      int shard = past.shardOf(sale);
      Machine follower =
          past.machines.stream()
              .filter(
                  machine ->
                      Cluster.replicasOn(machine).stream()
                          .noneMatch(it -> it.getShard() == shard && it.getOwner()))
              .findFirst()
              .orElseThrow();
      follower.stop(true);
      follower.start();
      past.world.run(delay);
      assertThat(past.bidLate(sale)).as("%d ms after", delay).isInstanceOf(Outcome.Done.class);
      delay += 15;
    }
  }
}
