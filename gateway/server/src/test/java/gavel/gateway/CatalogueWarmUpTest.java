package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatalogueWarmUpTest {
  @Test
  void theMadeUpCatalogueIsReadAndCutIntoSteps() {
    assertThat(CatalogueWarmUp.run()).isEqualTo(7);
  }
}
