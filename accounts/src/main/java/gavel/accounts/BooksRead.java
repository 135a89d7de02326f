package gavel.accounts;

/** The body with which a recovered shard raises its fence: how many bookings the recovery read. */
record BooksRead(long bookings) {
  /** Its {@code webhook-id}. */
  static final String ID = "fence";
}
