package gavel.catalogue;

import com.ibm.icu.text.CharsetDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads CSV and its relatives. The separator is the one that reveals the header. */
final class TextFile {
  private static final List<Character> SEPARATORS = List.of(',', '\t', ';', '|');

  private TextFile() {}

  static List<Row> read(byte[] file, @Nullable Charset encoding, Headings headings) throws BadFile {
    String text = encoding == null ? decoder().getString(file, null) : new String(file, encoding);
    if (text == null) {
      throw new BadFile(
          0, "the file is not text in UTF-8, UTF-16 or Windows-1252; give its encoding");
    }
    String content = text.startsWith("\uFEFF") ? text.substring(1) : text;
    char best = ',';
    int bestScore = 0;
    for (char separator : SEPARATORS) {
      int score = headings.score(opening(content, separator));
      if (score > bestScore) {
        best = separator;
        bestScore = score;
      }
    }
    if (bestScore == 0) {
      throw headings.notFound();
    }
    CSVParser parser = parser(content, best);
    try {
      return Row.collect(rows(parser));
    } catch (UncheckedIOException e) {
      throw new BadFile(
          (int) parser.getRecordNumber() + 1,
          "a cell that starts with a quote mark must end with one, and double any inside it");
    }
  }

  /** Left to choose among all that it knows, ICU takes some short Western files for others. */
  @SuppressWarnings("deprecation")
  private static CharsetDetector decoder() {
    var detector = new CharsetDetector();
    for (String name : CharsetDetector.getAllDetectableCharsets()) {
      detector.setDetectableCharset(name, name.startsWith("UTF-") || name.equals("ISO-8859-1"));
    }
    return detector;
  }

  /** The first rows, as far as they can be read with this separator. */
  private static List<Row> opening(String text, char separator) {
    var rows = new ArrayList<Row>();
    try {
      rows(parser(text, separator))
          .filter(row -> !row.isEmpty())
          .limit(Headings.SEARCHED_ROWS)
          .forEachOrdered(rows::add);
    } catch (UncheckedIOException wrongSeparator) {
      return rows;
    }
    return rows;
  }

  private static CSVParser parser(String text, char separator) {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    try {
      return CSVParser.parse(text, format);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Row> rows(CSVParser parser) {
    return parser.stream().map(TextFile::row);
  }

  private static Row row(CSVRecord record) {
    return new Row(
        (int) record.getRecordNumber(), Arrays.stream(record.values()).map(Cell::of).toList());
  }
}
