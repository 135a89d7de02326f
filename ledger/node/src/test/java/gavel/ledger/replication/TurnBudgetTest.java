package gavel.ledger.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnBudgetTest {
  private final TurnBudget budget = new TurnBudget();

  @Test
  void itStartsSmallAndGrowsToItsLimitOnAQuickNode() {
    assertThat(budget.bytes()).isEqualTo(8 << 10);
    fullTurns(5, 10);
    assertThat(budget.bytes()).isEqualTo(256 << 10);
  }

  @Test
  void oneSlowTurnCutsItToWhatFitsButNeverToNothing() {
    fullTurns(5, 10);
    fullTurns(1, 1000);
    assertThat(budget.bytes()).isEqualTo(30_000);
    fullTurns(1, 1_000_000);
    assertThat(budget.bytes()).isEqualTo(8 << 10);
  }

  @Test
  void aSmallTurnSaysNothing() {
    fullTurns(5, 10);
    budget.measured(100, 500_000_000);
    assertThat(budget.bytes()).isEqualTo(256 << 10);
  }

  private void fullTurns(int turns, long nanosAByte) {
    for (int i = 0; i < turns; i++) {
      budget.measured(budget.bytes(), budget.bytes() * nanosAByte);
    }
  }
}
