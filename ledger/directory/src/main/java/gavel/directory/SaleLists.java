package gavel.directory;

import com.google.protobuf.ByteString;
import gavel.ports.Store;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.SalePlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each house's sales, in the order in which they were placed. A sale is on one shelf until its
 * shard says that it has finished, so a list of running sales never passes over the past ones.
 */
final class SaleLists {
  private static final int PAGE = 1000;

  // The first byte of each key, among those of DirectoryRecords.
  static final byte UNFINISHED = 7;
  private static final byte FINISHED_PUBLIC = 40;
  private static final byte FINISHED_UNLISTED = 41;
  private static final List<Byte> SHELVES = List.of(UNFINISHED, FINISHED_PUBLIC, FINISHED_UNLISTED);

  private final Store store;

  /** For the houses that have been asked about. A scan may pass any number of dead rows. */
  private final Map<String, SalePlacement> firsts = new HashMap<>();

  SaleLists(Store store) {
    this.store = store;
  }

  static long position(Fact fact) {
    return fact.getSale().getPosition() == 0 ? fact.getRevision() : fact.getSale().getPosition();
  }

  static byte[] key(String house, Fact fact) {
    SalePlacement sale = fact.getSale();
    byte finished = sale.getPublic() ? FINISHED_PUBLIC : FINISHED_UNLISTED;
    return key(sale.getFinished() ? finished : UNFINISHED, house, position(fact));
  }

  /**
   * The facts for a new epoch. A recovery may have opened a sale again, so its shard must say anew
   * that it has finished.
   */
  static List<Fact> afresh(List<Fact> facts) {
    return facts.stream()
        .sorted(Comparator.comparingLong(SaleLists::position))
        .map(SaleLists::unfinished)
        .map(
            fact ->
                fact.hasSale()
                    ? fact.toBuilder().setSale(fact.getSale().toBuilder().clearPosition()).build()
                    : fact)
        .toList();
  }

  static Fact unfinished(Fact fact) {
    return fact.hasSale()
        ? fact.toBuilder()
            .setSale(fact.getSale().toBuilder().clearFinished().clearPublic().clearDiscarded())
            .build()
        : fact;
  }

  void forEach(String house, Consumer<Fact> each) {
    SHELVES.forEach(
        shelf ->
            between(shelf, house, 0, Long.MAX_VALUE, Integer.MAX_VALUE)
                .forEach(row -> each.accept(parse(row))));
  }

  /** The first sale in a house's list, or null if that is empty. */
  @Nullable SalePlacement first(String house, long revision) {
    return firsts.computeIfAbsent(
        house,
        _ -> {
          var page = page(ListSales.newBuilder().setHouse(house).setLimit(1).build(), revision);
          return page.getSalesCount() == 0 ? null : page.getSales(0);
        });
  }

  /** Call when a sale enters or leaves a house's list. */
  void changed(String house, Fact sale) {
    SalePlacement first = firsts.get(house);
    if (first != null && position(sale) <= first.getPosition()) {
      firsts.remove(house);
    }
  }

  void forgetAll() {
    firsts.clear();
  }

  /** No position is above {@code revision}. */
  Answer.Sales.Builder page(ListSales request, long revision) {
    int limit = request.getLimit() <= 0 ? PAGE : Math.min(PAGE, request.getLimit());
    long after = Math.clamp(request.getAfter(), 0, revision + 1);
    int shelves = request.getOnlyUnfinished() ? 1 : request.getOnlyPublic() ? 2 : 3;
    Comparator<Fact> order = Comparator.comparingLong(SaleLists::position);
    List<Fact> found =
        SHELVES.stream()
            .limit(shelves)
            .flatMap(
                shelf ->
                    (request.getNewestFirst()
                            ? lastBefore(
                                shelf,
                                request.getHouse(),
                                after == 0 ? revision + 1 : after,
                                limit + 1)
                            : between(
                                shelf, request.getHouse(), after + 1, Long.MAX_VALUE, limit + 1))
                        .stream())
            .map(SaleLists::parse)
            .sorted(request.getNewestFirst() ? order.reversed() : order)
            .toList();
    var page = Answer.Sales.newBuilder().setNarrowed(true);
    found.stream()
        .limit(limit)
        .forEach(fact -> page.addSales(fact.getSale().toBuilder().setPosition(position(fact))));
    return page.setNext(found.size() > limit ? position(found.get(limit - 1)) : 0);
  }

  /**
   * At least the last {@code wanted} rows before a position, or all if there are fewer. A store
   * scans only forwards, so this reads back in spans, which double while they are sparse and halve
   * when one has too many rows.
   */
  private List<byte[]> lastBefore(byte shelf, String house, long end, int wanted) {
    List<byte[]> found = new ArrayList<>();
    long span = wanted;
    while (end > 0 && found.size() < wanted) {
      long start = Math.max(0, end - span);
      List<byte[]> rows = between(shelf, house, start, end, 2 * wanted);
      if (rows.size() == 2 * wanted) {
        span /= 2;
      } else {
        found.addAll(rows);
        end = start;
        span *= 2;
      }
    }
    return found;
  }

  private List<byte[]> between(byte shelf, String house, long start, long end, int most) {
    List<byte[]> rows = new ArrayList<>();
    store.scan(
        key(shelf, house, start),
        key(shelf, house, end),
        (_, value) -> rows.add(value) && rows.size() < most);
    return rows;
  }

  private static byte[] key(byte shelf, String house, long position) {
    return DirectoryRecords.key(shelf, List.of(house), position);
  }

  private static Fact parse(byte[] row) {
    return DirectoryRecords.parse(Fact.parser(), ByteString.copyFrom(row));
  }
}
