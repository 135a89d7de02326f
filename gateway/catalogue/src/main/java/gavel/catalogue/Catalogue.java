package gavel.catalogue;

import static gavel.catalogue.Field.Use.CHECKED;
import static gavel.catalogue.Field.Use.MAPPED;
import static gavel.catalogue.Field.Use.OPTIONAL;
import static gavel.catalogue.Field.Use.REPEATED;
import static gavel.catalogue.Field.Use.REQUIRED;

import gavel.auction.state.LotOrder;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Spellings;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a sale's lots from a house's spreadsheet. */
public final class Catalogue {
  /** More headings for a seller's code, here and in a list of bidders. */
  static final String CODE_HEADINGS =
      "Consignor Code, Consignor No, Consignor ID, Seller No, Seller ID, Vendor Code, Vendor No,"
          + " Vendor ID";

  static final Field LOT = Field.of("lot", REQUIRED, "Lot, LotNum, Lot Number, Lot No, Lot Nr");
  private static final Field TITLE =
      Field.of("title", REQUIRED, "Title, Lead, Lot Title, Name, Item Name, Short Description");
  private static final Field OPENING =
      Field.of(
          "opening",
          REQUIRED,
          "Opening, StartPrice, Starting Price, Starting Bid, Start Bid, Opening Bid, Opening Price");
  private static final Field RESERVE = Field.of("reserve", OPTIONAL, "Reserve, Reserve Price");
  private static final Field LOW =
      Field.of(
          "low_estimate",
          OPTIONAL,
          "Low Estimate, LowEst, Est. Min, Est. Low, Estimate Low, Estimate Min, Min Estimate,"
              + " Lower Estimate, Presale Estimate Min");
  private static final Field HIGH =
      Field.of(
          "high_estimate",
          OPTIONAL,
          "High Estimate, HighEst, Est. Max, Est. High, Estimate High, Estimate Max, Max Estimate,"
              + " Upper Estimate, Presale Estimate Max");
  private static final Field ESTIMATE = Field.of("estimate", OPTIONAL, "Estimate, Estimate Range");
  private static final Field ENDS =
      Field.of(
          "ends_at",
          OPTIONAL,
          "Ends At, Ends, End, End Time, Closes, Closes At, Closing, Closing Time, Close Time");
  private static final Field END_DATE =
      Field.of("end_date", OPTIONAL, "End Date, Closing Date, Close Date");
  private static final Field GROUP = Field.of("closing_group", OPTIONAL, "Closing Group");
  private static final Field ZONE = Field.of("zone", CHECKED, "Time Zone, TZ");
  private static final Field DESCRIPTION =
      Field.of("description", OPTIONAL, "Description, Lot Description, Long Description");
  private static final Field CONDITION =
      Field.of("condition", OPTIONAL, "Condition, Condition Report");
  private static final Field CONSIGNOR =
      Field.of("consignor", OPTIONAL, "Consignor, Consigner, Seller, Vendor, Seller Code");
  private static final Field CONSIGNOR_CODE = Field.of("consignor_code", OPTIONAL, CODE_HEADINGS);
  private static final Field TAX_CODE = Field.of("tax_code", OPTIONAL, "Tax Code, VAT Code");
  private static final Field CHARGES = Field.of("charges", OPTIONAL, "Charges, Charge Codes");
  private static final Pattern BETWEEN_CODES = Pattern.compile("[\\s,;]+");

  /** Many files count pieces that are sold together, so a heading alone does not say "each". */
  static final Field QUANTITY = Field.of("quantity", MAPPED, "Quantity");

  private static final Field IMAGES =
      Field.of("images", REPEATED, "Image, Images, ImageFile, Image URL, Photo, Picture");

  private static final Field ATTRIBUTES =
      Field.of(
          "attributes",
          Field.Use.NAMED,
          "Attribute, Artist, Creator, Category, Subcategory, Medium, Materials & Techniques, Style & Period, Origin, Circa, Dimensions");
  private static final Field METADATA =
      Field.of("metadata", Field.Use.NAMED, "Metadata, Stock Number, Stock No, SKU");
  private static final Field NOTICE = Field.of("notice", OPTIONAL, "Saleroom Notice");

  private static final List<Field> FIELDS =
      List.of(
          LOT,
          TITLE,
          OPENING,
          RESERVE,
          LOW,
          HIGH,
          ESTIMATE,
          ENDS,
          END_DATE,
          DESCRIPTION,
          CONDITION,
          CONSIGNOR,
          CONSIGNOR_CODE,
          TAX_CODE,
          CHARGES,
          QUANTITY,
          GROUP,
          IMAGES,
          ATTRIBUTES,
          METADATA,
          NOTICE,
          ZONE,
          Amounts.CURRENCY);

