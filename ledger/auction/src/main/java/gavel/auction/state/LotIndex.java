package gavel.auction.state;

import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The titles and numbers of a sale's lots, and which have closed, in memory only. Searches build it
 * a block at a time as they pass, and a change to a lot drops its block. See journal/search.md.
 */
public final class LotIndex extends Cached {
  private static final int BLOCK_LOTS = 250;
  private static final int BLOCK_CHARS = 25_000;

  /**
   * Room for about 300,000 lots, or 100,000 with a few attributes. Any more are read afresh by each
   * search.
   */
  private static final int MOST_BYTES = 64 << 20;

  /** What one search may do, in characters passed over. It takes a few milliseconds. */
  private static final long MOST_WORK = 4_000_000;

  private static final long WORK_TO_BUILD = MOST_WORK / 8;
  private static final long WORK_TO_VISIT = 2_000;

  /** By the key at which each begins. */
  private final NavigableMap<byte[], LotBlock> blocks = new TreeMap<>(Arrays::compareUnsigned);

  private final String sale;
  private final Records records;
  private final Cache cache;
  private final List<LotBlock> whole = new ArrayList<>();
  private boolean hasFacts;
  private long work;

  LotIndex(String sale, Records records, Cache cache) {
    this.sale = sale;
    this.records = records;
    this.cache = cache;
  }

  /**
   * Visits, in order, the lots that have all of the words in their title, or have the number.
   *
   * @param closed null for any lot
   * @return the last lot that it looked at, if it has done its share of work, and otherwise null
   */
  public @Nullable String search(
      SearchTerms terms, @Nullable Boolean closed, String after, Predicate<String> goOn) {
    List<String> numbers = numbersIn(terms);
    List<SearchTerms.Word> words = terms.wordsOfTitles();
    byte[] end = Keys.lots(sale).end();
    work = 0;
    LotBlock block = blockAt(Keys.lots(sale).lot(after).end());
    for (BitSet rest = block.after(after); ; rest = null) {
      BitSet found = matches(block, words, numbers, closed);
      if (rest != null) {
        found.and(rest);
      }
      if (!found.stream().mapToObj(block.ids::get).allMatch(goOn)
          || Arrays.equals(block.end, end)) {
        return null;
      }
      if (work >= MOST_WORK && !(rest == null ? block.ids.isEmpty() : rest.isEmpty())) {
        return block.ids.getLast();
      }
      block = blockAt(block.end);
    }
  }

  private static List<String> numbersIn(SearchTerms terms) {
    return Stream.of(terms.number(), terms.bareNumber()).map(SearchTerms::fold).distinct().toList();
  }

  /** Has every block read its lots' entries from now on. */
  public LotIndex withFacts() {
    if (!hasFacts) {
      hasFacts = true;
      blocks.clear();
      cache.reweigh(this, Weights.INDEX);
    }
    return this;
  }

  /** Does one share of the work of building all of it, with facts. Returns whether that is done. */
  public boolean complete() {
    withFacts();
    work = 0;
    whole.clear();
    byte[] end = Keys.lots(sale).end();
    for (byte[] key = Keys.lots(sale).bytes();
        !Arrays.equals(key, end);
        key = whole.getLast().end) {
      if (work >= MOST_WORK) {
        whole.clear();
        return false;
      }
      whole.add(blockAt(key));
    }
    return true;
  }

  /**
   * Some neighbouring lots, by row.
   *
   * @param after gives the rows that follow a lot's id
   */
  public record Rows(
      List<String> ids, LotFacts facts, BitSet found, Function<String, BitSet> after) {}

  /** Searches the whole sale, in order. Call only when {@link #complete} has just said so. */
  public List<Rows> all(SearchTerms terms, @Nullable Boolean closed) {
    List<String> numbers = numbersIn(terms);
    List<SearchTerms.Word> words = terms.wordsOfTitles();
    List<Rows> all = new ArrayList<>();
    for (LotBlock block : whole) {
      BitSet found = matches(block, words, numbers, closed);
      all.add(new Rows(block.ids, Objects.requireNonNull(block.facts), found, block::after));
    }
    whole.clear();
    return all;
  }

  private BitSet matches(
      LotBlock block,
      List<SearchTerms.Word> words,
      List<String> numbers,
      @Nullable Boolean closed) {
    work += WORK_TO_VISIT;
    var wanted = new BitSet();
    wanted.set(0, block.ids.size());
    if (closed != null && closed) {
      wanted.and(block.closed);
    } else if (closed != null) {
      wanted.andNot(block.closed);
    }
    if (words.isEmpty() || wanted.isEmpty()) {
      return wanted;
    }
    boolean possible = words.stream().allMatch(block::mayHaveWord);
    BitSet found = possible ? (BitSet) wanted.clone() : new BitSet();
    for (int i = 0; i < words.size() && !found.isEmpty(); i++) {
      SearchTerms.Word word = words.get(i);
      BitSet having = block.withWord(word);
      long passes = (1L + word.singulars().size()) * (1 + word.text().length() / 16);
      work += block.chars() * passes + 100L * having.cardinality();
      found.and(having);
    }
    numbers.forEach(number -> found.or(block.withNumber(number)));
    found.and(wanted);
    return found;
  }

  void forget(String lot) {
    byte[] key = Keys.lots(sale).lot(lot).bytes();
    var holder = blocks.floorEntry(key);
    if (holder != null && Arrays.compareUnsigned(key, holder.getValue().end) < 0) {
      blocks.remove(holder.getKey());
      cache.reweigh(this, bytes - holder.getValue().heapBytes());
    }
  }

  private LotBlock blockAt(byte[] key) {
    var holder = blocks.floorEntry(key);
    if (holder != null && Arrays.compareUnsigned(key, holder.getValue().end) < 0) {
      return holder.getValue();
    }
    byte[] next = blocks.higherKey(key);
    LotBlock block = read(key, next == null ? Keys.lots(sale).end() : next);
    long share = Math.max(block.ids.size() * (BLOCK_CHARS / BLOCK_LOTS), block.chars());
    work +=
        (hasFacts ? 2 : 1)
            * WORK_TO_BUILD
            * Math.clamp(share, BLOCK_CHARS / 50, BLOCK_CHARS)
            / BLOCK_CHARS;
    if (!block.ids.isEmpty() && bytes < MOST_BYTES) {
      blocks.put(key, block);
      cache.reweigh(this, bytes + block.heapBytes());
    }
    return block;
  }

  private LotBlock read(byte[] from, byte[] to) {
    List<Lot> lots = new ArrayList<>();
    int[] chars = {0};
    byte[][] end = {to};
    records
        .store()
        .scan(
            from,
            to,
            (_, value) -> {
              if (lots.size() == BLOCK_LOTS || chars[0] >= BLOCK_CHARS) {
                end[0] = Keys.lots(sale).lot(lots.getLast().id()).end();
                return false;
              }
              lots.add(new Lot(Records.parse(value, LotRecord.parser()).toBuilder()));
              chars[0] += lots.getLast().state.getTitle().length();
              return true;
            });
    return new LotBlock(lots, hasFacts ? lots.stream().map(this::spec).toList() : null, end[0]);
  }

  private LotSpec spec(Lot lot) {
    return records.get(Keys.spec(sale, lot.id()), LotSpec.parser());
  }
}
