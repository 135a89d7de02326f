package gavel.auction.state;

import gavel.protocol.auction.PastUnit;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which rows are packed together. A row of the event log mixes sales, so the log is packed apart
 * from them, in blocks.
 */
final class PastUnits {
  private static final int BLOCK_ROWS = 32;
  static final int BLOCK_EVENTS = BLOCK_ROWS * EventLog.ROW_EVENTS;
  private static final byte LOG_TABLE = Keys.logRows().bytes()[0];

  /** Keys from one up to, but excluding, another. */
  @SuppressWarnings("ArrayRecordComponent")
  record Range(byte[] from, byte[] to) {}

  private PastUnits() {}

  static PastUnit sale(String id) {
    return PastUnit.newBuilder().setSale(id).build();
  }

  static PastUnit block(String house, long number) {
    return PastUnit.newBuilder().setHouse(house).setBlock(number).build();
  }

  static long blockOf(long position) {
    return (position - 1) / BLOCK_EVENTS;
  }

  static boolean isSale(PastUnit unit) {
    return !unit.getSale().isEmpty();
  }

  /** Null if a row with this key is never packed. */
  static @Nullable PastUnit of(byte[] key) {
    int houseBytes = key.length - 2 - Long.BYTES;
    if (houseBytes >= 0 && key[0] == LOG_TABLE) {
      String house = new String(key, 1, houseBytes, StandardCharsets.UTF_8);
      return block(house, Keys.logRows().text(house).numberIn(key) / BLOCK_ROWS);
    }
    String sale = Keys.packedSale(key);
    return sale.isEmpty() ? null : sale(sale);
  }

  /** The key of its Packed. */
  static Keys key(PastUnit unit) {
    Keys key = Keys.packed().text(unit.getSale());
    return isSale(unit) ? key : key.text(unit.getHouse()).number(unit.getBlock());
  }

  /** The unit whose Packed has this key. */
  static PastUnit ofPacked(byte[] key) {
    String sale = Keys.packed().textIn(key);
    if (!sale.isEmpty()) {
      return sale(sale);
    }
    String house = Keys.packed().text("").textIn(key);
    return block(house, Keys.packed().text("").text(house).numberIn(key));
  }

  /** In order. A log's first row stays, since the rules read the time of its first event. */
  static List<Range> ranges(PastUnit unit) {
    if (isSale(unit)) {
      return Keys.packedTables(unit.getSale()).stream()
          .map(table -> new Range(table.bytes(), table.end()))
          .toList();
    }
    long first = unit.getBlock() * BLOCK_ROWS;
    return List.of(
        new Range(
            Keys.logRow(unit.getHouse(), Math.max(1, first)).bytes(),
            Keys.logRow(unit.getHouse(), first + BLOCK_ROWS).bytes()));
  }
}
