package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.store.GapRecord;

/**
 * Leads a sale to its own gaps and to those of every sale, past all the others in the shard's list.
 * It has the gaps that were recorded in format 6 or later. Their numbers rise with their ends.
 */
final class GapIndex {
  private static final String EVERY_SALE = "";
  private static final byte[] PRESENT = {1};

  private final Records records;

  GapIndex(Records records) {
    this.records = records;
  }

  void add(long number, GapRecord gap) {
    // No sale can have any other id, and it may not fit in a key.
    if (gap.getSale().equals(EVERY_SALE) || SizeLimits.isId(gap.getSale())) {
      records.store().put(key(gap.getSale(), gap.getTo(), number), PRESENT);
    }
  }

  /** If so, it has every later one that concerns a sale too. */
  boolean has(long number, GapRecord gap) {
    return records.store().get(key(gap.getSale(), gap.getTo(), number)) != null;
  }

  /**
   * The number of the first gap that concerns the sale, or {@code Long.MAX_VALUE}. It is of those
   * that ended after this time, or at it with this number or a higher one.
   */
  long first(String sale, long to, long number) {
    return Math.min(firstUnder(sale, to, number), firstUnder(EVERY_SALE, to, number));
  }

  private long firstUnder(String sale, long to, long number) {
    var row = records.first(Keys.gapsOf(sale), ByteString.copyFrom(key(sale, to, number)));
    return row == null ? Long.MAX_VALUE : Keys.gapsOf(sale).number(to).numberIn(row.getKey());
  }

  private static byte[] key(String sale, long to, long number) {
    return Keys.gapsOf(sale).number(to).number(number).bytes();
  }
}
