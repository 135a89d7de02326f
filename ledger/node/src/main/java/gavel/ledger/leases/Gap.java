package gavel.ledger.leases;

/**
 * Time to give back, up to the stamp of the entry that logs it. Times are the node's.
 *
 * @param from time before this has been given back already
 * @param since when the trouble began, which sets the grace, or {@link #JUST_NOW}
 */
public record Gap(String sale, long from, long since) {
  public static final String EVERY_SALE = "";

  /** As a gap's beginning, this makes it a short one. */
  public static final long JUST_NOW = Long.MAX_VALUE / 2;
}
