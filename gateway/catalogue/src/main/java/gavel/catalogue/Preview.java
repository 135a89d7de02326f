package gavel.catalogue;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.SaleView;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shows a few of a file's rows as they were read. A footer, a lost thousand, a swapped date and a
 * placeholder for a seller all make a sound file, so only a person can see them. They tend to lie
 * at the file's ends and at the extremes of its values.
 */
public final class Preview<T> {
  private static final int MAX_SELLERS = 20;
  private static final int ENDS_EACH_SIDE = 5;
  private static final int IDS_OF_A_SELLER = 3;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("d MMMM uuuu HH:mm:ss z", Locale.UK);

  /**
   * One row, as it was read.
   *
   * @param row as a spreadsheet numbers it
   * @param about why it is shown
   * @param text for people to read
   */
  public record Line(int row, String about, String text) {}

  /** A figure of each item, and what its two extremes are called. */
  private record Measure<T>(
      String name,
      String least,
      String most,
      Predicate<T> given,
      ToLongFunction<T> value,
      LongFunction<String> shown) {}

  private final List<Row> rows;
  private final List<T> items;
  private final List<Line> lines = new ArrayList<>();
  private final SortedMap<Integer, StringJoiner> picked = new TreeMap<>();

  Preview(Table table, List<Row> rows, List<T> items) {
    this.rows = rows;
    this.items = items;
    for (Row row : table.above()) {
      lines.add(new Line(row.number(), "above the header, left out", Faults.quote(row.shown())));
    }
  }

  /** {@code firstClose} is 0 if none was given. */
  static List<Line> ofLots(
      Preview<LotSpec> lots, SaleView sale, ZoneId zone, long firstClose, List<Change> newEnds) {
    LongFunction<String> localTime = time -> TIME.format(Instant.ofEpochMilli(time).atZone(zone));
    lots.showRows(
        lot -> "lot " + lot.getLot() + ", " + Faults.quote(lot.getTitle()),
        List.of(
            amount("opening", LotSpec::getOpening, sale),
            new Measure<LotSpec>(
                "quantity",
                "lowest",
                "highest",
                lot -> lot.getQuantity() != 0,
                LotSpec::getQuantity,
                pieces -> pieces + " (bids are for each)"),
            amount("reserve", LotSpec::getReserve, sale),
            amount("low estimate", LotSpec::getLowEstimate, sale),
            amount("high estimate", LotSpec::getHighEstimate, sale),
            new Measure<LotSpec>(
                "end",
                "earliest",
                "latest",
                lot -> lot.getEndsAt() != 0,
                LotSpec::getEndsAt,
                localTime)));
    if (firstClose != 0 && lots.items.stream().anyMatch(lot -> lot.getEndsAt() == 0)) {
      lots.lines.add(
          new Line(lots.rows.getFirst().number(), "first close", localTime.apply(firstClose)));
    }
    showEnds(lots, newEnds, localTime);
    showUnusableImage(lots);
    lots.showSellers(LotSpec::getConsignor, LotSpec::getLot, "sells lot");
    return lots.lines;
  }

  /** For a list that has no figures. */
  List<Line> ends(Function<T, String> describe) {
    showRows(describe, List.of());
    return lines;
  }

  private static void showEnds(
      Preview<LotSpec> lots, List<Change> ends, LongFunction<String> localTime) {
    int hidden = ends.size() - 2 * ENDS_EACH_SIDE;
    for (int i = 0; i < ends.size(); i++) {
      Change end = ends.get(i);
      int row = lots.rows.get(end.getIndex()).number();
      if (hidden <= 1 || i < ENDS_EACH_SIDE || i >= ENDS_EACH_SIDE + hidden) {
        String lot = lots.items.get(end.getIndex()).getLot();
        String time = localTime.apply(end.getTo().getTime());
        lots.lines.add(new Line(row, "closes", "lot " + lot + ", " + time));
      } else if (i == ENDS_EACH_SIDE) {
        lots.lines.add(new Line(row, "other new lots", hidden + " not shown"));
      }
    }
  }

  /** A file's name is kept, so that an upload can take its place. */
  private static void showUnusableImage(Preview<LotSpec> lots) {
    Function<Integer, Stream<String>> unusable =
        i ->
            lots.items.get(i).getImagesList().stream()
                .filter(it -> !it.startsWith("https://") && !it.startsWith("/photographs/"));
    long all = lots.indexes().flatMap(unusable).count();
    String rest =
        (all > 1 ? " and " + (all - 1) + " more" : "")
            + "; upload the photograph, or give an https:// address";
    String about = "image that bidders will not see";
    lots.indexes()
        .flatMap(
            i ->
                unusable
                    .apply(i)
                    .map(it -> new Line(lots.rows.get(i).number(), about, Faults.quote(it) + rest)))
        .findFirst()
        .ifPresent(lots.lines::add);
  }

  static List<Line> ofBidders(Preview<BidderSpec> bidders, SaleView sale) {
    bidders.showRows(
        Preview::describe,
        List.of(amount("limit", BidderSpec::hasLimit, BidderSpec::getLimit, sale)));
    bidders.showSellers(BidderSpec::getConsignor, BidderSpec::getBidder, "is bidder");
    return bidders.lines;
  }

