package gavel.catalogue;

import com.glaforge.i18n.io.CharsetToolkit;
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
record TextFile(List<Row> rows, char separator) {
  private static final List<Character> SEPARATORS = List.of(',', '\t', ';', '|');
  private static final Charset WINDOWS = Charset.forName("windows-1252");

  static TextFile read(byte[] file, @Nullable Charset encoding, Headings headings) throws BadFile {
    String text = new String(file, encoding == null ? encoding(file) : encoding);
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
      return new TextFile(Row.collect(rows(parser)), best);
    } catch (UncheckedIOException e) {
      throw new BadFile(
          (int) parser.getRecordNumber() + 1,
          "a cell that starts with a quote mark must end with one, and double any inside it");
    }
  }

  /** The library does not look at the last six bytes that it is given. */
  private static Charset encoding(byte[] file) {
    return new CharsetToolkit(Arrays.copyOf(file, file.length + 6), WINDOWS).guessEncoding();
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
        (int) record.getRecordNumber(),
        Arrays.stream(record.values()).map(Cell::of).toList(),
        false);
  }
}
