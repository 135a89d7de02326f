package gavel.auction.state;

import java.util.function.Predicate;

/**
 * Leads from a bidder's key to its answer in the {@link EventLog}, and tells a new key without a
 * read. The newest hashes are in the bidder's own record and the rest in pages. Memory holds only a
 * {@link KeyFilter}, of two to three bytes a key, which goes when the cache forgets the bidder.
 *
 * <p>Any key that the index does not lead to has a row of its own: one from before the log, a
 * registration's, one whose hash is taken, or one beyond {@link #MOST}.
 */
public final class KeyIndex {
  public static final long UNUSED = -1;
  public static final long MAY_HAVE_A_ROW = 0;

  /** It bounds the time that reading all of one bidder's pages takes. */
  private static final int MOST = 32_768;

  private final Records records;
  private final Shard shard;
  private final Cache cache;

  /** Those of the page that {@link #readPages} is visiting. */
  private final int[] hashes = new int[KeyPages.KEYS];

  KeyIndex(Records records, Shard shard, Cache cache) {
    this.records = records;
    this.shard = shard;
    this.cache = cache;
  }

  /**
   * Returns {@link #UNUSED}, {@link #MAY_HAVE_A_ROW}, or the position of a bid whose key has the
   * same hash. If that is another key, this one may have a row.
   */
  public long find(Bidder bidder, String key) {
    long found = lookUp(bidder, key.hashCode());
    boolean whole = bidder.state.getIndexedKeys() == bidder.state.getKeys();
    return found == UNUSED && !whole ? MAY_HAVE_A_ROW : found;
  }

  /**
   * Notes a key that the bidder has just spent.
   *
   * @param position of its answer, or {@link #MAY_HAVE_A_ROW}
   * @return whether {@link #find} will give that position. If not, the key needs a row.
   */
  public boolean add(Bidder bidder, String key, long position) {
    var state = bidder.state;
    if (!shard.features().appendsEvents() || state.getIndexedKeys() == MOST) {
      return false;
    }
    int hash = key.hashCode();
    boolean free = lookUp(bidder, hash) == UNUSED;
    if (free) {
      filter(bidder).add(hash);
      if (state.getKeyHashesCount() == KeyPages.KEYS) {
        seal(bidder);
      }
      state.addKeyHashes(hash).addKeyPositions(position);
    }
    state.setIndexedKeys(state.getIndexedKeys() + 1);
    return free;
  }

  private void seal(Bidder bidder) {
    var state = bidder.state;
    records.put(pages(bidder).number(state.getIndexedKeys()), KeyPages.of(state));
    state.clearKeyHashes().clearKeyPositions();
  }

  private long lookUp(Bidder bidder, int hash) {
    if (!filter(bidder).mayContain(hash)) {
      return UNUSED;
    }
    for (int i = bidder.state.getKeyHashesCount() - 1; i >= 0; i--) {
      if (bidder.state.getKeyHashes(i) == hash) {
        return bidder.state.getKeyPositions(i);
      }
    }
    long[] found = {UNUSED};
    readPages(
        bidder,
        page -> {
          int index = indexOf(hash);
          if (index >= 0) {
            found[0] = KeyPages.position(page, index);
          }
          return index < 0;
        });
    if (found[0] == UNUSED) {
      filter(bidder).noteFalseAlarm(hash);
    }
    return found[0];
  }

  private int indexOf(int hash) {
    for (int i = 0; i < hashes.length; i++) {
      if (hashes[i] == hash) {
        return i;
      }
    }
    return -1;
  }

  private KeyFilter filter(Bidder bidder) {
    KeyFilter kept = bidder.keyFilter;
    if (kept != null && !kept.isFull()) {
      return kept;
    }
    var filter = new KeyFilter(bidder.state.getIndexedKeys());
    readPages(
        bidder,
        page -> {
          filter.addAll(hashes);
          return true;
        });
    for (int i = 0; i < bidder.state.getKeyHashesCount(); i++) {
      filter.add(bidder.state.getKeyHashes(i));
    }
    bidder.keyFilter = filter;
    cache.reweigh(bidder, bidder.bytes + Weights.of(filter) - Weights.of(kept));
    return filter;
  }

  private void readPages(Bidder bidder, Predicate<byte[]> goOn) {
    if (bidder.state.getIndexedKeys() > KeyPages.KEYS) {
      records.scanAfter(
          pages(bidder),
          pages(bidder).number(0),
          (_, page) -> {
            KeyPages.readHashes(page, hashes);
            return goOn.test(page);
          });
    }
  }

  private static Keys pages(Bidder bidder) {
    return Keys.keyPages(bidder.sale.id, bidder.id);
  }
}
