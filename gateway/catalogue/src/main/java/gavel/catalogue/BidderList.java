package gavel.catalogue;

import static gavel.catalogue.Field.Use.GUARDED;
import static gavel.catalogue.Field.Use.OPTIONAL;
import static gavel.catalogue.Field.Use.REQUIRED;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.SaleView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a sale's bidders from a house's spreadsheet. An empty cell keeps what the sale has. */
public final class BidderList {
  private static final Field BIDDER =
      Field.of(
          "bidder",
          REQUIRED,
          "Bidder, Bidder ID, ID, Username, User ID, Client ID, Client No, Client Number,"
              + " Customer ID, Customer No, Customer Number, Account, Account No, Account Number");
  private static final Field NAME =
      Field.of("name", OPTIONAL, "Name, Full Name, Bidder Name, Client Name, Customer Name");
  private static final Field FIRST_NAME =
      Field.of("first_name", OPTIONAL, "First Name, Forename, Given Name");
  private static final Field LAST_NAME =
      Field.of("last_name", OPTIONAL, "Last Name, Surname, Family Name");
  private static final Field EMAIL = Field.of("email", OPTIONAL, "Email, Email Address");
  private static final Field PADDLE =
      Field.of("paddle", OPTIONAL, "Paddle, Paddle No, Paddle Number, PaddleNum");
  private static final Field STATUS =
      Field.of("status", GUARDED, "Status, Approved, Approval, Approval Status, Registration");
  private static final Field LIMIT =
      Field.of("limit", GUARDED, "Limit, Spending Limit, Credit Limit, Bid Limit, Bidding Limit");
  private static final Field CONSIGNOR =
      Field.of(
          "consignor", OPTIONAL, "Consignor, Consigner, Seller Code, " + Catalogue.CODE_HEADINGS);

  private static final Headings HEADINGS =
      new Headings(
          BIDDER,
          NAME,
          FIRST_NAME,
          LAST_NAME,
          EMAIL,
          PADDLE,
          STATUS,
          LIMIT,
          CONSIGNOR,
          Amounts.CURRENCY);
  private static final Set<String> NO_LIMIT = Set.of("none", "no limit", "unlimited");

  private static final Pattern NO_CONSIGNOR =
      Pattern.compile("(?i)n/a|n\\.a\\.?|not applicable|none|null|nil|[-–—?]+");

  /** Marks that may say whether the bidder sells, and not under which code. */
  private static final Pattern YES_OR_NO =
      Pattern.compile("(?i)y(es)?|no?|na|true|false|x|0([.,]0+)?");

  /** Headings that may be a status, but may as well be a date or a name. */
  private static final Pattern LIKE_STATUS =
      Pattern.compile("(?i)approv|registration|declin|block|banned|suspend");

  /** Headings under which any mark but a no may keep a bidder out. */
  private static final Pattern LIKE_BAR =
      Pattern.compile(
          "(?i)(?<!un|not|not[ _])(declined|rejected|denied|refused|blocked|banned|barred|suspended"
              + "|bl[ao]ck.?list|(not|non|un|dis).?approved|do.?not.?bid|(?<![a-z])ban(?![a-z]))");

  private static final Pattern NO_BAR =
      Pattern.compile("(?i)|no?|f|false|0([.,]0+)?|none|n/?a|null|not blocked|[-–—]");

  /** Headings about what a bidder may be sent, such as Declined Marketing. */
  private static final Pattern ABOUT_MESSAGES =
      Pattern.compile("(?i)marketing|e.?mail|mailing|newsletter|sms");

  private final Table table;
  private final List<Integer> bars = new ArrayList<>();
  private final Amounts amounts;
  private final Ids ids;
  private final Map<Integer, Integer> paddleRows = new HashMap<>();

  /** A sale has no revision until its shard can read the mark. */
  private final boolean marksHalfNames;