  static List<Line> ofBids(Preview<ClientBid> bids, SaleView sale) {
    bids.showRows(
        bid ->
            "lot %s, %s, %s"
                .formatted(
                    bid.getLot(),
                    bid.getBidder().isEmpty()
                        ? "paddle " + bid.getPaddle()
                        : "bidder " + bid.getBidder(),
                    bid.getKind() == BidKind.MAX
                        ? "a maximum" + instructions(bid)
                        : "an exact bid"),
        List.of(amount("amount", ClientBid::getAmount, sale)));
    return bids.lines;
  }

  static List<Line> ofResults(Preview<PlatformResults.Row> results, SaleView sale) {
    results.showRows(
        row ->
            "lot %s, buyer %s, %s"
                .formatted(
                    row.getLot(),
                    row.getBuyer(),
                    row.getName().isEmpty() ? "no name" : Faults.quote(row.getName())),
        List.of(amount("hammer", PlatformResults.Row::getHammer, sale)));
    return results.lines;
  }

  private static String instructions(ClientBid bid) {
    return (bid.getPlusOne() ? " plus one" : "")
        + (bid.getEitherOr().isEmpty() ? "" : ", either/or " + Faults.quote(bid.getEitherOr()));
  }

  private static String describe(BidderSpec bidder) {
    var words = new StringJoiner(", ").add("bidder " + bidder.getBidder());
    if (!bidder.getName().isEmpty()) {
      words.add(Faults.quote(bidder.getName()));
    }
    boolean unsaid = bidder.getStatus() == RegistrationStatus.UNREGISTERED;
    words.add(unsaid ? "approved if new" : bidder.getStatus().name().toLowerCase(Locale.ROOT));
    return words.toString();
  }

  private static <T> Measure<T> amount(String name, ToLongFunction<T> value, SaleView sale) {
    return amount(name, item -> value.applyAsLong(item) != 0, value, sale);
  }

  private static <T> Measure<T> amount(
      String name, Predicate<T> given, ToLongFunction<T> value, SaleView sale) {
    String currency = " " + sale.getTerms().getCurrency();
    LongFunction<String> shown =
        minor -> BigDecimal.valueOf(minor, sale.getMinorDigits()).toPlainString() + currency;
    return new Measure<>(name, "lowest", "highest", given, value, shown);
  }

  private void showRows(Function<T, String> describe, List<Measure<T>> measures) {
    pick(indexes().toList(), Comparator.comparingInt(i -> rows.get(i).number()), "first", "last");
    for (Measure<T> measure : measures) {
      pick(
          indexes().filter(i -> measure.given().test(items.get(i))).toList(),
          Comparator.comparingLong(i -> measure.value().applyAsLong(items.get(i))),
          measure.least() + " " + measure.name(),
          measure.most() + " " + measure.name());
    }
    picked.forEach(
        (index, about) -> {
          T item = items.get(index);
          var text = new StringJoiner(", ").add(describe.apply(item));
          for (Measure<T> measure : measures) {
            if (measure.given().test(item)) {
              long value = measure.value().applyAsLong(item);
              text.add(measure.name() + " " + measure.shown().apply(value));
            }
          }
          lines.add(new Line(rows.get(index).number(), about.toString(), text.toString()));
        });
  }

  private void pick(List<Integer> among, Comparator<Integer> order, String least, String most) {
    among.stream().min(order).ifPresent(index -> pick(index, least));
    among.stream().max(order).ifPresent(index -> pick(index, most));
  }

  private void pick(int index, String why) {
    picked.computeIfAbsent(index, _ -> new StringJoiner(", ")).add(why);
  }

  /** Those with the most rows come first, as a placeholder is likely to. */
  private void showSellers(Function<T, String> code, Function<T, String> id, String verb) {
    var byCode =
        indexes().collect(groupingBy(i -> code.apply(items.get(i)), LinkedHashMap::new, toList()));
    byCode.remove("");
    var sellers = new ArrayList<>(byCode.entrySet());
    sellers.sort(Comparator.comparingInt(seller -> -seller.getValue().size()));
    for (var seller : sellers.subList(0, Math.min(sellers.size(), MAX_SELLERS))) {
      List<Integer> own = seller.getValue();
      int more = own.size() - IDS_OF_A_SELLER;
      String ids =
          own.stream().limit(IDS_OF_A_SELLER).map(items::get).map(id).collect(joining(", "));
      String text =
          "%s %s%s %s%s"
              .formatted(
                  Faults.quote(seller.getKey()),
                  verb,
                  own.size() > 1 ? "s" : "",
                  ids,
                  more > 0 ? " and " + more + " more" : "");
      lines.add(new Line(rows.get(own.getFirst()).number(), "seller", text));
    }
    if (sellers.size() > MAX_SELLERS) {
      int row = rows.get(sellers.get(MAX_SELLERS).getValue().getFirst()).number();
      lines.add(new Line(row, "other sellers", (sellers.size() - MAX_SELLERS) + " not shown"));
    }
  }

  private Stream<Integer> indexes() {
    return IntStream.range(0, items.size()).boxed();
  }
}
