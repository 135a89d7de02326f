package gavel.auction.state;

/** How the re-offer of a lot is named. */
public final class ReofferIds {
  public static final String SUFFIX = "-R";

  private ReofferIds() {}

  /** The id of a lot's re-offer, unless staff give another. */
  public static String usual(String lot) {
    return lot + SUFFIX;
  }
}
