package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatalogueRehearsalTest {
  @Test
  void theMadeUpCatalogueIsReadAndCutIntoSteps() {
    assertThat(CatalogueRehearsal.run()).isEqualTo(7);
  }
}
