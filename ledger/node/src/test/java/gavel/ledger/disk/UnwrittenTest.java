package gavel.ledger.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnwrittenTest {
  private final Unwritten unwritten = new Unwritten();

  @Test
  void aScanGoesOnAfterItsVisitorHasScannedAnotherTable() {
    for (byte table = 1; table <= 4; table++) {
      for (byte row = 1; row <= 3; row++) {
        unwritten.put(new byte[] {table, row}, new byte[] {row});
      }
    }
    List<Integer> seen = new ArrayList<>();
    unwritten
        .between(table(1), table(2))
        .forEachRemaining(
            outer -> {
              int inner = outer.getValue()[0] + 1;
              unwritten
                  .between(table(inner), table(inner + 1))
                  .forEachRemaining(row -> seen.add(number(row.getKey())));
            });
    assertThat(seen).containsExactly(21, 22, 23, 31, 32, 33, 41, 42, 43);
  }

  @Test
  void aScanAcrossTablesIsInOrderAndSeesLaterChanges() {
    unwritten.put(new byte[] {3, 1}, new byte[1]);
    unwritten.put(new byte[] {1, 1}, new byte[1]);
    assertThat(unwritten.between(table(1), table(2))).hasNext();
    unwritten.put(new byte[] {1, 2}, new byte[1]);
    unwritten.put(new byte[] {3, 2}, new byte[1]);
    assertThat(unwritten.between(new byte[] {1, 2}, new byte[] {3, 2}))
        .toIterable()
        .map(row -> number(row.getKey()))
        .containsExactly(12, 31);
  }

  private static byte[] table(int table) {
    return new byte[] {(byte) table};
  }

  private static int number(byte[] key) {
    return key[0] * 10 + key[1];
  }
}
