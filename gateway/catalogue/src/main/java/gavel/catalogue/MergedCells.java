package gavel.catalogue;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.reader.CellAddress;
import org.dhatim.fastexcel.reader.Sheet;

/** Gives a merged cell's value to every row that it spans. The library does not read merges. */
final class MergedCells {
  private static final SheetCell COVERED = new SheetCell(SheetCell.Kind.COVERED, "");

  private final TreeMap<Integer, Row> rows = new TreeMap<>();
  private int width;
  private long room = Rows.MAX_CELLS;

  private MergedCells(List<Row> all) {
    for (Row row : all) {
      rows.put(
          row.number(),
          new Row(row.number(), new ArrayList<>(row.cells()), row.width(), row.hidden()));
      width = Math.max(width, row.cells().size());
    }
  }

  static List<Row> spread(List<Row> rows, ZipFile zip, String part)
      throws IOException, XMLStreamException, BadFile {
    var merged = new MergedCells(rows);
    read(zip, part, "mergeCell", xml -> merged.spread(attribute(xml, "ref")));
    var counted = new Rows();
    for (Row row : merged.rows.values()) {
      counted.begin(row.number());
      for (int column = 0; column < row.cells().size(); column++) {
        counted.put(column, row.cell(column));
      }
      counted.end(row.width(), row.hidden());
    }
    return counted.list();
  }

  private void spread(String range) {
    String[] corners = range.split(":", 2);
    var first = new CellAddress(corners[0]);
    var last = new CellAddress(corners[corners.length - 1]);
    Row top = rows.get(first.getRow() + 1);
    SheetCell value = top == null ? SheetCell.EMPTY : top.cell(first.getColumn());
    if (value.isEmpty()) {
      return;
    }
    int end = Math.min(last.getColumn() + 1, width);
    for (Row row : rows.subMap(first.getRow() + 1, last.getRow() + 2).values()) {
      List<SheetCell> cells = row.cells();
      room -= Math.max(1, end - Math.min(first.getColumn(), cells.size()));
      if (room < 0) {
        throw new IllegalArgumentException("the merged cells overlap, or are too many");
      }
      while (cells.size() < end) {
        cells.add(SheetCell.EMPTY);
      }
      for (int column = first.getColumn(); column < end; column++) {
        cells.set(column, column == first.getColumn() ? value : COVERED);
      }
    }
  }

  /** The name in the zip file of a sheet's XML. */
  static String part(ZipFile zip, Sheet sheet) throws IOException, XMLStreamException {
    Map<String, String> targets = new TreeMap<>();
    Consumer<XMLStreamReader> note =
        xml -> {
          if (attribute(xml, "Type").endsWith("/officeDocument")) {
            targets.put("book", attribute(xml, "Target"));
          } else if (attribute(xml, "Id").equals(sheet.getId())) {
            targets.put("sheet", attribute(xml, "Target"));
          }
        };
    read(zip, "_rels/.rels", "Relationship", note);
    String book = targets.getOrDefault("book", "").replaceFirst("^/", "");
    String folder = book.substring(0, book.lastIndexOf('/') + 1);
    read(zip, folder + "_rels/" + book.substring(folder.length()) + ".rels", "Relationship", note);
    String target = targets.getOrDefault("sheet", "");
    return target.startsWith("/") ? target.substring(1) : folder + target;
  }

  private static String attribute(XMLStreamReader xml, String name) {
    return String.valueOf(xml.getAttributeValue(null, name));
  }

  /** Visits each element of one name in a part. */
  private static void read(
      ZipFile zip, String part, String element, Consumer<XMLStreamReader> visit)
      throws IOException, XMLStreamException {
    ZipArchiveEntry entry = zip.getEntry(part);
    if (entry == null) {
      throw new IOException("the workbook lacks " + part);
    }
    try (InputStream bytes = zip.getInputStream(entry)) {
      XMLStreamReader xml = WorkbookScan.parser(bytes);
      while (xml.hasNext()) {
        if (xml.next() == XMLStreamReader.START_ELEMENT && xml.getLocalName().equals(element)) {
          visit.accept(xml);
        }
      }
    }
  }
}