  private static final Pattern THOUSANDS = Pattern.compile("\\d+[.,]?\\d{3}");

  private record Entry(Row row, LotSpec.Builder lot, LotOrder order) {}

  private final Table table;
  private final Amounts amounts;
  private final ClosingTimes times;
  private final Ids ids;
  private final Ids codes;
  private final Field seller;
  private final boolean onesAreMeant;
  private final List<String> attributeNames;
  private final List<String> metadataNames;

  private Catalogue(Table table, SaleView sale, Hints hints) {
    this.table = table;
    amounts = new Amounts(table, List.of(OPENING, RESERVE, LOW, HIGH, ESTIMATE), sale, hints);
    onesAreMeant = onesAreMeant(table.cells(List.of(OPENING)).map(SheetCell::text).toList());
    times = new ClosingTimes(table.cells(List.of(ENDS, END_DATE)), zone(sale, hints), hints);
    ids = new Ids(table, LOT, amounts, /* lots= */ true);
    // Before format 7 a ledger would keep the lot's own spelling beside the usual one.
    attributeNames = table.names(ATTRIBUTES, sale.getGatesFiles());
    metadataNames = table.names(METADATA, sale.getGatesFiles());
    seller = table.has(CONSIGNOR) ? CONSIGNOR : CONSIGNOR_CODE;
    codes = new Ids(table, seller, amounts, /* lots= */ false);
    if (table.has(CONSIGNOR)) {
      table.columns().refuseBeside(CONSIGNOR_CODE, CONSIGNOR);
      table.columns().ignore(CONSIGNOR_CODE);
    }
    if (table.count(QUANTITY) > 1) {
      table.refuse(table.header(), QUANTITY, "is one of several that are mapped to Quantity");
    }
    if (table.has(LOW) && table.has(HIGH)) {
      table.columns().ignore(ESTIMATE);
    } else if (table.has(ESTIMATE) && (table.has(LOW) || table.has(HIGH))) {
      table.refuse(
          table.header(), ESTIMATE, "may be the other end of the range; call it low or high");
    }
    if (sale.getTerms().getKind() != SaleTerms.Kind.TIMED) {
      table.columns().ignore(ENDS, END_DATE, GROUP);
    }
  }

  /** The file's lots: in its order, or for a timed sale in theirs. */
  public static Listing<LotSpec> read(byte[] file, SaleView sale, Hints hints) throws BadFile {
    List<Field> fields = fieldsOfSale(FIELDS, CHARGES, sale.getTerms().getChargesCount(), hints);
    Table table =
        Table.read(file, hints, new Headings(fields, Platform.OF_CATALOGUES, hints.columns()));
    table.refuseDataAbove(LOT, row -> mayBeLot(table, row));
    var catalogue = new Catalogue(table, sale, hints);
    var entries = new ArrayList<Entry>();
    for (Row row : table.rows()) {
      LotSpec.Builder lot = catalogue.lot(row);
      entries.add(new Entry(row, lot, new LotOrder(lot.getLot())));
    }
    markDistinct(entries);
    if (!entries.getLast().lot().getLot().isEmpty()) {
      catalogue.refuseFooter(entries);
    }
    catalogue.refuseCutReserve(entries);
    CatalogueFile.Builder about =
        catalogue.columns().setOnEdits(hints.edits()).setBasis(catalogue.amounts.basis());
    about.setOverlooksQuantities(
        sale.getWeighsCells() && !table.columns().overlooked(QUANTITY).isEmpty());
    if (sale.getTerms().getKind() == SaleTerms.Kind.TIMED) {
      catalogue.schedule(entries, sale, hints, about);
    }
    List<LotSpec> lots = entries.stream().map(entry -> entry.lot().build()).toList();
    var put = PutLots.newBuilder().addAllLots(lots).setFile(about);
    List<Row> rows = entries.stream().map(Entry::row).toList();
    ZoneId zone = Objects.requireNonNullElse(zone(sale, hints), ZoneId.of("UTC"));
    long firstClose = about.getFirstClose();
    return new Listing<>(
        table,
        rows,
        lots,
        Command.newBuilder().setPutLots(put),
        (read, ends) -> Preview.ofLots(read, sale, zone, firstClose, ends));
  }

