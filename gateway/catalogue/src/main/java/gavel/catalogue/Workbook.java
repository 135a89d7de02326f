package gavel.catalogue;

import static java.lang.Integer.parseInt;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.dhatim.fastexcel.reader.CellType;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** Reads the one sheet of an xlsx file that has the wanted header. */
final class Workbook {
  private static final long MAX_UNPACKED_BYTES = 256L << 20;

  /** Excel shows 15 digits. Any beyond them are the noise of binary fractions. */
  private static final MathContext SHOWN_DIGITS = new MathContext(15);

  /** How a workbook writes a character that XML cannot hold, or would not keep. */
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

  /**
   * A sheet's rows, and the names of the visible sheets with any that nobody chose to leave out.
   */
  record Chosen(List<Row> rows, List<String> others) {}

  private final ZipFile zip;
  private final WorkbookScan scan;
  private final Map<String, NumberFormat> formats = new HashMap<>();

  private Workbook(ZipFile zip) throws IOException, BadFile {
    this.zip = zip;
    scan = new WorkbookScan(zip);
  }

  static boolean isOne(byte[] file) {
    return file.length >= 8
        && (ReadableWorkbook.isOOXMLZipHeader(file) || ReadableWorkbook.isOLE2Header(file));
  }

  static Chosen read(byte[] file, @Nullable String sheet, Headings headings) throws BadFile {
    if (ReadableWorkbook.isOLE2Header(file)) {
      throw new BadFile(
          0, "this is an old .xls workbook, or has a password; save it as plain xlsx");
    }
    try (ZipFile zip = ZipFile.builder().setByteArray(file).get()) {
      requireSound(zip);
      var workbook = new Workbook(zip);
      boolean styled =
          Collections.list(zip.getEntries()).stream()
              .anyMatch(entry -> entry.getName().toLowerCase(Locale.ROOT).contains("styles"));
      var options =
          new ReadingOptions(/* withCellFormat= */ styled, /* cellInErrorIfParseError= */ true);
      try (var book = new ReadableWorkbook(new ByteArrayInputStream(file), options)) {
        return workbook.read(book.getSheets().toList(), sheet, headings);
      }
    } catch (IOException | XMLStreamException | RuntimeException e) {
      // The library reports damage with exceptions of many kinds.
      throw new BadFile(0, "the file is damaged, or is not an xlsx workbook; save it again");
    }
  }

  /**
   * A small zip file can unpack to more than a gateway's memory, and may lie about its size. The
   * library checks no checksum, so one flipped bit could change a price.
   */
  private static void requireSound(ZipFile zip) throws IOException, BadFile {
    long room = MAX_UNPACKED_BYTES;
    for (var entries = zip.getEntries(); entries.hasMoreElements(); ) {
      ZipArchiveEntry entry = entries.nextElement();
      // For other methods the library looks for codecs that are not here, and throws an Error.
      if (entry.getMethod() != ZipEntry.DEFLATED && entry.getMethod() != ZipEntry.STORED) {
        throw new ZipException(entry.getName() + " is not compressed as a workbook is");
      }
      var checked = new CheckedInputStream(zip.getInputStream(entry), new CRC32());
      var part = BoundedInputStream.builder().setInputStream(checked);
      try (var bounded = part.setMaxCount(room + 1).get()) {
        room -= IOUtils.consume(bounded);
      }
      if (room < 0) {
        throw new BadFile(0, "the workbook unpacks to over 256 MB; split it, or save it as CSV");
      }
      if (checked.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException(entry.getName() + " does not match its checksum");
      }
    }
  }

