package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.ports.Store;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the planner asks of the records for each new sale. */
class CellOfHouseTest {
  private final MemoryStore rows = new MemoryStore();
  private int reads;

  private final DirectoryRecords records =
      new DirectoryRecords(
          new Store() {
            @Override
            public byte @Nullable [] get(byte[] key) {
              reads++;
              return rows.get(key);
            }

            @Override
            public void put(byte[] key, byte[] value) {
              rows.put(key, value);
            }

            @Override
            public void delete(byte[] key) {
              rows.delete(key);
            }

            @Override
            public void scan(byte[] from, byte[] to, Visitor visitor) {
              rows.scan(
                  from,
                  to,
                  (key, value) -> {
                    reads++;
                    return visitor.visit(key, value);
                  });
            }
          });

  private void enterEpoch(long epoch) {
    records.enterEpoch(epoch);
    for (int shard = 1; shard <= 3; shard++) {
      var record = ShardRecord.newBuilder().setShard(shard).setCell("cell" + shard);
      records.write(Fact.newBuilder().setShard(record));
    }
  }

  private void place(String sale, String house, int shard) {
    var placed = SalePlacement.newBuilder().setSale(sale).setHouse(house).setShard(shard);
    records.write(Fact.newBuilder().setSale(placed));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2_000})
  void laterSalesReadNothingEvenPastTheRowsThatARestoreHid(int sales) {
    int read = 0;
    for (int epoch = 1; epoch <= 2; epoch++) {
      enterEpoch(epoch);
      place("first", "h", epoch);
      assertThat(records.cellOfHouse("h")).isEqualTo("cell" + epoch);
      for (int sale = 0; sale < sales; sale++) {
        place("s" + sale, "h", 3);
        reads = 0;
        assertThat(records.cellOfHouse("h")).isEqualTo("cell" + epoch);
        read += reads;
      }
    }
    assertThat(read).isZero();
  }

  @Test
  void itIsWhatACopyThatRemembersNothingWouldSay() {
    var random = new Random(1);
    for (int step = 0; step < 5_000; step++) {
      if (step % 100 == 0) {
        enterEpoch(1 + step / 100);
      }
      String id = "s" + random.nextInt(8);
      Fact known = records.saleFact(id);
      if (known == null || random.nextBoolean()) {
        place(id, "h" + random.nextInt(3), 1 + random.nextInt(3));
      } else {
        var sale = known.getSale().toBuilder().setPosition(SaleLists.position(known));
        sale.setFinished(random.nextBoolean()).clearClaimants().addClaimants("h" + step % 3);
        records.write(Fact.newBuilder().setSale(sale));
      }
      String house = "h" + random.nextInt(3);
      assertThat(records.cellOfHouse(house))
          .isEqualTo(new DirectoryRecords(rows).cellOfHouse(house));
    }
  }
}
