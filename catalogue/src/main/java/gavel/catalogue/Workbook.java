package gavel.catalogue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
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

  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*\"|\\[[^]]*]|[\\\\_*].|General");
  private static final Pattern DATE_PARTS = Pattern.compile("(?i)[ymdhs]");

  private final Map<String, Boolean> isDateFormat = new HashMap<>();

  private Workbook() {}

  static boolean isOne(byte[] file) {
    return file.length >= 8
        && (ReadableWorkbook.isOOXMLZipHeader(file) || ReadableWorkbook.isOLE2Header(file));
  }

  static List<Row> read(byte[] file, @Nullable String sheet, Headings headings) throws BadFile {
    if (ReadableWorkbook.isOLE2Header(file)) {
      throw new BadFile(
          0, "this is an old .xls workbook, or has a password; save it as plain xlsx");
    }
    try {
      requireSound(file);
      var options =
          new ReadingOptions(/* withCellFormat= */ true, /* cellInErrorIfParseError= */ true);
      try (var book = new ReadableWorkbook(new ByteArrayInputStream(file), options)) {
        return new Workbook().read(book.getSheets().toList(), sheet, headings);
      }
    } catch (IOException | RuntimeException e) {
      // The library reports damage with exceptions of many kinds.
      throw new BadFile(0, "the file is damaged, or is not an xlsx workbook; save it again");
    }
  }

  /**
   * A small zip file can unpack to more than a gateway's memory, and may lie about its size. The
   * library checks no checksum, so one flipped bit could change a price.
   */
  private static void requireSound(byte[] file) throws IOException, BadFile {
    long room = MAX_UNPACKED_BYTES;
    try (ZipFile zip = ZipFile.builder().setByteArray(file).get()) {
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
  }

  private List<Row> read(List<Sheet> sheets, @Nullable String named, Headings headings)
      throws IOException, BadFile {
    var complete = new ArrayList<Sheet>();
    Sheet nearest = null;
    for (Sheet sheet : sheets) {
      if (named == null
          ? sheet.getVisibility() == SheetVisibility.VISIBLE
          : sheet.getName().equalsIgnoreCase(named)) {
        List<Row> opening;
        try (Stream<Row> rows = rows(sheet)) {
          opening = rows.filter(row -> !row.isEmpty()).limit(Headings.SEARCHED_ROWS).toList();
        }
        if (headings.complete(opening)) {
          complete.add(sheet);
        } else if (nearest == null || headings.score(opening) > 1) {
          nearest = sheet;
        }
      }
    }
    if (complete.size() > 1) {
      throw new BadFile(
          0, "the sheets " + names(complete) + " could each be meant; choose a sheet");
    }
    Sheet chosen = complete.isEmpty() ? nearest : complete.getFirst();
    if (chosen == null) {
      throw new BadFile(0, "there is no such sheet; choose one of " + names(sheets));
    }
    try (Stream<Row> rows = rows(chosen)) {
      return Row.collect(rows);
    }
  }

  private static List<String> names(List<Sheet> sheets) {
    return sheets.stream().map(Sheet::getName).toList();
  }

  private Stream<Row> rows(Sheet sheet) throws IOException {
    return sheet
        .openStream()
        .map(row -> new Row(row.getRowNum(), row.stream().map(this::cell).toList()));
  }

  private Cell cell(org.dhatim.fastexcel.reader.@Nullable Cell cell) {
    if (cell == null) {
      return Cell.EMPTY;
    }
    if (cell.getValue() instanceof BigDecimal number && cell.getType() != CellType.ERROR) {
      return number(cell, number);
    }
    if (cell.getFormula() != null && cell.getRawValue() == null) {
      return new Cell(Cell.Kind.ERROR, "=" + cell.getFormula());
    }
    return cell.getType() == CellType.ERROR
        ? new Cell(Cell.Kind.ERROR, Objects.requireNonNullElse(cell.getRawValue(), "#ERROR"))
        : Cell.of(cell.getText());
  }

  private Cell number(org.dhatim.fastexcel.reader.Cell cell, BigDecimal number) {
    if (Math.abs(number.scale()) > 400) {
      return new Cell(Cell.Kind.ERROR, number.toString());
    }
    String format = Objects.requireNonNullElse(cell.getDataFormatString(), "");
    if (isDateFormat.computeIfAbsent(format, Workbook::showsDate)) {
      return date(cell.asDate(), number, format);
    }
    String text = number.round(SHOWN_DIGITS).stripTrailingZeros().toPlainString();
    // Lot 007 is often the number 7, shown with zeros.
    if (format.startsWith("00") && format.matches("0+") && text.matches("\\d+")) {
      text = "0".repeat(Math.max(0, format.length() - text.length())) + text;
    }
    return new Cell(Cell.Kind.NUMBER, text);
  }

  private static boolean showsDate(String format) {
    return DATE_PARTS.matcher(LITERALS.matcher(format).replaceAll("")).find();
  }

  private static Cell date(LocalDateTime stored, BigDecimal days, String format) {
    LocalDateTime time = stored.plusNanos(500_000_000).truncatedTo(ChronoUnit.SECONDS);
    DateTimeFormatter parts = DateTimeFormatter.ISO_LOCAL_DATE_TIME;
    if (days.compareTo(BigDecimal.ONE) < 0) {
      parts = DateTimeFormatter.ISO_LOCAL_TIME;
    } else if (days.stripTrailingZeros().scale() <= 0 && !format.matches(".*[hH].*")) {
      parts = DateTimeFormatter.ISO_LOCAL_DATE;
    }
    return new Cell(Cell.Kind.DATE, parts.format(time));
  }
}