  /**
   * Where the sale has none of a field's codes, its heading is one of those that may be skipped.
   */
  static List<Field> fieldsOfSale(List<Field> all, Field ofCodes, int codes, Hints hints) {
    return codes == 0 && hints.columns().skipsUnknown()
        ? all.stream().filter(field -> !field.equals(ofCodes)).toList()
        : all;
  }

  /** A lot has an amount, and a number too if the file's lots are numbered. */
  private static boolean mayBeLot(Table table, Row row) {
    return table.cell(row, OPENING).hasDigit()
        && (table.cell(row, LOT).hasDigit()
            || !table.cells(List.of(LOT)).allMatch(SheetCell::hasDigit));
  }

  /**
   * A row of sums, in any language, has a word among numbered lots. It has no word for its title,
   * or its opening is the sum of the others.
   */
  private void refuseFooter(List<Entry> entries) {
    Row last = table.rows().getLast();
    SheetCell title = table.cell(last, TITLE);
    long all = entries.stream().mapToLong(entry -> entry.lot().getOpening()).sum();
    boolean addsUp =
        entries.size() > 2 && all > 0 && all == 2 * entries.getLast().lot().getOpening();
    boolean counts = title.hasDigit() && title.text().chars().noneMatch(Character::isLetter);
    if (entries.size() > 1
        && (addsUp || counts)
        && table.cells(List.of(LOT)).filter(cell -> !cell.hasDigit()).count() == 1
        && !table.cell(last, LOT).hasDigit()) {
      table.refuse(
          last,
          LOT,
          "may head a row of totals; delete it, or "
              + (counts ? "give the lot a title" : "move the lot further up"));
    }
  }

  /** A file that stops inside its last cell makes 12 of 1200, and the lot would have no reserve. */
  private void refuseCutReserve(List<Entry> entries) {
    List<Row> useless =
        entries.stream()
            .filter(
                it -> it.lot().getReserve() > 0 && it.lot().getReserve() < it.lot().getOpening())
            .map(Entry::row)
            .toList();
    if (useless.size() == 1 && table.stopsIn(useless.getFirst(), RESERVE)) {
      table.refuse(
          useless.getFirst(),
          RESERVE,
          "is below the opening, and may have been cut short; if the file is whole, end the line");
    }
  }

  /** A file that has both 1.1 and 1.10 means two lots. */
  private static void markDistinct(List<Entry> entries) {
    Map<String, LotSpec.Builder> byNumber = new HashMap<>();
    for (Entry entry : entries) {
      LotSpec.Builder other = byNumber.put(Spellings.trimmed(entry.lot().getLot()), entry.lot());
      if (other != null) {
        other.setDistinct(true);
        entry.lot().setDistinct(true);
      }
    }
  }

  /** Says which fields the file has no column for, so that the sale's lots keep them. */
  private CatalogueFile.Builder columns() {
    var about = CatalogueFile.newBuilder().setImageColumns(table.count(IMAGES));
    about.setHasQuantities(table.has(QUANTITY)).setHasCharges(table.has(CHARGES));
    about
        .addAllAttributeNames(attributeNames)
        .addAllMetadataNames(metadataNames)
        .setHasNotices(table.has(NOTICE));
    boolean range = table.has(ESTIMATE) && !table.has(LOW) && !table.has(HIGH);
    for (Field field : List.of(RESERVE, LOW, HIGH, DESCRIPTION, CONDITION, CONSIGNOR, TAX_CODE)) {
      if (!table.has(field.equals(CONSIGNOR) ? seller : field)
          && !(range && List.of(LOW, HIGH).contains(field))) {
        about.addAbsent(LotSpec.getDescriptor().findFieldByName(field.name()).getNumber());
      }
    }
    return about;
  }

  private static @Nullable ZoneId zone(SaleView sale, Hints hints) {
    String ofSale = sale.getTerms().getTimeZone();
    return hints.zone() != null || ofSale.isEmpty() ? hints.zone() : ZoneId.of(ofSale);
  }

  private List<String> charges(Row row) {
    return BETWEEN_CODES
        .splitAsStream(table.text(row, CHARGES).toLowerCase(Locale.ROOT))
        .filter(code -> !code.isEmpty())
        .sorted()
        .toList();
  }

