package gavel.simulator;

import java.util.function.Supplier;

/** What a run must uphold. */
enum Check {
  /** Promise 1: what a client was told about a bid is in the lot's history, once. */
  RECEIPT_KEPT,
  /** Promise 1: a key gets the same bytes every time, and is refused for another bid. */
  SAME_ANSWER,
  /** Promise 2: a version has one content, and prices rise with versions. */
  FORWARD_ONLY,
  /** Promise 2: a confirmed read is no older than anything already shown to anyone. */
  FRESH_READ,
  /** Promise 3: one close, which is final, and no accepted bid after the end. */
  ONE_CLOSE,
  /** No lot closes early, and stamps follow true time, whatever a minority of clocks say. */
  TRUE_TIME,
  /** No lot runs out of time during a long outage. */
  TIME_GIVEN_BACK,
  /**
   * Promise 7: a bid or staff's command that a working gateway read in time is not refused as late.
   */
  IN_TIME,
  /** Promise 4: one booking for each closed lot, with the amounts of its close. */
  ONE_SETTLEMENT,
  /** Promise 5: an answer comes within 3 s, and "not recorded" is true. */
  HONEST_REFUSAL,
  /** Faults on one machine delay bids, but no bidder sees an error. */
  NO_ERROR,
  /** Nobody wins more than the sale's limit, and no maximum acts beyond what its bidder may bid. */
  SPENDING_LIMIT,
  /** A feed is its sale's histories, and a webhook is sent every event in its sale's order. */
  EVERY_EVENT,
  /** Once a shard has copied a house's bar, it accepts no bid of that bidder's. */
  HOUSE_BAR,
  /** An extension of a lot extends the open lots of its closing group, and no others. */
  LINKED_LOTS,
  /** A sealed bid moves nothing, and is cancelled, carried or played exactly once. */
  SEALED_BOOK,
  /** A client buys only one lot of an either/or group. */
  EITHER_OR,
  /** Steps, calls, messages and running orders are as the clerk was told. */
  ROSTRUM_AIDS,
  /** An import shows whole or not at all, and as its sender was told. */
  ALL_OR_NONE,
  /** Promise 6: a shard's replicas end with the same bytes. */
  EQUAL_REPLICAS,
  /** The archive can be restored at any moment, and has every close that was booked. */
  ARCHIVED,
  /** Promise 6: once the faults end, everything finishes. */
  PROGRESS,
  /** No node stops on an exception, such as one of its own invariants. */
  NO_CRASH;

  void require(boolean holds, Supplier<String> otherwise) {
    if (!holds) {
      throw new Violation(this, otherwise.get());
    }
  }

  /** Ends a run. */
  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final Check check;

    Violation(Check check, String detail) {
      super(detail);
      this.check = check;
    }

    /** On one line. */
    String detail() {
      return String.valueOf(getMessage()).replaceAll("\\s+", " ");
    }
  }
}
