package gavel.auction.state;

/** The work of moving a committed import into place, as closes and bookings need it. */
public interface Installation {
  /** Takes the import's next step, if one is due, and returns whether it did. */
  boolean advance(Sale sale);

  /** Whether rows of this size are as many as one step may move. */
  boolean isEnough(long bytes);

  /** Installs the row of a lot that is due, or of its leader, and returns its size. */
  int prepareForClose(Sale sale, String lot);

  /** Installs all that is left in one go. */
  void finish(Sale sale);
}
