package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatheringsTest {
  @Test
  void staffsExportsDoNotUseUpTheBiddersQuarter() {
    var gatherings = new Gatherings(100);
    assertThat(gatherings.take(60, true)).isTrue();
    assertThat(gatherings.take(25, false)).isTrue();
    assertThat(gatherings.take(1, false)).isFalse();
    assertThat(gatherings.take(16, true)).isFalse();
    gatherings.giveBack(25, false);
    assertThat(gatherings.take(25, false)).isTrue();
  }
}
