package gavel.auction.query;

import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.LotIndex;
import gavel.auction.state.Sale;
import gavel.auction.state.SearchTerms;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.Facet;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotFilter;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Filters and sorts a whole sale, and counts its attributes. That needs all of its index, which
 * takes many turns to build, so until then each page is empty and has a cursor.
 */
final class FilteredLots {
  /** The turns spent on the index so far, then the key and the id of the last lot that was sent. */
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]{1,6})(?::(-?[0-9]{1,18}):(.+))?", Pattern.DOTALL);

  /** Each is a pass over the whole sale. */
  private static final int MAX_WORDS = 8;

  private static final int MAX_FACETS = 30;

  /** An attribute with more, such as a size, is nothing to choose from. */
  private static final int MAX_VALUES = 500;

  private record Hit(long key, int order, String lot) {
    static final Comparator<Hit> ORDER =
        Comparator.comparingLong(Hit::key).thenComparingInt(Hit::order);
  }

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Query query;
  private final LotFilter filter;
  private final Matcher cursor;

  FilteredLots(WorkingSet workingSet, Sale sale, Query query) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.query = query;
    filter = query.getFilter();
    cursor = CURSOR.matcher(query.getAfter().isEmpty() ? "0" : query.getAfter());
  }

  Result page(Function<Lot, LotEntry.Builder> entry) {
    var terms = SearchTerms.of(query.getSearch());
    if (terms.words().size() > MAX_WORDS) {
      return Code.INVALID.result("with a filter, a search may have " + MAX_WORDS + " words");
    }
    Result unready = awaitIndex();
    if (unready != null) {
      return unready;
    }
    Map<String, String> lots = new LinkedHashMap<>();
    first(terms, new Page<LotEntry>(query).limit + 1)
        .forEach(hit -> lots.put("0:" + hit.key() + ":" + hit.lot(), hit.lot()));
    return new LotList(workingSet, sale, query, entry).chosen(lots);
  }

  private List<Hit> first(SearchTerms terms, int most) {
    var best = new PriorityQueue<>(Hit.ORDER.reversed());
    String afterLot = cursor.group(3);
    long afterKey = afterLot == null ? Long.MIN_VALUE : Long.parseLong(cursor.group(2));
    int order = 0;
    List<NamedValue> wanted = NamedValue.of(filter.getAttributesList());
    Boolean closed = query.hasClosed() ? query.getClosed() : null;
    for (LotIndex.Rows rows : sale.index(workingSet.records).all(terms, closed)) {
      BitSet found = rows.found();
      wanted.forEach(attribute -> rows.facts().narrow(found, attribute));
      BitSet later = afterLot == null || found.isEmpty() ? found : rows.after().apply(afterLot);
      for (int row = found.nextSetBit(0); row >= 0; row = found.nextSetBit(row + 1)) {
        long estimate = rows.facts().estimate(row);
        long key = estimate * Integer.signum(filter.getByEstimate());
        if (isInRange(estimate)
            && (key > afterKey || (key == afterKey && later.get(row)))
            && (best.size() < most || key < best.element().key())) {
          best.add(new Hit(key, order++, rows.ids().get(row)));
          if (best.size() > most) {
            best.remove();
          }
        }
      }
    }
    return best.stream().sorted(Hit.ORDER).toList();
  }

  private boolean isInRange(long estimate) {
    return estimate >= filter.getMinEstimate()
        && (filter.getMaxEstimate() == 0 || estimate <= filter.getMaxEstimate());
  }

  Result facets() {
    Result unready = awaitIndex();
    if (unready != null) {
      return unready;
    }
    Map<String, Map<String, Integer>> counts = new TreeMap<>();
    for (LotIndex.Rows rows : sale.index(workingSet.records).all(SearchTerms.of(""), null)) {
      rows.facts()
          .attributes()
          .forEach(
              (name, ofBlock) -> {
                var values = counts.computeIfAbsent(name, _ -> new HashMap<>());
                if (values.size() <= MAX_VALUES) {
                  ofBlock.forEach(
                      (value, having) -> values.merge(value, having.cardinality(), Integer::sum));
                }
              });
    }
    List<Facet> facets = new ArrayList<>();
    counts.forEach(
        (name, values) -> {
          if (values.size() <= MAX_VALUES && facets.size() < MAX_FACETS) {
            var facet = Facet.newBuilder().setName(name);
            new TreeMap<>(values)
                .forEach((value, lots) -> facet.addValuesBuilder().setValue(value).setLots(lots));
            facets.add(facet.build());
          }
        });
    return Result.newBuilder().setLots(LotPage.newBuilder().addAllFacets(facets)).build();
  }

  /** Null once the whole index is in memory. */
  private @Nullable Result awaitIndex() {
    if (!cursor.matches() || (cursor.group(3) != null && !SizeLimits.isId(cursor.group(3)))) {
      return Queries.badCursor();
    }
    if (sale.index(workingSet.records).complete()) {
      return null;
    }
    int turns = Integer.parseInt(cursor.group(1)) + 1;
    // Every turn adds some lots, so this many means that they do not stay.
    if (turns > 20 + sale.state.getLots() / 50) {
      return Code.TOO_LARGE.result("this sale is too large to filter or sort; search it instead");
    }
    String place = query.getAfter().replaceFirst("^[0-9]+", "");
    return Result.newBuilder().setLots(LotPage.newBuilder().setNext(turns + place)).build();
  }
}
