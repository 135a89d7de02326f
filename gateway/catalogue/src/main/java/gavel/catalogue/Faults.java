package gavel.catalogue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dhatim.fastexcel.reader.CellAddress;

/** The faults found in a file so far, and the questions that would settle some of them. */
final class Faults {
  private static final int MAX_FAULTS = 10_000;
  private static final int MAX_QUESTIONS = 200;
  private static final int QUOTED_CHARS = 40;

  private final Row header;
  private final List<Fault> listed = new ArrayList<>();
  private final Map<String, Question> questions = new LinkedHashMap<>();
  private int unlisted;

  Faults(Row header) {
    this.header = header;
  }

  static String shorten(String text) {
    return text.codePointCount(0, text.length()) > QUOTED_CHARS
        ? text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARS)) + "..."
        : text;
  }

  static String quote(String text) {
    return "\"" + shorten(text) + "\"";
  }

  /** Records a fault. The message is a sentence whose subject is the cell's value. */
  void refuse(Row row, int column, String message) {
    String text = row.cell(column).shown();
    add(at(row, column, (text.isEmpty() ? "this cell" : quote(text)) + " " + message));
  }

  Fault at(Row row, int column, String message) {
    String address = new CellAddress(row.number() - 1, column).toString();
    return new Fault(row.number(), header.cell(column).text(), address, message);
  }

  void add(Fault fault) {
    if (listed.size() < MAX_FAULTS) {
      listed.add(fault);
    } else {
      unlisted++;
    }
  }

  void ask(Question question) {
    if (questions.size() < MAX_QUESTIONS) {
      questions.putIfAbsent(question.name(), question);
    }
  }

  void requireNone(String assumedEncoding) throws BadFile {
    if (!listed.isEmpty()) {
      listed.sort(Comparator.comparingInt(Fault::row));
      if (unlisted > 0) {
        listed.add(Fault.ofRow(0, unlisted + " more faults are not listed"));
      }
      throw new BadFile(listed, List.copyOf(questions.values()), assumedEncoding);
    }
  }
}
