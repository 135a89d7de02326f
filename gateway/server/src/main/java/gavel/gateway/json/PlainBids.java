package gavel.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.auction.state.BidRequest;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.BidKind;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bid in the form that clients usually write: a valid one, as a flat object of printable
 * ASCII with no escapes. It gives up on anything else, which {@link Bids#read} then decides. Used
 * on one lane.
 */
public final class PlainBids {
  private static final int TYPE = 1;
  private static final int SALE = 1 << 1;
  private static final int LOT = 1 << 2;
  private static final int KEY = 1 << 3;
  private static final int AMOUNT = 1 << 4;
  private static final int KIND = 1 << 5;
  private static final int ABANDON = 1 << 6;
  private static final int EDITION = 1 << 7;
  private static final int MAX_TOTAL = 1 << 8;
  private static final int MADE_AT = 1 << 9;
  private static final int MESSAGE_NEEDS = TYPE | SALE | LOT | KEY | AMOUNT;
  private static final int BODY_MAY_HAVE = AMOUNT | KIND | ABANDON;

  private static final int MOST_DIGITS = 16;

  private byte[] json = {};
  private int at;
  private int end;

  // Most bids name what the last did, and a String that is used again has its hash ready.
  private String sale = "";
  private String lot = "";

  /** Reads a stream's message. The bid lacks its house and bidder. */
  public @Nullable BidRequest message(byte[] bytes, int length) {
    var bid = new BidRequest();
    return (members(bytes, 0, length, bid) & MESSAGE_NEEDS) == MESSAGE_NEEDS ? bid : null;
  }

  /** Reads the body of a POST into a bid, and returns whether it could. */
  public boolean body(byte[] bytes, int from, int to, BidRequest bid) {
    int members = members(bytes, from, to, bid);
    return (members & AMOUNT) != 0 && (members & ~BODY_MAY_HAVE) == 0;
  }

  /** These bytes of plain text as a sale's id, or "" if they are none. */
  public String sale(byte[] bytes, int from, int to) {
    sale = id(sale, bytes, from, to);
    return sale;
  }

  /** Likewise for a lot. */
  public String lot(byte[] bytes, int from, int to) {
    lot = id(lot, bytes, from, to);
    return lot;
  }

  /** Likewise for a key, which must be the same on the stream and in a header. */
  public static String key(byte[] bytes, int from, int to) {
    boolean fits = to > from && to - from <= Bids.MAX_KEY_CHARS;
    return fits && bytes[from] != ' ' && bytes[to - 1] != ' '
        ? new String(bytes, from, to - from, ISO_8859_1)
        : "";
  }

  /** Whether a character stands for itself in a JSON text, and in a header. */
  public static boolean isPlain(int character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  }

  /** The whole number that these bytes are, up to the largest amount, or else -1. */
  public static long number(byte[] bytes, int from, int to) {
    if (to == from || to - from > MOST_DIGITS || (bytes[from] == '0' && to - from > 1)) {
      return -1;
    }
    long number = 0;
    for (int i = from; i < to; i++) {
      if (!isDigit(bytes[i])) {
        return -1;
      }
      number = 10 * number + bytes[i] - '0';
    }
    return number <= Fields.MAX_MONEY ? number : -1;
  }

  /** Returns the set of members, which is empty if the object is not plain. */
  private int members(byte[] bytes, int from, int to, BidRequest bid) {
    json = bytes;
    at = from;
    end = to;
    int members = 0;
    for (char before = '{'; skip(before); before = ',') {
      int member = name();
      if (member == 0 || (members & member) != 0 || !skip(':') || !value(member, bid)) {
        return 0;
      }
      members |= member;
    }
    return skip('}') && at == end ? members : 0;
  }

  private int name() {
    int from = text();
    if (from < 0) {
      return 0;
    }
    return switch (json[from]) {
      case 't' -> says(from, "type") ? TYPE : 0;
      case 's' -> says(from, "sale") ? SALE : 0;
      case 'l' -> says(from, "lot") ? LOT : 0;
      case 'k' -> says(from, "key") ? KEY : says(from, "kind") ? KIND : 0;
      case 'a' -> says(from, "amount") ? AMOUNT : says(from, "abandon") ? ABANDON : 0;
      case 'e' -> says(from, "edition") ? EDITION : 0;
      case 'm' -> says(from, "max_total") ? MAX_TOTAL : says(from, "made_at") ? MADE_AT : 0;
      default -> 0;
    };
  }

  private boolean value(int member, BidRequest bid) {
    if (member == ABANDON) {
      bid.abandon = word("true");
      return bid.abandon || word("false");
    }
    return (member & (TYPE | SALE | LOT | KEY | KIND)) != 0
        ? textValue(member, bid)
        : numberValue(member, bid);
  }

  private boolean textValue(int member, BidRequest bid) {
    int from = text();
    if (from < 0) {
      return false;
    }
    return switch (member) {
      case SALE -> {
        bid.sale = sale(json, from, at - 1);
        yield !bid.sale.isEmpty();
      }
      case LOT -> {
        bid.lot = lot(json, from, at - 1);
        yield !bid.lot.isEmpty();
      }
      case KEY -> {
        bid.key = key(json, from, at - 1);
        yield !bid.key.isEmpty();
      }
      case KIND -> {
        bid.kind = says(from, "max") ? BidKind.MAX : BidKind.EXACT;
        yield bid.kind == BidKind.MAX || says(from, "exact");
      }
      default -> says(from, "bid");
    };
  }

  private boolean numberValue(int member, BidRequest bid) {
    skipSpace();
    int from = at;
    while (at < end && isDigit(json[at])) {
      at++;
    }
    long number = number(json, from, at);
    switch (member) {
      case AMOUNT -> bid.amount = number;
      case MAX_TOTAL -> bid.maxTotal = number;
      case MADE_AT -> bid.madeAt = number;
      default -> bid.edition = number;
    }
    return number >= (member == EDITION ? 0 : 1);
  }

  /** Passes a quoted text, and returns where its characters began, or else -1. */
  private int text() {
    if (!skip('"')) {
      return -1;
    }
    int from = at;
    int to = from;
    while (to < end && isPlain(json[to])) {
      to++;
    }
    at = to + 1;
    return to < end && json[to] == '"' ? from : -1;
  }

  /** Whether the text just passed is this one. */
  private boolean says(int from, String text) {
    return is(text, json, from, at - 1);
  }

  private boolean word(String word) {
    skipSpace();
    boolean found = is(word, json, at, Math.min(end, at + word.length()));
    at += found ? word.length() : 0;
    return found;
  }

  private boolean skip(char expected) {
    skipSpace();
    boolean found = at < end && json[at] == expected;
    at += found ? 1 : 0;
    return found;
  }

  private void skipSpace() {
    while (at < end && json[at] == ' ') {
      at++;
    }
  }

  private static String id(String likely, byte[] bytes, int from, int to) {
    if (is(likely, bytes, from, to)) {
      return likely;
    }
    String id = new String(bytes, from, to - from, ISO_8859_1);
    return id.length() > SizeLimits.MAX_ID || id.equals(".") || id.equals("..") ? "" : id;
  }

  /** Whether these bytes are this ASCII text. */
  public static boolean is(String text, byte[] bytes, int from, int to) {
    if (to - from != text.length()) {
      return false;
    }
    for (int i = from; i < to; i++) {
      if (bytes[i] != text.charAt(i - from)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
