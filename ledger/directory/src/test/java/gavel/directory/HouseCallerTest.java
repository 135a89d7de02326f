package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.HouseCaller;
import gavel.protocol.directory.Policy;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HouseCallerTest {
  @Test
  void aClusterRecordsOnlyItselfAsTheCallerOfItsHouses() {
    var store = new MemoryStore();
    HouseCaller own = HouseCaller.newBuilder().setClusterId("own").build();
    Policy policy = Policy.newBuilder().setClusterId("own").build();
    var changes =
        Stream.of(
            Change.newBuilder().setPolicy(policy),
            Change.newBuilder().setHouseCaller(own),
            Change.newBuilder().setHouseCaller(own.toBuilder().setClusterId("other")));

    new DirectoryMachine(store).apply(1, 0, changes.map(it -> it.build().toByteString()).toList());

    assertThat(new DirectoryRecords(store).policy())
        .isEqualTo(policy.toBuilder().setHouseCaller(own).build());
  }
}
