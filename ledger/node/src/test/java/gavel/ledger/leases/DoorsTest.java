package gavel.ledger.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a flood at the doors can keep lots open. {@code leases/doors.txt} has the gaps. */
class DoorsTest {
  private final List<String> said = new ArrayList<>();
  private final ScriptedShard shard = new ScriptedShard(said::add);

  DoorsTest() {
    play("start a;run 1;open-lots;due vases");
  }

  @Test
  void aFloodWithNoFaultEarnsHalfAMinuteInEachTen() {
    play("a jams;run 590");
    assertThat(lastGapAt()).isBetween(30.0, 33.0);
    assertThat(said).noneMatch(line -> line.contains("since"));

    play("run 200");
    assertThat(lastGapAt()).isBetween(630.0, 633.0);
  }

  @Test
  void aFloodInBurstsEarnsNoMore() {
    play("a jams;run 2;a clears;run 2;".repeat(100));
    assertThat(lastGapAt()).isBetween(55.0, 65.0);
  }

  @Test
  void aFloodThatFollowsAFaultEndsToo() {
    play("owner-was-away 5;a jams;run 590");
    assertThat(lastGapAt()).isBetween(150.0, 153.0);
  }

  @Test
  void aFloodDoesNotUseUpTheTimeForALaterFault() {
    play("a jams;run 100;owner-was-away 5;run 60");
    assertThat(said.getLast()).contains("since 96.00");
    assertThat(lastGapAt()).isGreaterThan(155);
  }

  @Test
  void anExpiredLeaseIsAFault() {
    play("start b c;run 1;b freezes;run 5;c jams;run 5");
    assertThat(said.getLast()).contains("a gap for every sale, since");
  }

  @Test
  void theNextOwnerKeepsAnOutageOpen() {
    play("start b c;run 9;logged-outage 6;b freezes;c jams;run 20;hand-over;run 20");
    assertThat(said.getLast()).contains("since 4.00");
    assertThat(lastGapAt()).isGreaterThan(45);
  }

  @Test
  void soItDoesIfTheJamBeginsOnlyUnderIt() {
    play("start b c;run 3;a,b,c is ASIDE;run 6;a,b,c is WAY_IN;run 1");
    play("logged-outage 7;hand-over;c jams;run 5");
    assertThat(said.getLast()).contains("since 4.00");
    assertThat(lastGapAt()).isGreaterThan(13);
  }

  @Test
  void theNextOwnerHasOnlyTheRestOfTheFaultsTime() {
    play("start b c d;run 9;logged-outage 6;b freezes;c jams;run 100;hand-over;run 100");
    assertThat(lastGapAt()).isBetween(130.0, 137.0);
  }

  @Test
  void aJamWithNoLotDueUsesUpNothing() {
    play("due;a jams;run 60;due vases;run 60");
    assertThat(lastGapAt()).isBetween(90.0, 93.0);
  }

  @Test
  void oneSaleDoesNotUseUpAnothersTime() {
    play("a jams;run 60;due vases clocks;run 60");
    assertThat(said.getLast()).contains("a gap for clocks");
    assertThat(lastGapAt()).isBetween(90.0, 93.0);
    assertThat(said.stream().filter(line -> line.contains("vases"))).hasSizeBetween(30, 32);
  }

  private void play(String script) {
    List.of(script.split(";")).forEach(line -> shard.execute(List.of(line.split(" "))));
  }

  private double lastGapAt() {
    String last = said.stream().filter(line -> line.contains("log a gap")).toList().getLast();
    return Double.parseDouble(last.substring(0, last.indexOf(' ')));
  }
}
