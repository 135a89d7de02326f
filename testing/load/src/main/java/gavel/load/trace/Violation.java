package gavel.load.trace;

/** Evidence that a promise was broken. */
public record Violation(Promise promise, String detail) {
  /** The seven promises, with the numbers that the manual gives them. */
  public enum Promise {
    RECEIPTS(1),
    ORDER(2),
    ONE_CLOSE(3),
    ONE_SETTLEMENT(4),
    HONEST_REFUSAL(5),
    RIGHT_ANSWERS(6),
    IN_TIME(7);

    private final int number;

    Promise(int number) {
      this.number = number;
    }

    public int number() {
      return number;
    }
  }

  @Override
  public String toString() {
    return "promise " + promise.number() + ": " + detail;
  }
}
