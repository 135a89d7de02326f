package gavel.catalogue;

import static gavel.catalogue.Field.Use.MAPPED;
import static gavel.catalogue.Field.Use.OPTIONAL;
import static gavel.catalogue.Field.Use.REQUIRED;

import gavel.protocol.auction.AmountBasis;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.SaleView;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads a sale's bidders from a house's spreadsheet. An empty cell keeps what the sale has. */
public final class BidderList {
  static final Field BIDDER =
      Field.of(
          "bidder",
          REQUIRED,
          "Bidder, Bidder ID, ID, Username, User ID, Client ID, Client No, Client Number,"
              + " Customer ID, Customer No, Customer Number, Account, Account No, Account Number");
  static final Field NAME =
      Field.of("name", OPTIONAL, "Name, Full Name, Bidder Name, Client Name, Customer Name");
  static final Field FIRST_NAME =
      Field.of("first_name", OPTIONAL, "First Name, Forename, Given Name");
  static final Field LAST_NAME = Field.of("last_name", OPTIONAL, "Last Name, Surname, Family Name");
  static final Field EMAIL = Field.of("email", OPTIONAL, "Email, Email Address");
  static final Field PADDLE =
      Field.of("paddle", OPTIONAL, "Paddle, Paddle No, Paddle Number, PaddleNum");
  private static final Field STATUS =
      Field.of("status", OPTIONAL, "Status, Approved, Approval, Approval Status, Registration");
  private static final Field APPROVED = Field.of("approved", MAPPED, "Approved");
  private static final Field BARRED = Field.of("barred", MAPPED, "Barred");
  private static final Field LIMIT =
      Field.of("limit", OPTIONAL, "Limit, Spending Limit, Credit Limit, Bid Limit, Bidding Limit");
  private static final Field CONSIGNOR =
      Field.of(
          "consignor", OPTIONAL, "Consignor, Consigner, Seller Code, " + Catalogue.CODE_HEADINGS);

  private static final Field BUYER_CLASS =
      Field.of("buyer_class", OPTIONAL, "Buyer Class, Tax Class");
  private static final List<Field> FIELDS =
      List.of(
          BIDDER,
          NAME,
          FIRST_NAME,
          LAST_NAME,
          EMAIL,
          PADDLE,
          STATUS,
          APPROVED,
          BARRED,
          LIMIT,
          CONSIGNOR,
          BUYER_CLASS,
          Amounts.CURRENCY);
  private static final Set<String> NO_LIMIT = Set.of("none", "no limit", "unlimited");
  private static final Set<String> YES = Set.of("yes", "y", "true", "1");
  private static final Set<String> NO = Set.of("no", "n", "false", "0");
  private static final Pattern BETWEEN_WORDS = Pattern.compile(" or |[^\\p{L}\\d]");

  private final Table table;
  private final Amounts amounts;
  private final Ids ids;
  private final Ids codes;
  private final Map<Integer, Integer> paddleRows = new HashMap<>();

  /** A sale has no revision until its shard can read the mark. */
  private final boolean marksHalfNames;

  private final boolean marksUnbarred;

  /** A yes under any other heading may as well bar a bidder as approve them. */
  private final boolean headedAsStatus;

  private BidderList(Table table, SaleView sale, Hints hints) {
    this.table = table;
    marksHalfNames = sale.getRevision() != 0;
    amounts = new Amounts(table, List.of(LIMIT), sale, hints);
    ids = new Ids(table, BIDDER, amounts, /* lots= */ false);
    codes = new Ids(table, CONSIGNOR, amounts, /* lots= */ false);
    marksUnbarred = sale.getWeighsCells();
    if (amounts.basis() != AmountBasis.AS_PRICED) {
      table.refuse(table.header(), LIMIT, "may not be for the whole sale, as a bidder's limit is");
    }
    headedAsStatus =
        table.columns().isHeadedAs(STATUS)
            && remarksOnlyAnswers(table.cell(table.header(), STATUS));
    if (table.has(NAME)) {
      table.columns().ignore(FIRST_NAME, LAST_NAME);
    }
  }

  /** The file's bidders, in its order. */
  public static Listing<BidderSpec> read(byte[] file, SaleView sale, Hints hints) throws BadFile {
    List<Field> fields =
        Catalogue.fieldsOfSale(FIELDS, BUYER_CLASS, sale.getTerms().getBuyerClassesCount(), hints);
    Table table =
        Table.read(file, hints, new Headings(fields, Platform.OF_BIDDER_LISTS, hints.columns()));
    table.refuseDataAbove(BIDDER, _ -> true);
    var list = new BidderList(table, sale, hints);
    List<BidderSpec> bidders = table.rows().stream().map(list::bidder).toList();
    var put =
        PutBidders.newBuilder().addAllBidders(bidders).setFromFile(true).setOnEdits(hints.edits());
    return new Listing<>(
        table,
        table.rows(),
        bidders,
        Command.newBuilder().setPutBidders(put),
        (read, _) -> Preview.ofBidders(read, sale));
  }

