package gavel.catalogue;

import static gavel.catalogue.Field.Use.OPTIONAL;
import static gavel.catalogue.Field.Use.REQUIRED;
import static java.util.stream.Collectors.partitioningBy;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.SaleView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads another platform's results: the lots that its users won, and who they are. */
public final class ResultList {
  private static final int MAX_ROWS = 10_000;
  private static final Field LOT = Catalogue.LOT;
  private static final Field HAMMER =
      Field.of(
          "hammer",
          REQUIRED,
          "Hammer, Hammer Price, Sale Price, Sold Price, Sold For, Winning Bid, Price");
  private static final Field BUYER =
      new Field(
          "buyer",
          REQUIRED,
          Stream.concat(Stream.of("Buyer", "Buyer ID"), BidderList.BIDDER.headings().stream())
              .toList());
  private static final Field NAME =
      new Field(
          "name",
          OPTIONAL,
          Stream.concat(BidderList.NAME.headings().stream(), Stream.of("Buyer Name")).toList());
  private static final List<Field> FIELDS =
      List.of(
          LOT,
          HAMMER,
          BUYER,
          NAME,
          BidderList.FIRST_NAME,
          BidderList.LAST_NAME,
          BidderList.EMAIL,
          BidderList.PADDLE,
          Amounts.CURRENCY);

  private final Table table;
  private final Amounts amounts;
  private final Ids lots;
  private final Ids buyers;

  /** What the rows so far have said of each buyer. */
  private final Map<String, PlatformResults.Row.Builder> people = new HashMap<>();

  private ResultList(Table table, SaleView sale, Hints hints) {
    this.table = table;
    amounts = new Amounts(table, List.of(HAMMER), sale, hints);
    lots = new Ids(table, LOT, amounts, /* lots= */ true);
    buyers = new Ids(table, BUYER, amounts, /* lots= */ false);
    if (table.has(NAME)) {
      table.columns().ignore(BidderList.FIRST_NAME, BidderList.LAST_NAME);
    }
  }

  public static Listing<PlatformResults.Row> read(byte[] file, SaleView sale, Hints hints)
      throws BadFile {
    Table table =
        Table.read(file, hints, new Headings(FIELDS, Platform.OF_RESULTS, hints.columns()));
    if (table.rows().size() > MAX_ROWS) {
      throw new BadFile(
          table.rows().get(MAX_ROWS).number(),
          "a file may have " + MAX_ROWS + " results; split it here");
    }
    table.refuseDataAbove(LOT, _ -> true);
    var list = new ResultList(table, sale, hints);
    Map<Boolean, List<Row>> named =
        table.rows().stream().collect(partitioningBy(list::namesABuyer));
    List<Row> rows = named.getOrDefault(true, List.of());
    List<Row> others = named.getOrDefault(false, List.of());
    if (rows.isEmpty()) {
      table.refuse(others.getFirst(), BUYER, "names nobody, and nor does any other row's");
    }
    List<PlatformResults.Row> results = rows.stream().map(list::result).toList();
    return new Listing<>(
            table, rows, results, Command.newBuilder(), (read, _) -> Preview.ofResults(read, sale))
        .passingOver(others.stream().map(Row::number).toList());
  }

  /** A platform also lists lots that it did not sell, guests with no id, and totals. */
  private boolean namesABuyer(Row row) {
    SheetCell buyer = table.cell(row, BUYER);
    return !buyer.isEmpty() && !Placeholders.namesNobody(buyer.text());
  }

  private PlatformResults.Row result(Row row) {
    var result =
        PlatformResults.Row.newBuilder()
            .setRow(row.number())
            .setLot(lots.of(row))
            .setBuyer(buyers.reference(row))
            .setName(Table.unlessNone(BidderList.name(table, row, NAME)))
            .setEmail(Table.unlessNone(table.text(row, BidderList.EMAIL)));
    if (lots.mayBeRespelt(row)) {
      table.markAsNumber(/* lot= */ true, result.getLot());
    }
    refuseTwoPeople(row, result);
    table.value(row, HAMMER, cell -> result.setHammer(amounts.read(cell)));
    table.value(row, BidderList.PADDLE, cell -> result.setPaddle(BidderList.paddle(cell)));
    amounts.requireOurCurrency(row);
    return result.build();
  }

  /** One Buyer is one invoice. An email says more than a name. */
  private void refuseTwoPeople(Row row, PlatformResults.Row.Builder result) {
    if (result.getBuyer().isEmpty()) {
      return;
    }
    PlatformResults.Row.Builder known =
        people.computeIfAbsent(result.getBuyer(), _ -> result.clone());
    boolean byEmail = !known.getEmail().isEmpty() && !result.getEmail().isEmpty();
    String earlier = byEmail ? known.getEmail() : known.getName();
    String given = byEmail ? result.getEmail() : result.getName();
    if (!earlier.isEmpty() && !given.isEmpty() && !earlier.equalsIgnoreCase(given)) {
      table.refuse(
          row,
          BUYER,
          "has another %s in an earlier row; give each person an id of their own"
              .formatted(byEmail ? "email" : "name"));
    }
    known.setName(known.getName().isEmpty() ? result.getName() : known.getName());
    known.setEmail(known.getEmail().isEmpty() ? result.getEmail() : known.getEmail());
  }
}