  private BidderList(Table table, SaleView sale, Hints hints) {
    this.table = table;
    marksHalfNames = sale.getRevision() != 0;
    amounts = new Amounts(table, List.of(LIMIT), sale, hints);
    ids = new Ids(table, BIDDER, /* lots= */ false);
    for (int column : table.ignored()) {
      boolean bar = LIKE_BAR.matcher(table.name(column)).find();
      if (bar && ABOUT_MESSAGES.matcher(table.name(column)).find()) {
        continue;
      }
      if (!table.has(STATUS) && mayBeStatus(column)) {
        table.refuseHeading(
            column,
            "may be the Status, or its reverse; write approved or declined under Status, or rename"
                + " this");
      } else if (bar) {
        bars.add(column);
      }
    }
    if (table.has(NAME)) {
      table.ignore(FIRST_NAME, LAST_NAME);
    }
  }

  private boolean mayBeStatus(int column) {
    return LIKE_STATUS.matcher(table.name(column)).find()
        && table.rows().stream()
            .map(row -> row.cell(column).word())
            .anyMatch(word -> !word.equals("1") && status(word) != null);
  }

  /** The file's bidders, in its order. */
  public static Listing<BidderSpec> read(byte[] file, SaleView sale, Hints hints) throws BadFile {
    Table table = Table.read(file, hints, HEADINGS);
    var list = new BidderList(table, sale, hints);
    List<BidderSpec> bidders = table.rows().stream().map(list::bidder).toList();
    var put = PutBidders.newBuilder().addAllBidders(bidders).setFromFile(true);
    return new Listing<>(table, table.rows(), bidders, Command.newBuilder().setPutBidders(put));
  }

  private BidderSpec bidder(Row row) {
    String name =
        table.has(NAME)
            ? table.line(row, NAME)
            : (table.line(row, FIRST_NAME) + " " + table.line(row, LAST_NAME)).strip();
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
    table.value(row, STATUS, cell -> bidder.setStatus(status(cell)));
    table.value(
        row,
        LIMIT,
        cell ->
            NO_LIMIT.contains(cell.word())
                ? bidder.setClearLimit(true)
                : bidder.setLimit(amounts.read(cell)));
    amounts.requireOurCurrency(row);
    for (int column : bars) {
      if (!NO_BAR.matcher(row.cell(column).text()).matches()
          && (bidder.getStatus() == RegistrationStatus.UNREGISTERED
              || bidder.getStatus() == RegistrationStatus.APPROVED)) {
        table.refuse(
            row,
            column,
            "may bar this bidder; give the status declined, clear this, or rename the column");
      }
    }
    return bidder.build();
  }

  /** A placeholder would match the catalogue's, and make the bidder the seller of those lots. */
  private static BidderSpec.Builder withConsignor(BidderSpec.Builder bidder, Cell cell)
      throws Unreadable {
    if (YES_OR_NO.matcher(cell.text()).matches()) {
      throw new Unreadable(
          "may be a yes or no; give the catalogue's code for this seller, clear this, or rename"
              + " the column");
    }
    return NO_CONSIGNOR.matcher(cell.text()).matches()
        ? bidder
        : bidder.setConsignor(Ids.code(cell));
  }

  private boolean isHalfName(Row row) {
    return !table.has(NAME)
        && (table.cell(row, FIRST_NAME).isEmpty() || table.cell(row, LAST_NAME).isEmpty());
  }

  private int paddle(Cell cell, Row row) throws Unreadable {
    String digits = cell.bare();
    if (!digits.matches("0*[1-9]\\d{0,8}")) {
      throw new Unreadable("is not a paddle number from 1 to 999999999");
    }
    int paddle = Integer.parseInt(digits);
    Integer earlier = paddleRows.putIfAbsent(paddle, row.number());
    if (earlier != null) {
      throw new Unreadable("is already in row " + earlier);
    }
    return paddle;
  }

  private static RegistrationStatus status(Cell cell) throws Unreadable {
    RegistrationStatus status = status(cell.word());
    if (status == null) {
      throw new Unreadable("is not approved, pending or declined");
    }
    return status;
  }

  private static @Nullable RegistrationStatus status(String word) {
    return switch (word) {
      case "approved", "accepted", "yes", "y", "true", "1" -> RegistrationStatus.APPROVED;
      case "pending", "waiting" -> RegistrationStatus.PENDING;
      case "declined", "rejected", "blocked", "no", "n", "false", "0" ->
          RegistrationStatus.DECLINED;
      default -> null;
    };
  }
}
