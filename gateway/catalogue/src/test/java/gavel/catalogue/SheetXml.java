package gavel.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** A workbook of one sheet, made from XML that a library would not write. */
final class SheetXml {
  private static final String RELATIONS =
      "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
  private static final String TYPE = "application/vnd.openxmlformats-officedocument.spreadsheetml";

  private final StringBuilder rows = new StringBuilder();
  private int count;
  private String styles = "";
  private String shared = "";
  private String merges = "";
  private String calculation = "";

  static String text(String text) {
    return "<c t='inlineStr'><is><t>" + text + "</t></is></c>";
  }

  SheetXml header(String... headings) {
    return row(Stream.of(headings).map(SheetXml::text).collect(joining()));
  }

  SheetXml row(String cells) {
    rows.append("<row r='").append(++count).append("'>").append(cells).append("</row>");
    return this;
  }

  /** Style 1. A built-in format has no code. */
  SheetXml format(int id, String code) {
    styles =
        (code.isEmpty()
                ? ""
                : "<numFmts><numFmt numFmtId='%d' formatCode='%s'/></numFmts>".formatted(id, code))
            + "<cellXfs><xf numFmtId='0'/><xf numFmtId='%d'/></cellXfs>".formatted(id);
    return this;
  }

  /** Shared text 0. */
  SheetXml share(String text) {
    shared = "<si><t>" + text + "</t></si>";
    return this;
  }

  SheetXml merge(String range) {
    merges = "<mergeCells><mergeCell ref='" + range + "'/></mergeCells>";
    return this;
  }

  SheetXml calculation(String element) {
    calculation = element;
    return this;
  }

  byte[] bytes() {
    Map<String, String> parts =
        Map.of(
            "[Content_Types].xml",
            "<Types>"
                + type("workbook", "sheet.main")
                + type("styles", "styles")
                + type("texts", "sharedStrings")
                + "</Types>",
            "_rels/.rels",
            relation("officeDocument", "xl/workbook.xml"),
            "xl/_rels/workbook.xml.rels",
            relation("worksheet", "sheet.xml"),
            "xl/workbook.xml",
            "<workbook xmlns:r='%s'><sheets><sheet name='Lots' sheetId='1' r:id='worksheet'/></sheets>%s</workbook>"
                .formatted(RELATIONS, calculation),
            "xl/styles.xml",
            "<styleSheet>" + styles + "</styleSheet>",
            "xl/texts.xml",
            "<sst>" + shared + "</sst>",
            "xl/sheet.xml",
            "<worksheet><sheetData>" + rows + "</sheetData>" + merges + "</worksheet>");
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      for (var part : parts.entrySet()) {
        zip.putNextEntry(new ZipEntry(part.getKey()));
        zip.write(part.getValue().getBytes(UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static String type(String part, String type) {
    return "<Override PartName='/xl/%s.xml' ContentType='%s.%s+xml'/>".formatted(part, TYPE, type);
  }

  private static String relation(String type, String target) {
    return "<Relationships><Relationship Id='%s' Type='%s/%s' Target='%s'/></Relationships>"
        .formatted(type, RELATIONS, type, target);
  }
}
