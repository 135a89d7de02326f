package gavel.auction.state;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.ports.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScratchStoreTest {
  private static final int KEYS = 30;

  private final Random random = new Random(1);

  @Test
  void itReadsAsACopyWouldAndLeavesItsBaseAlone() {
    var base = new MemoryStore();
    for (int i = 0; i < KEYS; i++) {
      base.put(key(), key());
    }
    List<String> before = rows(base, 0, KEYS, KEYS);
    MemoryStore copy = base.copy();
    var scratch = new ScratchStore(base);
    for (int step = 0; step < 300; step++) {
      byte[] key = key();
      byte[] value = key();
      if (random.nextBoolean()) {
        List.of(copy, scratch).forEach(store -> store.put(key, value));
      } else {
        List.of(copy, scratch).forEach(store -> store.delete(key));
      }
      int from = random.nextInt(KEYS);
      int to = from + random.nextInt(KEYS);
      int most = 1 + random.nextInt(10);
      assertThat(rows(scratch, from, to, most)).isEqualTo(rows(copy, from, to, most));
      assertThat(scratch.get(value)).isEqualTo(copy.get(value));
    }
    assertThat(rows(base, 0, KEYS, KEYS)).isEqualTo(before);
  }

  private byte[] key() {
    return new byte[] {(byte) random.nextInt(KEYS)};
  }

  private static List<String> rows(Store store, int from, int to, int most) {
    List<String> rows = new ArrayList<>();
    store.scan(
        new byte[] {(byte) from},
        new byte[] {(byte) to},
        (key, value) -> rows.add(key[0] + "=" + value[0]) && rows.size() < most);
    return rows;
  }
}
