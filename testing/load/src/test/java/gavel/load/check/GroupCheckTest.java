package gavel.load.check;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.check.FinalState.Event;
import gavel.load.plan.Lot;
import gavel.load.trace.Violation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two linked lots of three pieces are due at 1,000 ms, and the first takes a bid at 900. */
class GroupCheckTest {
  private final Findings findings = new Findings();
  private final Replay first =
      replay(
          new Event(Event.ACCEPTED, 900, "a", "k", 100, false, "", 2, 100, 1_400),
          new Event(Event.CLOSED, 1_400, "a", "", 300, false, "", 3, 100, 1_400));

  @Test
  void passesLotsThatExtendTogether() {
    assertThat(check(event(Event.EXTENDED, 900, 2, 1_400), event(Event.CLOSED, 1_400, 3, 1_400)))
        .isEmpty();
    assertThat(first.hammer()).isEqualTo(300);
  }

  @Test
  void catchesOneThatIsLeftBehind() {
    assertThat(check(event(Event.CLOSED, 1_000, 2, 1_000))).anyMatch(it -> it.contains("behind"));
  }

  @Test
  void catchesOneThatGoesFurther() {
    assertThat(check(event(Event.EXTENDED, 900, 2, 1_500), event(Event.CLOSED, 1_500, 3, 1_500)))
        .anyMatch(it -> it.contains("no cause"));
  }

  private List<String> check(Event... second) {
    GroupCheck.run(List.of(first, replay(second)), findings);
    return findings.examples().stream().map(Violation::detail).toList();
  }

  private Replay replay(Event... events) {
    var lot = new Lot(0, new Lot.Sale("s", 500, true), "1", 100, 0, 1_000_000, false);
    return new Replay(lot, 0, 1, List.of(events), findings);
  }

  private static Event event(String type, long at, long version, long endsAt) {
    return new Event(type, at, "", "", 0, false, "", version, 0, endsAt);
  }
}
