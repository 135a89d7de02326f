package gavel.catalogue;

import com.glaforge.i18n.io.CharsetToolkit;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV and its relatives. The separator is the one that reveals the header.
 *
 * @param unendedRow the last row, if no line end follows it, or else 0
 * @param assumedEncoding what it was read as, if it is not Unicode and the user did not say
 */
record TextFile(List<Row> rows, char separator, int unendedRow, String assumedEncoding) {
  private static final List<Character> SEPARATORS = List.of(',', '\t', ';', '|');
  private static final Charset WINDOWS = Charset.forName("windows-1252");

  static TextFile read(byte[] file, @Nullable Charset encoding, Headings headings) throws BadFile {
    Charset charset = encoding == null ? encoding(file) : encoding;
    String text = new String(file, charset);
    boolean assumed = encoding == null && charset.equals(WINDOWS) && !isAscii(text);
    String content = text.startsWith("\uFEFF") ? text.substring(1) : text;
    char best = ',';
    int bestScore = 0;
    int bestWidth = 0;
    for (char separator : SEPARATORS) {
      Row header = headings.findOrGuess(opening(content, separator));
      int score = header == null ? 0 : headings.score(header);
      // Punctuation in a heading is ignored, so "Bidder;;" is one with any separator.
      if (header != null
          && (score > bestScore || (score == bestScore && header.width() > bestWidth))) {
        best = separator;
        bestScore = score;
        bestWidth = header.width();
      }
    }
    if (bestWidth == 0) {
      throw headings.notFound();
    }
    var rows = new Rows();
    int last = parse(content, format(best), rows, Integer.MAX_VALUE);
    boolean ended = content.endsWith("\n") || content.endsWith("\r");
    return new TextFile(rows.list(), best, ended ? 0 : last, assumed ? WINDOWS.name() : "");
  }

  static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }

  /** The library does not look at the last six bytes that it is given. */
  private static Charset encoding(byte[] file) {
    return new CharsetToolkit(Arrays.copyOf(file, file.length + 6), WINDOWS).guessEncoding();
  }

  /** The first rows, as far as they can be read with this separator. Their numbers may be wrong. */
  private static List<Row> opening(String text, char separator) {
    var rows = new Rows();
    try {
      parse(text, format(separator).setIgnoreEmptyLines(true), rows, Headings.SEARCHED_ROWS);
    } catch (BadFile wrongSeparator) {
      return rows.list();
    }
    return rows.list();
  }

  private static CSVFormat.Builder format(char separator) {
    return CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true);
  }

  /** Collects up to this many rows, and returns the number of the last that it came to. */
  private static int parse(String text, CSVFormat.Builder format, Rows rows, int most)
      throws BadFile {
    var source = new Source(text);
    int number = 0;
    try (CSVParser parser = CSVParser.parse(source, format.get())) {
      for (var records = parser.iterator(); rows.list().size() < most && records.hasNext(); ) {
        CSVRecord record = records.next();
        source.sinceRow = 0;
        rows.begin(++number);
        for (int column = 0; column < record.size(); column++) {
          rows.put(column, record.get(column));
        }
        rows.end(record.size(), false);
      }
      return number;
    } catch (IOException | UncheckedIOException e) {
      String quotes =
          "a cell that starts with a quote mark must end with one, and double any inside it";
      throw source.isOver()
          ? Rows.tooLarge(
              number + 1, "a row may have %,d characters; " + quotes, Rows.MAX_ROW_CHARS)
          : new BadFile(number + 1, quotes);
    }
  }

  /** Stops the library in a row that is too long, since it builds all of a row's cells at once. */
  private static final class Source extends StringReader {
    private static final int READ_AHEAD = 64 << 10;

    private long sinceRow;

    Source(String text) {
      super(text);
    }

    boolean isOver() {
      return sinceRow > Rows.MAX_ROW_CHARS + READ_AHEAD;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      if (isOver()) {
        throw new IOException("the row is too long");
      }
      int read = super.read(into, offset, length);
      sinceRow += read;
      return read;
    }
  }
}