  private LotSpec.Builder lot(Row row) {
    LotSpec.Builder lot =
        LotSpec.newBuilder()
            .setLot(ids.of(row))
            .setTitle(table.line(row, TITLE))
            .setOpening(amount(row, OPENING, this::opening))
            .setReserve(amount(row, RESERVE, amounts::optional))
            .setDescription(table.text(row, DESCRIPTION))
            .setCondition(table.text(row, CONDITION))
            .setConsignor(Objects.requireNonNullElse(table.value(row, seller, codes::seller), ""))
            .setTaxCode(table.text(row, TAX_CODE))
            .addAllCharges(charges(row))
            .setQuantity(
                Objects.requireNonNullElse(table.value(row, QUANTITY, Catalogue::quantity), 0))
            .addAllAttributes(
                table.namedValues(row, ATTRIBUTES, attributeNames, cell -> Ids.asShown(cell, true)))
            .addAllMetadata(
                table.namedValues(row, METADATA, metadataNames, cell -> Ids.asShown(cell, false)))
            .setNotice(Table.unlessNone(table.text(row, NOTICE)))
            .addAllImages(table.texts(row, IMAGES));
    if (table.has(LOW) || table.has(HIGH)) {
      lot.setLowEstimate(amount(row, LOW, amounts::optional));
      lot.setHighEstimate(amount(row, HIGH, amounts::optional));
    } else {
      table.value(row, ESTIMATE, cell -> withRange(lot, cell));
    }
    requireThousands(row, lot);
    if (lot.getHighEstimate() != 0 && lot.getLowEstimate() > lot.getHighEstimate()) {
      table.refuse(row, table.has(LOW) ? LOW : ESTIMATE, "is above the high estimate");
    }
    amounts.requireOurCurrency(row);
    return lot;
  }

  /** An opening is often far below the lot's worth. Its other amounts are close to each other. */
  private void requireThousands(Row row, LotSpec.Builder lot) {
    Map<Field, Long> read =
        Map.of(
            OPENING, lot.getOpening(),
            RESERVE, lot.getReserve(),
            LOW, lot.getLowEstimate(),
            HIGH, lot.getHighEstimate(),
            ESTIMATE, lot.getHighEstimate());
    long worth = amounts.largestUnconverted(row, read);
    if (!table.cell(row, OPENING).text().equals("1") || !onesAreMeant) {
      amounts.requireThousands(row, OPENING, lot.getOpening(), worth);
    }
    for (Field field : List.of(RESERVE, LOW, HIGH)) {
      amounts.requireThousands(row, field, read.getOrDefault(field, 0L), 2 * worth);
    }
  }

  /** Lots of any worth are started at 1, but a few 1s and no thousands may once have been 1,000. */
  private static boolean onesAreMeant(List<String> openings) {
    return 2 * Collections.frequency(openings, "1") > openings.size()
        || openings.stream().anyMatch(THOUSANDS.asMatchPredicate());
  }

  private long amount(Row row, Field field, Table.Reader<Long> reader) {
    return Objects.requireNonNullElse(table.value(row, field, reader), 0L);
  }

  private long opening(SheetCell cell) throws Unreadable {
    long opening = amounts.read(cell);
    if (opening == 0) {
      throw new Unreadable("must be more than nothing");
    }
    return opening;
  }

  /** One piece is a lot like any other. */
  private static int quantity(SheetCell cell) throws Unreadable {
    int quantity = cell.bare().matches("[0-9]{1,9}") ? Integer.parseInt(cell.bare()) : 0;
    if (quantity < 1 || quantity > SizeLimits.MAX_QUANTITY) {
      throw new Unreadable("must be a whole number from 1 to " + SizeLimits.MAX_QUANTITY);
    }
    return quantity == 1 ? 0 : quantity;
  }

  private LotSpec.Builder withRange(LotSpec.Builder lot, SheetCell cell) throws Unreadable {
    List<SheetCell> ends = Amounts.ends(cell).toList();
    if (ends.isEmpty() || ends.size() > 2) {
      throw new Unreadable("is not a range such as 200-300");
    }
    long low = Objects.requireNonNullElse(amounts.optional(ends.getFirst()), 0L);
    long high = Objects.requireNonNullElse(amounts.optional(ends.getLast()), 0L);
    // As in 3-500 and 8-12,000.
    if (low > 0 && low * 100 < high) {
      throw new Unreadable("may have left the zeros off its low end; write both ends in full");
    }
    return lot.setLowEstimate(low).setHighEstimate(high);
  }

