package gavel.load.trace;

import gavel.client.Answer;
import java.util.List;
import java.util.Optional;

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
   * @param written when the kernel had all of it; if that was not seen, when it ended
   * @param gateway its index, or -1 if the bidder had no connection to send on
   * @param arrivedAfter the answer had not reached the socket by then. It is well before {@code
   *     ended} only if the worker was held up
   * @param status the HTTP status or its equivalent on the stream; zero if no answer came
   * @param code {@code receipt}, an error's code, or why no answer came
   */
  public record Attempt(
      long sent,
      long written,
      int gateway,
      boolean http,
      long arrivedAfter,
      long ended,
      int status,
      String code,
      String body) {
    /** Its gateway never answered, but the bidder had an answer through another. */
    public static final String OVERTAKEN = "overtaken";

    /** A 5xx that was not JSON, so nothing that a client can act on. */
    public static final String ERROR_PAGE = "error_page";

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

  /** The first attempt to end with an answer that settles this request. Copies may end later. */
  public Optional<Attempt> answer() {
    for (Attempt attempt : attempts) {
      if (!attempt.failed()) {
        return Optional.of(attempt);
      }
    }
    return Optional.empty();
  }

  public boolean answered() {
    return answer().isPresent();
  }
}
