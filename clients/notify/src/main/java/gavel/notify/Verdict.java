package gavel.notify;

/** What becomes of a notice that is due. */
sealed interface Verdict permits Message, Verdict.Drop, Verdict.Later, Verdict.Failed {
  /** It is untrue, unwanted, or cannot reach its bidder. */
  record Drop() implements Verdict {}

  record Later(long due) implements Verdict {}

  record Failed(long due) implements Verdict {}
}
