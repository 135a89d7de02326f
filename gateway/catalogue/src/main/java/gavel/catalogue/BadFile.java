package gavel.catalogue;

import java.util.List;

/** A file that cannot be imported, with everything that is wrong with it. */
public final class BadFile extends Exception {
  private final List<Fault> faults;
  private final List<Question> questions;
  private final String assumedEncoding;

  BadFile(List<Fault> faults, List<Question> questions, String assumedEncoding) {
    super(faults.getFirst().message(), null, false, false);
    this.faults = faults;
    this.questions = questions;
    this.assumedEncoding = assumedEncoding;
  }

  BadFile(int row, String message) {
    this(List.of(Fault.ofRow(row, message)), List.of(), "");
  }

  /** In row order. */
  public List<Fault> faults() {
    return faults;
  }

  public List<Question> questions() {
    return questions;
  }

  /** What the text was read as, if neither the file nor the user said; or empty. */
  public String assumedEncoding() {
    return assumedEncoding;
  }
}