  /** Reads the lots' own times. The sale gives the others theirs, in the order of lot numbers. */
  private void schedule(
      List<Entry> entries, SaleView sale, Hints hints, CatalogueFile.Builder about) {
    about.setHasClosingGroups(table.has(GROUP));
    Long first = firstClose(hints);
    Duration gap = hints.gap();
    if (first != null) {
      // A sale has no revision until its shard can read the mark.
      about.setFirstClose(first).setGuardsTurn(gap == null && sale.getRevision() != 0);
    } else if (sale.getLots() == 0 && !table.has(ENDS) && !table.has(END_DATE)) {
      table.add(Fault.ofRow(0, "a timed sale needs a first close, or a column headed Ends At"));
    }
    if (gap != null) {
      about.setGapMs(gap.toMillis());
    }
    entries.sort(Comparator.comparing(Entry::order));
    Row header = table.header();
    StatedZone headed =
        StatedZone.in(Headings.remark(table.cell(header, END_DATE).text()))
            .and(StatedZone.in(Headings.remark(table.cell(header, ENDS).text())));
    for (Row row : table.above()) {
      headed = headed.and(StatedZone.in(table.labelled(row, ZONE)));
    }
    StatedZone ofFile = headed;
    boolean ticked =
        table
            .cells(List.of(GROUP))
            .allMatch(c -> c.isEmpty() || Placeholders.saysNone(c) || Placeholders.mayBeYesOrNo(c));
    Map<SheetCell, StatedZone> zones = new HashMap<>();
    Map<String, StatedZone> zonesOfFormats = new HashMap<>();
    for (Entry entry : entries) {
      Row row = entry.row();
      entry.lot().setClosingGroup(group(row, ticked));
      if (!table.cell(row, ENDS).isEmpty() || !table.cell(row, END_DATE).isEmpty()) {
        StatedZone stated =
            zones.computeIfAbsent(
                table.cell(row, ZONE), cell -> ofFile.and(StatedZone.in(cell.text())));
        String formats = table.cell(row, END_DATE).unit() + " " + table.cell(row, ENDS).unit();
        StatedZone shown = zonesOfFormats.computeIfAbsent(formats, StatedZone::inFormat);
        entry.lot().setEndsAt(ownTime(row, stated.and(shown)));
      }
    }
    linkGroups(entries);
  }

  /** A time in one row of a group is that of its rows which have none. */
  private void linkGroups(List<Entry> entries) {
    Map<String, String> spellings = new HashMap<>();
    Map<String, Long> ends = new HashMap<>();
    for (Entry entry : entries) {
      String group = entry.lot().getClosingGroup();
      String other = spellings.putIfAbsent(table.cell(entry.row(), GROUP).word(), group);
      if (other != null && !other.equals(group) && other.equalsIgnoreCase(group)) {
        table.refuse(
            entry.row(),
            GROUP,
            "would be another group than " + Faults.quote(other) + "; spell them alike");
      }
      if (!group.isEmpty() && entry.lot().getEndsAt() != 0) {
        ends.putIfAbsent(group, entry.lot().getEndsAt());
      }
    }
    for (Entry entry : entries) {
      if (entry.lot().getEndsAt() == 0) {
        entry.lot().setEndsAt(ends.getOrDefault(entry.lot().getClosingGroup(), 0L));
      }
    }
  }

  /**
   * A placeholder would tie unrelated lots together.
   *
   * @param ticked whether the column has nothing but yes and no, so that N is no group's letter
   */
  private String group(Row row, boolean ticked) {
    SheetCell cell = table.cell(row, GROUP);
    boolean letter = cell.text().length() == 1 && !cell.hasDigit();
    if (Placeholders.mayBeYesOrNo(cell) && (ticked || !letter)) {
      table.refuse(row, GROUP, "may be a yes or no; name the group, or clear this");
    }
    return Placeholders.saysNone(cell) ? "" : table.line(row, GROUP);
  }

  private @Nullable Long firstClose(Hints hints) {
    String text = hints.firstClose();
    try {
      return text == null ? null : times.read(text, StatedZone.NONE);
    } catch (Unreadable e) {
      table.add(Fault.ofRow(0, "the first close \"" + text + "\" " + e.getMessage()));
      return 0L;
    }
  }

  /** The date and the time of day may be in one column or in two. */
  private long ownTime(Row row, StatedZone stated) {
    String written =
        (table.cell(row, END_DATE).text() + " " + table.cell(row, ENDS).text()).strip();
    Field blamed = table.cell(row, END_DATE).isEmpty() ? ENDS : END_DATE;
    Table.Reader<Long> reader =
        cell -> {
          times.requireUnswapped(cell);
          return times.read(written, stated);
        };
    return Objects.requireNonNullElse(table.value(row, blamed, reader), 0L);
  }
}
