package gavel.catalogue;

import java.util.List;

/** A file that cannot be imported, with everything that is wrong with it. */
public final class BadFile extends Exception {
  private final List<Fault> faults;

  BadFile(List<Fault> faults) {
    super(faults.getFirst().message(), null, false, false);
    this.faults = faults;
  }

  BadFile(int row, String message) {
    this(List.of(Fault.ofRow(row, message)));
  }

  /** In row order. */
  public List<Fault> faults() {
    return faults;
  }
}
