package gavel.load.check;

import gavel.load.trace.Violation;
import gavel.load.trace.Violation.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Counts all violations, and keeps the first few against each promise. */
public final class Findings {
  private static final int KEPT_A_PROMISE = 10;

  private final List<Violation> examples = new ArrayList<>();
  private final int[] counts = new int[Promise.values().length];
  private int count;

  public void add(Promise promise, String detail) {
    count++;
    if (counts[promise.number() - 1]++ < KEPT_A_PROMISE) {
      examples.add(new Violation(promise, detail));
    }
  }

  public int count() {
    return count;
  }

  public List<Violation> examples() {
    return Collections.unmodifiableList(examples);
  }
}