  /** True of "Approved (Y/N)", and not of "Status (blocked?)". */
  private static boolean remarksOnlyAnswers(SheetCell heading) {
    return BETWEEN_WORDS
        .splitAsStream(Headings.remark(heading.text()).toLowerCase(Locale.ROOT))
        .allMatch(word -> word.isEmpty() || YES.contains(word) || NO.contains(word));
  }

  /** From the column of whole names, or else from those of first and last names. */
  static String name(Table table, Row row, Field whole) {
    return table.has(whole)
        ? table.line(row, whole)
        : (table.line(row, FIRST_NAME) + " " + table.line(row, LAST_NAME)).strip();
  }

  private BidderSpec bidder(Row row) {
    String name = name(table, row, NAME);
    BidderSpec.Builder bidder =
        BidderSpec.newBuilder()
            .setBidder(ids.of(row))
            .setName(name)
            .setEmail(table.text(row, EMAIL));
    if (marksHalfNames && !name.isEmpty() && isHalfName(row)) {
      boolean first = table.cell(row, LAST_NAME).isEmpty();
      bidder.setHalfName(true).setHalf(first ? BidderSpec.Half.FIRST : BidderSpec.Half.LAST);
    }
    table.value(row, PADDLE, cell -> bidder.setPaddle(paddle(cell, row)));
    table.value(row, CONSIGNOR, cell -> withConsignor(bidder, cell));
    table.value(
        row, BUYER_CLASS, cell -> bidder.setBuyerClass(cell.text().toLowerCase(Locale.ROOT)));
    table.value(row, STATUS, cell -> bidder.setStatus(status(cell)));
    table.value(
        row,
        LIMIT,
        cell ->
            NO_LIMIT.contains(cell.word())
                ? bidder.setClearLimit(true)
                : bidder.setLimit(amounts.read(cell)));
    amounts.requireOurCurrency(row);
    for (int column : table.columns().of(APPROVED.name())) {
      if (row.cell(column).isEmpty()) {
        // A new bidder would be approved, though a blank among ticks is usually a no.
        table.refuse(row, column, "must say yes or no");
      }
      table.value(row, column, APPROVED, cell -> isYes(cell) ? approve(bidder) : decline(bidder));
    }
    for (int column : table.columns().of(BARRED.name())) {
      if (row.cell(column).isEmpty()) {
        bidder.setUnbarred(marksUnbarred);
      }
      table.value(
          row,
          column,
          BARRED,
          cell -> isYes(cell) ? decline(bidder) : bidder.setUnbarred(marksUnbarred));
    }
    return bidder.build();
  }

  /** Where a row's columns disagree, the one that keeps the bidder out counts. */
  private static BidderSpec.Builder approve(BidderSpec.Builder bidder) {
    return bidder.getStatus() == RegistrationStatus.UNREGISTERED
        ? bidder.setStatus(RegistrationStatus.APPROVED)
        : bidder;
  }

  private static BidderSpec.Builder decline(BidderSpec.Builder bidder) {
    return bidder.setStatus(RegistrationStatus.DECLINED);
  }

  /** A placeholder would match the catalogue's, and make the bidder the seller of those lots. */
  private BidderSpec.Builder withConsignor(BidderSpec.Builder bidder, SheetCell cell)
      throws Unreadable {
    if (Placeholders.mayBeYesOrNo(cell)) {
      throw new Unreadable(
          "may be a yes or no; give the catalogue's code for this seller, clear this, or skip"
              + " the column");
    }
    return Placeholders.saysNone(cell) ? bidder : bidder.setConsignor(codes.seller(cell));
  }

  private boolean isHalfName(Row row) {
    return !table.has(NAME)
        && (table.cell(row, FIRST_NAME).isEmpty() || table.cell(row, LAST_NAME).isEmpty());
  }

  static int paddle(SheetCell cell) throws Unreadable {
    String digits = cell.bare();
    if (!digits.matches("0*[1-9]\\d{0,8}")) {
      throw new Unreadable("is not a paddle number from 1 to 999999999");
    }
    return Integer.parseInt(digits);
  }

  private int paddle(SheetCell cell, Row row) throws Unreadable {
    int paddle = paddle(cell);
    Integer earlier = paddleRows.putIfAbsent(paddle, row.number());
    if (earlier != null) {
      throw new Unreadable("is already in row " + earlier);
    }
    return paddle;
  }

  private RegistrationStatus status(SheetCell cell) throws Unreadable {
    if (YES.contains(cell.word()) || NO.contains(cell.word())) {
      if (!headedAsStatus) {
        throw new Unreadable("may approve or bar the bidder; map the column to Approved or Barred");
      }
      return isYes(cell) ? RegistrationStatus.APPROVED : RegistrationStatus.DECLINED;
    }
    return switch (cell.word()) {
      case "approved", "accepted" -> RegistrationStatus.APPROVED;
      case "pending", "waiting" -> RegistrationStatus.PENDING;
      case "declined", "rejected", "blocked" -> RegistrationStatus.DECLINED;
      default -> throw new Unreadable("is not approved, pending or declined");
    };
  }

  static boolean isYes(SheetCell cell) throws Unreadable {
    if (!YES.contains(cell.word()) && !NO.contains(cell.word())) {
      throw new Unreadable("is not yes or no");
    }
    return YES.contains(cell.word());
  }
}
