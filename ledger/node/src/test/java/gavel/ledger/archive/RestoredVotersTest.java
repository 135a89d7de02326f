package gavel.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.NodeRecord;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node's name is its cell, its zone and a number. */
class RestoredVotersTest {
  private static RestoredVoters onto(String... names) {
    return new RestoredVoters(Stream.of(names).map(RestoredVotersTest::node).toList(), 2);
  }

  private static NodeRecord node(String name) {
    return NodeRecord.newBuilder()
        .setName(name)
        .setCell(name.substring(0, 1))
        .setZone(name.substring(1, 2))
        .build();
  }

  @Test
  void aShardStaysInItsCellAndIsSpreadOverZonesAndThenEvenly() {
    RestoredVoters voters = onto("ea1", "wa1", "ea2", "wb1", "eb1", "eb2");
    assertThat(voters.next("e")).containsExactly("ea1", "eb1");
    assertThat(voters.next("e")).containsExactly("ea2", "eb2");
    assertThat(voters.next("e")).containsExactly("ea1", "eb1");
    assertThat(voters.next("w")).containsExactly("wa1", "wb1");
  }

  @Test
  void theShardsOfACellThatIsGoneOrTooSmallAreSharedAmongTheOthers() {
    RestoredVoters voters = onto("na1", "ea1", "wa1", "eb1", "wb1");
    assertThat(voters.next("n")).containsExactly("ea1", "eb1");
    assertThat(voters.next("s")).containsExactly("wa1", "wb1");
  }

  @Test
  void aShardSpansCellsOnlyIfNoneCanHoldIt() {
    assertThat(onto("ea1", "wa1").next("e")).containsExactly("ea1", "wa1");
  }
}
