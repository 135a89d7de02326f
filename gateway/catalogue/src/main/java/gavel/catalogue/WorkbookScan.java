package gavel.catalogue;

import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.input.BoundedInputStream;
import org.dhatim.fastexcel.reader.CellAddress;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a workbook's XML before the library does, to bound what the library will build and
 * to note what it does not report.
 */
final class WorkbookScan {
  private static final int MAX_SHEET_ROWS = 1 << 20;

  /** The library holds all texts, styles and the like, whichever sheet uses them. */
  private static final int MAX_HELD = 4_000_000;

  /** The library pads each row out to its last cell, even one that has only a format. */
  private static final long MAX_PADDED_CELLS = 500_000_000;

  /** The parser holds a whole piece of text before it says how long that is. */
  private static final int MAX_PIECE_BYTES = 4 * Rows.MAX_ROW_CHARS;

  private static final int MAX_DEPTH = 1_000;

  /** For each part, by the place of a row among its rows, the formulas whose result is text. */
  private final Map<String, Map<Integer, BitSet>> textResults =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private boolean uncalculated;
  private @Nullable String isoDate;
  private long held;
  private long padded;

  /** Whether the part has come to rows or to the texts that they share. */
  private boolean holdsCells;

  private int rows;
  private int column;
  private int width;
  private long chars;
  private long pieceBytes;

  WorkbookScan(ZipFile zip) throws IOException, BadFile {
    for (var entries = zip.getEntries(); entries.hasMoreElements(); ) {
      ZipArchiveEntry entry = entries.nextElement();
      var counted = BoundedInputStream.builder().setInputStream(zip.getInputStream(entry));
      try (InputStream bytes = counted.setAfterRead(this::countBytes).get()) {
        scan(bytes, textResults.computeIfAbsent(entry.getName(), _ -> new HashMap<>()));
      } catch (XMLStreamException | RuntimeException notXml) {
        // A picture, or damage that will stop the library at the same place.
        if (pieceBytes > MAX_PIECE_BYTES) {
          throw tooLong();
        }
      }
    }
  }

  static XMLStreamReader parser(InputStream bytes) throws XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    return factory.createXMLStreamReader(bytes);
  }

  /** Whether the program that wrote it left the formulas to the one that opens it. */
  boolean isUncalculated() {
    return uncalculated;
  }

  boolean hasTextResult(String part, int place, int column) {
    BitSet columns = textResults.getOrDefault(part, Map.of()).get(place);
    return columns != null && columns.get(column);
  }

  /** The first cell that has a kind of date that the library cannot read. */
  @Nullable String isoDate() {
    return isoDate;
  }

  private void countBytes(int read) throws IOException {
    pieceBytes += read;
    if (pieceBytes > MAX_PIECE_BYTES) {
      throw new IOException("a piece of XML is too long");
    }
  }

  private void scan(InputStream bytes, Map<Integer, BitSet> texts)
      throws XMLStreamException, BadFile {
    holdsCells = false;
    chars = 0;
    rows = 0;
    pieceBytes = 0;
    int depth = 0;
    for (XMLStreamReader xml = parser(bytes); xml.hasNext(); pieceBytes = 0) {
      xml.next();
      if (xml.isStartElement()) {
        depth++;
        start(xml, texts);
      } else if (xml.isEndElement()) {
        depth--;
      } else if (xml.hasText() && holdsCells) {
        chars += xml.getText().length();
      }
      if (chars > Rows.MAX_ROW_CHARS) {
        throw tooLong();
      }
      if (held > MAX_HELD || depth > MAX_DEPTH) {
        throw new BadFile(0, "the workbook holds too much; save the one sheet as CSV");
      }
    }
  }

  private void start(XMLStreamReader xml, Map<Integer, BitSet> texts) throws BadFile {
    switch (xml.getLocalName()) {
      case "row" -> {
        holdsCells = true;
        column = -1;
        width = 0;
        chars = 0;
        if (++rows > MAX_SHEET_ROWS) {
          throw Rows.tooMany(0);
        }
      }
      case "c" -> cell(xml, texts);
      case "si" -> {
        holdsCells = true;
        chars = 0;
        held++;
      }
      case "xf", "numFmt", "sheet", "Relationship" -> held++;
      case "f" -> held += xml.getAttributeValue(null, "ref") == null ? 0 : 1;
      case "calcPr" -> {
        String asked = xml.getAttributeValue(null, "fullCalcOnLoad");
        uncalculated = "1".equals(asked) || "true".equals(asked);
      }
      default -> {}
    }
  }

  private void cell(XMLStreamReader xml, Map<Integer, BitSet> texts) throws BadFile {
    if (rows == 0) {
      return;
    }
    String address = xml.getAttributeValue(null, "r");
    column = address == null ? column + 1 : new CellAddress(address).getColumn();
    if (column < 0 || column >= Rows.MAX_COLUMNS) {
      throw Rows.tooLarge(0, "a file may have %,d columns", Rows.MAX_COLUMNS);
    }
    padded += Math.max(0, column + 1 - width);
    width = Math.max(width, column + 1);
    if (padded > MAX_PADDED_CELLS) {
      throw new BadFile(0, "too many empty cells have a format; clear them, or save it as CSV");
    }
    String type = xml.getAttributeValue(null, "t");
    if ("str".equals(type)) {
      texts.computeIfAbsent(rows, _ -> new BitSet()).set(column);
    } else if ("d".equals(type) && isoDate == null) {
      isoDate = address == null ? new CellAddress(rows - 1, column).toString() : address;
    }
  }

  private static BadFile tooLong() {
    return Rows.tooLarge(0, "a row may have %,d characters", Rows.MAX_ROW_CHARS);
  }
}