  private Chosen read(List<Sheet> sheets, @Nullable String named, Headings headings)
      throws IOException, XMLStreamException, BadFile {
    var openings = new LinkedHashMap<Sheet, List<Row>>();
    for (Sheet sheet : sheets) {
      if (named == null
          ? sheet.getVisibility() == SheetVisibility.VISIBLE
          : sheet.getName().equalsIgnoreCase(named)) {
        openings.put(sheet, rows(sheet, Headings.SEARCHED_ROWS));
      }
    }
    Map.Entry<Sheet, List<Row>> best =
        openings.entrySet().stream()
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparing(headings::complete)
                        .thenComparingInt(headings::score)
                        .thenComparing(opening -> headings.findOrGuess(opening) != null)))
            .orElseThrow(
                () -> new BadFile(0, "there is no such sheet; choose one of " + names(sheets)));
    Sheet chosen = best.getKey();
    Row header = headings.findOrGuess(best.getValue());
    var rivals = new ArrayList<Sheet>();
    var others = new ArrayList<Sheet>();
    openings.forEach(
        (sheet, opening) -> {
          if (sheet.equals(chosen) || mayListTheSame(opening, header, headings)) {
            rivals.add(sheet);
          } else if (!opening.isEmpty()) {
            others.add(sheet);
          }
        });
    if (rivals.size() > 1) {
      throw new BadFile(0, "the sheets " + names(rivals) + " could each be meant; choose a sheet");
    }
    List<Row> rows = rows(chosen, Integer.MAX_VALUE);
    return new Chosen(MergedCells.spread(rows, zip, MergedCells.part(zip, chosen)), names(others));
  }

  /**
   * Whether a sheet has a header of this kind of file, or figures in rows as full as the header.
   */
  private static boolean mayListTheSame(
      List<Row> opening, @Nullable Row header, Headings headings) {
    return headings.complete(opening)
        || headings.score(opening) > 1
        || (header != null
            && opening.stream()
                .anyMatch(
                    row ->
                        row.filled() >= Math.max(2, header.filled())
                            && row.cells().stream().anyMatch(SheetCell::hasDigit)));
  }

  private static List<String> names(List<Sheet> sheets) {
    return sheets.stream().map(Sheet::getName).toList();
  }

  /** Up to this many of the sheet's rows that are not empty. */
  private List<Row> rows(Sheet sheet, int most) throws IOException, XMLStreamException, BadFile {
    String part = MergedCells.part(zip, sheet);
    var rows = new Rows();
    try (var stream = sheet.openStream()) {
      var each = stream.iterator();
      for (int place = 1; rows.list().size() < most && each.hasNext(); place++) {
        var row = each.next();
        rows.begin(row.getRowNum());
        for (var cell : row) {
          if (cell != null) {
            put(cell, scan.hasTextResult(part, place, cell.getColumnIndex()), rows);
          }
        }
        rows.end(row.getCellCount(), row.isHidden());
      }
    } catch (IllegalStateException unknownType) {
      if (scan.isoDate() == null) {
        throw unknownType;
      }
      throw new BadFile(
          0,
          "cell %s has a date in the form of Strict Open XML; save it as plain xlsx, or as CSV"
              .formatted(scan.isoDate()));
    }
    return rows.list();
  }

  private void put(org.dhatim.fastexcel.reader.Cell cell, boolean textResult, Rows rows)
      throws BadFile {
    int column = cell.getColumnIndex();
    String raw = cell.getRawValue();
    if (cell.getFormula() != null && !isResult(raw, textResult)) {
      rows.put(column, new SheetCell(SheetCell.Kind.ERROR, "=" + cell.getFormula()));
    } else if (cell.getType() == CellType.ERROR) {
      rows.put(
          column,
          new SheetCell(SheetCell.Kind.ERROR, raw == null || raw.isEmpty() ? "#ERROR" : raw));
    } else if (cell.getValue() instanceof BigDecimal number) {
      rows.put(column, number(cell, number));
    } else {
      rows.put(column, unescape(cell.getText()));
    }
  }

  /** Programs that cannot calculate save no value, an empty one or 0 in place of the result. */
  private boolean isResult(@Nullable String saved, boolean text) {
    if (saved == null) {
      return false;
    }
    return saved.isEmpty()
        ? text && !scan.isUncalculated()
        : !(saved.equals("0") && scan.isUncalculated());
  }

  private static String unescape(String text) {
    return text.contains("_x")
        ? ESCAPE
            .matcher(text)
            .replaceAll(
                code -> Matcher.quoteReplacement(Character.toString(parseInt(code.group(1), 16))))
        : text;
  }

  private SheetCell number(org.dhatim.fastexcel.reader.Cell cell, BigDecimal number) {
    if (Math.abs(number.scale()) > 400) {
      return new SheetCell(SheetCell.Kind.ERROR, number.toString());
    }
    String code = cell.getDataFormatString();
    if (code == null) {
      code = NumberFormat.builtIn(Objects.requireNonNullElse(cell.getDataFormatId(), 0));
    }
    NumberFormat format = formats.computeIfAbsent(code, NumberFormat::of);
    if (format.date()) {
      return date(cell.asDate(), number, format);
    }
    BigDecimal shown = number.round(SHOWN_DIGITS).stripTrailingZeros();
    return new SheetCell(
        SheetCell.Kind.NUMBER, format.pad(shown), format.unit(), format.dressed(), null);
  }

  private static SheetCell date(LocalDateTime stored, BigDecimal days, NumberFormat format) {
    LocalDateTime time = stored.plusNanos(500_000_000).truncatedTo(ChronoUnit.SECONDS);
    DateTimeFormatter parts = DateTimeFormatter.ISO_LOCAL_DATE_TIME;
    if (days.compareTo(BigDecimal.ONE) < 0) {
      parts = DateTimeFormatter.ISO_LOCAL_TIME;
    } else if (days.stripTrailingZeros().scale() <= 0 && !format.hours()) {
      parts = DateTimeFormatter.ISO_LOCAL_DATE;
    }
    return new SheetCell(
        SheetCell.Kind.DATE, parts.format(time), format.unit(), false, format.dayFirst());
  }
}
