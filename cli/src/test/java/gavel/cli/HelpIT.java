package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HelpIT {
  @Test
  void showsDefaultsButNotEmptyLists() throws Exception {
    assertThat(Run.gavel("import", "--help").succeeded())
        .contains("--map=COLUMN:FIELD", "Default: .gavel")
        .doesNotContain("Default: []");
  }
}
