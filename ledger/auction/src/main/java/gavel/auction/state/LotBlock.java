package gavel.auction.state;

import gavel.protocol.auction.LotSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Some neighbouring lots in a {@link LotIndex}. */
final class LotBlock {
  private static final int TRIGRAM_BITS = 13;

  /** One folded text for each lot, end to end, so that a single {@code indexOf} passes them all. */
  private static final class Column {
    final String text;
    final int[] ends;

    /** Hashes of its runs of three letters, which show most words to be absent at a glance. */
    final BitSet trigrams = new BitSet(1 << TRIGRAM_BITS);

    Column(int rows, IntFunction<String> folded) {
      var all = new StringBuilder();
      ends = new int[rows];
      for (int i = 0; i < ends.length; i++) {
        ends[i] = all.append(folded.apply(i)).append('\n').length();
      }
      text = all.toString();
      for (int at = 0; at + 3 <= text.length(); at++) {
        trigrams.set(trigram(text, at));
      }
    }

    boolean mayContain(String part) {
      for (int at = 0; at + 3 <= part.length(); at++) {
        if (!trigrams.get(trigram(part, at))) {
          return false;
        }
      }
      return true;
    }

    private static int trigram(String text, int at) {
      int letters = (text.charAt(at) << 16) ^ (text.charAt(at + 1) << 8) ^ text.charAt(at + 2);
      return (letters * 0x9E3779B1) >>> (Integer.SIZE - TRIGRAM_BITS);
    }

    BitSet containing(String part, boolean endsWord) {
      var found = new BitSet();
      for (int at = text.indexOf(part); at >= 0; ) {
        if (endsWord && Character.isLetter(text.charAt(at + part.length()))) {
          at = text.indexOf(part, at + 1);
          continue;
        }
        int row = Math.abs(Arrays.binarySearch(ends, at) + 1);
        found.set(row);
        at = text.indexOf(part, ends[row]);
      }
      return found;
    }
  }

  /** The key at which the next block begins. */
  final byte[] end;

  final List<String> ids;
  final BitSet closed = new BitSet();
  final @Nullable LotFacts facts;
  private final Column titles;
  private final Column numbers;

  /** With its lots' entries, it has their facts, and finds the words of their attributes too. */
  LotBlock(List<Lot> lots, @Nullable List<LotSpec> specs, byte[] end) {
    this.end = end;
    ids = lots.stream().map(Lot::id).toList();
    facts = specs == null ? null : new LotFacts(specs);
    titles =
        new Column(
            ids.size(),
            i ->
                SearchTerms.foldTitle(
                    lots.get(i).state.getTitle()
                        + (specs == null ? "" : LotFacts.words(specs.get(i)))));
    numbers =
        new Column(
            ids.size(),
            i -> SearchTerms.fold(whole(ids.get(i)) + whole(lots.get(i).state.getNumber())));
    for (int i = 0; i < lots.size(); i++) {
      closed.set(i, lots.get(i).isClosed());
    }
  }

  /** No id has a control character. */
  private static String whole(String number) {
    return number.isEmpty() ? "" : "\t" + number + "\t";
  }

  BitSet after(String id) {
    int at = Collections.binarySearch(ids, id, Comparator.comparing(LotOrder::new));
    var rest = new BitSet();
    rest.set(Math.abs(at + 1), ids.size());
    return rest;
  }

  boolean mayHaveWord(SearchTerms.Word word) {
    return titles.mayContain(word.text()) || word.singulars().stream().anyMatch(titles::mayContain);
  }

  /** A singular must end a word, so that "clocks" does not find "clockwork". */
  BitSet withWord(SearchTerms.Word word) {
    BitSet found = titles.containing(word.text(), false);
    word.singulars().forEach(singular -> found.or(titles.containing(singular, true)));
    return found;
  }

  BitSet withNumber(String folded) {
    String cell = whole(folded);
    return !cell.isEmpty() && numbers.mayContain(cell)
        ? numbers.containing(cell, false)
        : new BitSet();
  }

  int chars() {
    return titles.text.length() + numbers.text.length();
  }

  /** Errs high. */
  int heapBytes() {
    return 2_800
        + 2 * chars()
        + 2 * numbers.text.length()
        + 80 * ids.size()
        + (facts == null ? 0 : facts.heapBytes());
  }
}
