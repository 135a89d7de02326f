package gavel.auction.state;

/** The sizes that the rules accept. */
public final class SizeLimits {
  /** The largest amount that a caller may give: the largest that JavaScript holds exactly. */
  public static final long MAX_AMOUNT = (1L << 53) - 1;

  /** The most lots or bidders in one command. */
  public static final int MAX_LIST = 10_000;

  /** The most in a list that comes in steps. */
  public static final int MAX_IMPORT = 200_000;

  /** The most in one of those steps. Like a batch of closes, it takes a few milliseconds. */
  public static final int MAX_PART = 200;

  public static final int MAX_QUANTITY = 1_000_000;

  /** The most lots in a closing group, all of which one bid may change. */
  public static final int MAX_GROUP = 100;

  /** Lots on one bidder's watch list in a sale. */
  public static final int MAX_WATCHED = 500;

  public static final long MAX_SOFT_CLOSE_MS = 86_400_000;

  public static final int MAX_ID = 128;
  public static final int MAX_KEY = 255;

  public static final int MAX_LINE = 1_000;
  static final int MAX_TEXT = 20_000;
  public static final int MAX_PADDLE = 999_999_999;

  /** The end of the year 9999, after which RFC 3339 cannot write a time. */
  public static final long MAX_TIME = 253_402_300_799_999L;

  /** What a bidder with no limit may commit. It keeps every invoice's total within a long. */
  public static final long MAX_COMMITTED = 1L << 60;

  public static final String AMOUNT_RULE = "must be from 1 to " + MAX_AMOUNT;
  public static final String ID_RULE =
      "must be 1 to " + MAX_ID + " characters, with no control character";

  /** They are all decided in one entry. See journal/clients-bids.md for what that takes. */
  public static final int MAX_CLIENT_BIDS = 2_000;

  /** Telephone calls in one list, which is likewise one entry. */
  public static final int MAX_CALLS = 500;

  private SizeLimits() {}

  public static boolean isId(String id) {
    for (int i = 0; i < id.length(); i++) {
      if (Character.isISOControl(id.charAt(i))) {
        return false;
      }
    }
    return !id.isEmpty() && fits(id, MAX_ID);
  }

  public static boolean isAmount(long amount) {
    return amount >= 1 && amount <= MAX_AMOUNT;
  }

  /** 0 is a lot that is sold as one. */
  public static boolean isQuantity(int quantity) {
    return quantity >= 0 && quantity <= MAX_QUANTITY;
  }

  /** Whether so many pieces at this price come to no more than the largest amount. */
  public static boolean fitsWhole(long each, int quantity) {
    return quantity <= 1 || each <= MAX_AMOUNT / quantity;
  }

  public static boolean fits(String text, int characters) {
    return text.length() <= characters || text.codePointCount(0, text.length()) <= characters;
  }

  /** An id as a refusal may repeat it, however long the caller made it. */
  public static String quote(String id) {
    return isId(id) ? '"' + id + '"' : "with that id";
  }
}
