package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.BroadcasterPool;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SeatingTest {
  private static final int BROADCASTERS = 33;
  private static final int PAGES = 300_000;

  @Test
  void aCrowdsFirstSparesAreSpreadEvenly() {
    var pool = BroadcasterPool.newBuilder().setGateways(1).setMadeAt(1);
    for (int i = 0; i < BROADCASTERS; i++) {
      pool.addMembersBuilder().setUrl("https://b" + i).setCapacity(13_000).setMost(19_000);
    }
    var seating = new Seating(1, 1);
    seating.take(pool.build(), 0, 0);

    Map<String, Integer> named = new HashMap<>();
    for (int page = 0; page < PAGES; page++) {
      named.merge(seating.lineUp("hot", page / 6).get(1), 1, Integer::sum);
    }

    int even = PAGES / BROADCASTERS;
    assertThat(named.values()).hasSize(BROADCASTERS).allMatch(pages -> pages < 1.1 * even);
  }
}
