package gavel.load.trace;

import gavel.client.Answer;
import java.util.List;

/** One planned sending of a bid, with the attempts that it took to get an answer. */
public record Request(Purpose purpose, long due, List<Attempt> attempts) {
  /** Why the request was made. */
  public enum Purpose {
    FIRST,
    COPY,
    /** The same key with another amount. */
    REUSE
  }

  /**
   * One message on the wire and its answer.
   *
   * @param gateway its index, or -1 if the bidder had no connection to send on
   * @param status the HTTP status or its equivalent on the stream; zero if no answer came
   * @param code {@code receipt}, an error's code, or {@code disconnected}
   */
  public record Attempt(
      long sent, int gateway, boolean http, long ended, int status, String code, String body) {

    /** Whether the bidder is left without a receipt or a definite refusal. */
    public boolean failed() {
      return !Answer.settles(status) && status != 422;
    }

    /** Whether the answer promises that this attempt left no record. */
    public boolean unrecorded() {
      return status != 0
          && status != 500
          && !Answer.settles(status)
          && !code.equals("outcome_unknown");
    }
  }

  /** Whether the last attempt got the answer that ends this request. */
  public boolean answered() {
    return !attempts.isEmpty() && !attempts.getLast().failed();
  }
}
