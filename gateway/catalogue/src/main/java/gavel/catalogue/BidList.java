package gavel.catalogue;

import static gavel.catalogue.Field.Use.OPTIONAL;
import static gavel.catalogue.Field.Use.REQUIRED;

import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.SaleView;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Reads the bids that clients have left with a house. Each is a maximum unless it says otherwise.
 */
public final class BidList {
  private static final Field LOT = Catalogue.LOT;
  static final Field BIDDER = new Field("bidder", OPTIONAL, BidderList.BIDDER.headings());
  static final Field PADDLE = BidderList.PADDLE;
  private static final Field AMOUNT =
      Field.of(
          "amount",
          REQUIRED,
          "Amount, Bid, Bid Amount, Maximum, Maximum Bid, Max Bid, Max, Commission Bid, Absentee Bid");
  private static final Field KIND = Field.of("kind", OPTIONAL, "Kind");
  private static final Field SOURCE = Field.of("source", OPTIONAL, "Source, Bid Type");
  private static final Field PLUS_ONE = Field.of("plus_one", OPTIONAL, "Plus One, Plus 1");
  private static final Field EITHER_OR =
      Field.of("either_or", OPTIONAL, "Either/Or, Either/Or Group, Or Group");
  private static final Field BUY = Field.of("buy", OPTIONAL, "Lots To Buy");
  private static final List<Field> FIELDS =
      List.of(
          LOT, BIDDER, PADDLE, AMOUNT, KIND, SOURCE, PLUS_ONE, EITHER_OR, BUY, Amounts.CURRENCY);

  /** A heading whose sign or remark is all that tells it from a plain Bidder. */
  private static final Pattern NUMBERED =
      Pattern.compile("(?s)(?=.*[#№(\\[])\\P{L}*bidder(?!\\P{L}*id).*");

  private static final String YES_OR_NO =
      "may be a yes or no; give the bids of one group the same name, such as A, and leave the others empty";

  private final Table table;
  private final Amounts amounts;
  private final Ids lots;
  private final Ids bidders;
  private final boolean marksNumbers;
  private final boolean hasOnlyZerosAndOnes;

  private BidList(Table table, SaleView sale, Hints hints) {
    this.table = table;
    amounts = new Amounts(table, List.of(AMOUNT), sale, hints);
    lots = new Ids(table, LOT, amounts, /* lots= */ true);
    bidders = new Ids(table, BIDDER, amounts, /* lots= */ false);
    marksNumbers = sale.getWeighsCells();
    List<String> groups = table.cells(List.of(EITHER_OR)).map(SheetCell::bare).toList();
    hasOnlyZerosAndOnes =
        groups.contains("0") && groups.stream().allMatch(it -> it.matches("(0|-?1)?"));
  }

  /** The file's bids, in its order. */
  public static Listing<ClientBid> read(byte[] file, SaleView sale, Hints hints) throws BadFile {
    Table table = Table.read(file, hints, new Headings(FIELDS, List.of(), hints.columns()));
    requireClients(table);
    if (table.rows().size() > SizeLimits.MAX_CLIENT_BIDS) {
      throw new BadFile(
          table.rows().get(SizeLimits.MAX_CLIENT_BIDS).number(),
          "a file may have " + SizeLimits.MAX_CLIENT_BIDS + " bids; split it here");
    }
    table.refuseDataAbove(LOT, _ -> true);
    var list = new BidList(table, sale, hints);
    List<ClientBid> bids = table.rows().stream().map(list::bid).toList();
    var command = Command.newBuilder();
    command
        .getClientBidsBuilder()
        .addAllBids(bids)
        .setOnEdits(hints.edits())
        .setBasis(list.amounts.basis());
    return new Listing<>(
        table, table.rows(), bids, command, (read, _) -> Preview.ofBids(read, sale));
  }

  /** A file must say plainly whether it names clients by id or by paddle. */
  static void requireClients(Table table) throws BadFile {
    if (!table.has(BIDDER) && !table.has(PADDLE)) {
      throw new BadFile(
          table.header().number(), "a column must be headed Bidder or Paddle, or be mapped to one");
    }
    if (!table.has(PADDLE)
        && NUMBERED.matcher(table.cell(table.header(), BIDDER).word()).matches()
        && table.cells(List.of(BIDDER)).allMatch(cell -> cell.bare().matches("\\d*"))) {
      table.columns().doubt(BIDDER, "may hold paddles or ids; map it to Paddle or to Bidder");
    }
  }

  private ClientBid bid(Row row) {
    var bid =
        ClientBid.newBuilder()
            .setRow(row.number())
            .setLot(lots.reference(row))
            .setBidder(bidders.reference(row))
            .setLotAsNumber(marksNumbers && lots.mayBeRespelt(row))
            .setBidderAsNumber(marksNumbers && bidders.mayBeRespelt(row))
            .setKind(BidKind.MAX);
    if (table.cell(row, BIDDER).isEmpty() && table.cell(row, PADDLE).isEmpty()) {
      table.add(Fault.ofRow(row.number(), "the row needs a bidder or a paddle"));
    }
    table.value(row, PADDLE, cell -> bid.setPaddle(BidderList.paddle(cell)));
    table.value(row, AMOUNT, cell -> bid.setAmount(amounts.read(cell)));
    table.value(row, KIND, cell -> bid.setKind(kind(cell)));
    table.value(row, SOURCE, cell -> bid.setTelephone(isTelephone(cell)));
    table.value(row, PLUS_ONE, cell -> bid.setPlusOne(BidderList.isYes(cell)));
    table.value(row, EITHER_OR, cell -> bid.setEitherOr(group(cell)));
    table.value(row, BUY, cell -> bid.setBuy(count(cell)));
    amounts.requireOurCurrency(row);
    refuseTicks(row, bid);
    return bid.build();
  }

  /** Among zeros and ones, a 1 may be a yes. */
  private void refuseTicks(Row row, ClientBid.Builder bid) {
    if (hasOnlyZerosAndOnes && !bid.getEitherOr().isEmpty()) {
      table.refuse(row, EITHER_OR, YES_OR_NO);
    }
  }

  /** A column of ticks would make one group of all a client's lots, or two of its yes and no. */
  private static String group(SheetCell cell) throws Unreadable {
    if (Placeholders.saysNone(cell) || cell.bare().equals("0")) {
      return "";
    }
    if (Placeholders.saysUndecided(cell.text())) {
      throw new Unreadable("names no group; give one, such as A, or clear this");
    }
    if (Placeholders.mayBeYesOrNo(cell) || cell.word().matches("or|either/or")) {
      throw new Unreadable(YES_OR_NO);
    }
    return cell.text().toLowerCase(Locale.ROOT);
  }

  private static int count(SheetCell cell) throws Unreadable {
    if (!cell.bare().matches("0|[1-9][0-9]?")) {
      throw new Unreadable("is not a number of lots");
    }
    return Integer.parseInt(cell.bare());
  }

  private static BidKind kind(SheetCell cell) throws Unreadable {
    return switch (cell.word()) {
      case "max", "maximum" -> BidKind.MAX;
      case "exact" -> BidKind.EXACT;
      default -> throw new Unreadable("is not max or exact");
    };
  }

  private static boolean isTelephone(SheetCell cell) throws Unreadable {
    return switch (cell.word()) {
      case "commission", "absentee", "written" -> false;
      case "telephone", "phone" -> true;
      default -> throw new Unreadable("is not commission or telephone");
    };
  }
}
