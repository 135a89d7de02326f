package gavel.gateway.bids;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.auction.state.BidRequest;
import gavel.auction.state.SizeLimits;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.protocol.auction.BidKind;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bid's JSON, by the rules in {@link BidMember}.
 *
 * <p>A <i>plain</i> bid is one in the form that clients usually write: valid, and a flat object of
 * printable ASCII with no escapes. An instance, used on one lane, reads those straight from their
 * bytes. It gives up on anything else, which the static methods then read from a JSON tree, or
 * refuse with the reason.
 */
public final class BidParser {
  static final int NOT_PLAIN = -1;

  private static final int MOST_DIGITS = 16;

  private static final Word BID = Word.of("\"bid\"");
  private static final Word EXACT = Word.of("\"exact\"");
  private static final Word MAX = Word.of("\"max\"");
  private static final Word TRUE = Word.of("true");
  private static final Word FALSE = Word.of("false");
  private static final Word NULL = Word.of("null");

  private static final String[] MESSAGE_NAMES = BidMember.namesOf(~0);
  private static final String[] BODY_NAMES = BidMember.namesOf(BidMember.BODY_MAY_HAVE);

  private static final Word[] QUOTED_NAMES =
      Stream.of(MESSAGE_NAMES).map(name -> Word.of('"' + name + '"')).toArray(Word[]::new);

  /** The members whose names begin with each character. */
  private static final BidMember[][] BY_INITIAL =
      IntStream.range(0, 128)
          .mapToObj(
              initial ->
                  Stream.of(BidMember.values())
                      .filter(member -> member.jsonName.charAt(0) == initial)
                      .toArray(BidMember[]::new))
          .toArray(BidMember[][]::new);

  // Where each member's value lies in the last plain bid, with any quotes.
  final int[] starts = new int[MESSAGE_NAMES.length];
  final int[] ends = new int[MESSAGE_NAMES.length];

  private int lastMembers;

  // Most bids name what the last did, and a String that is used again has its hash ready.
  private String sale = "";
  private String lot = "";

  /** Refuses a stream's bid that has an unknown member. */
  public static Fields checkMessage(Fields message) {
    return message.only(MESSAGE_NAMES);
  }

  /** Likewise the body of a POST. */
  public static Fields checkBody(Fields body) {
    return body.only(BODY_NAMES);
  }

  /** Reads a stream's message that has been checked. */
  public static BidRequest message(Caller caller, Fields message) {
    String sale = message.id(BidMember.SALE.jsonName);
    String lot = message.id(BidMember.LOT.jsonName);
    String key = message.text(BidMember.KEY.jsonName, Bids.MAX_KEY_CHARS);
    return read(caller, sale, lot, key, message);
  }

  /** Reads a checked body. One who may not bid is told that, whatever else is amiss in it. */
  public static BidRequest read(Caller caller, String sale, String lot, String key, Fields fields) {
    caller.require(Role.BIDDER, sale);
    var bid = new BidRequest();
    bid.sale = sale;
    bid.lot = lot;
    bid.key = Fields.checkText("the key", key, Bids.MAX_KEY_CHARS);
    for (BidMember member : BidMember.values()) {
      String name = member.jsonName;
      switch (member) {
        case TYPE, SALE, LOT, KEY -> {}
        case KIND -> bid.kind = fields.optionalChoice(name, BidMember.KINDS);
        case ABANDON -> bid.abandon = fields.flag(name);
        case AMOUNT, EDITION, MAX_TOTAL, MADE_AT -> {
          if (isNeeded(member) || fields.has(name)) {
            member.setNumber(bid, fields.number(name, member.least(), Fields.MAX_MONEY));
          }
        }
      }
    }
    return bid;
  }

  /** Reads a stream's message, if it is a plain bid. */
  public @Nullable BidRequest plainMessage(byte[] bytes, int length) {
    var bid = new BidRequest();
    if (!isPlainMessage(bytes, length, bid)) {
      return null;
    }
    bid.sale = sale(bytes, startOf(BidMember.SALE) + 1, endOf(BidMember.SALE) - 1);
    bid.lot = lot(bytes, startOf(BidMember.LOT) + 1, endOf(BidMember.LOT) - 1);
    bid.key = key(bytes, startOf(BidMember.KEY) + 1, endOf(BidMember.KEY) - 1);
    return bid;
  }

  /** Whether a stream's message is a plain bid in this sale. The bid gets no texts. */
  boolean isPlainMessageIn(String sale, byte[] bytes, int length, BidRequest bid) {
    return isPlainMessage(bytes, length, bid)
        && is(sale, bytes, startOf(BidMember.SALE) + 1, endOf(BidMember.SALE) - 1);
  }

  /** Reads the body of a POST into a bid, and returns whether it was plain. */
  public boolean plainBody(byte[] bytes, int from, int to, BidRequest bid) {
    int members = members(bytes, from, to, bid);
    return (members & BidMember.AMOUNT.bit) != 0 && (members & ~BidMember.BODY_MAY_HAVE) == 0;
  }

  /** Whether the last plain message had this member. */
  boolean has(BidMember member) {
    return (lastMembers & member.bit) != 0;
  }

  private int startOf(BidMember member) {
    return starts[member.index];
  }

  private int endOf(BidMember member) {
    return ends[member.index];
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

  /** Likewise for a key. */
  public static String key(byte[] bytes, int from, int to) {
    return isKey(bytes, from, to) ? new String(bytes, from, to - from, ISO_8859_1) : "";
  }

  /** The whole number that these bytes are, up to the largest amount, or else -1. */
  public static long number(byte[] bytes, int from, int to) {
    long number = 0;
    for (int i = from; i < to; i++) {
      if (!isDigit(bytes[i])) {
        return -1;
      }
      number = 10 * number + bytes[i] - '0';
    }
    return isNumber(bytes, from, to, number) ? number : -1;
  }

  private boolean isPlainMessage(byte[] bytes, int length, BidRequest bid) {
    lastMembers = members(bytes, 0, length, bid);
    return (lastMembers & BidMember.MESSAGE_NEEDS) == BidMember.MESSAGE_NEEDS;
  }

  /**
   * Returns the set of members, which is empty if the object is not plain. The bid gets all but the
   * texts.
   */
  private int members(byte[] json, int from, int end, BidRequest bid) {
    int members = 0;
    int at = pastSpace(json, from, end);
    for (char before = '{'; at < end && json[at] == before; before = ',') {
      at = pastSpace(json, at + 1, end);
      BidMember member = nameAt(json, at, end);
      if (member == null || (members & member.bit) != 0) {
        return 0;
      }
      members |= member.bit;
      at = pastSpace(json, at + QUOTED_NAMES[member.index].length(), end);
      if (at == end || json[at] != ':') {
        return 0;
      }
      int start = pastSpace(json, at + 1, end);
      at = start == end ? NOT_PLAIN : pastValue(member, json, start, end, bid);
      if (at == NOT_PLAIN) {
        return 0;
      }
      starts[member.index] = start;
      ends[member.index] = at;
      at = pastSpace(json, at, end);
    }
    return at == end - 1 && json[at] == '}' ? members : 0;
  }

  private static @Nullable BidMember nameAt(byte[] json, int at, int end) {
    if (at + 1 < end) {
      for (BidMember member : BY_INITIAL[json[at + 1] & 0x7F]) {
        if (QUOTED_NAMES[member.index].isAt(json, at, end)) {
          return member;
        }
      }
    }
    return null;
  }

  /** This and the next few return the index after what they read, or {@link #NOT_PLAIN}. */
  static int pastValue(BidMember member, byte[] json, int at, int end, BidRequest bid) {
    if (json[at] == 'n' && !isNeeded(member)) {
      return past(NULL, json, at, end);
    }
    return switch (member) {
      case TYPE -> past(BID, json, at, end);
      case SALE, LOT -> {
        int after = pastText(json, at, end);
        yield isId(json, at + 1, after - 1) ? after : NOT_PLAIN;
      }
      case KEY -> {
        int after = pastText(json, at, end);
        yield isKey(json, at + 1, after - 1) ? after : NOT_PLAIN;
      }
      case KIND -> {
        int after = past(MAX, json, at, end);
        bid.kind = after == NOT_PLAIN ? BidKind.EXACT : BidKind.MAX;
        yield after == NOT_PLAIN ? past(EXACT, json, at, end) : after;
      }
      case ABANDON -> {
        bid.abandon = json[at] == 't';
        yield past(bid.abandon ? TRUE : FALSE, json, at, end);
      }
      case AMOUNT, EDITION, MAX_TOTAL, MADE_AT -> pastNumber(member, json, at, end, bid);
    };
  }

  private static int pastNumber(BidMember member, byte[] json, int from, int end, BidRequest bid) {
    long number = 0;
    int at = from;
    for (; at < end && isDigit(json[at]); at++) {
      number = 10 * number + json[at] - '0';
    }
    member.setNumber(bid, number);
    return isNumber(json, from, at, number) && number >= member.least() ? at : NOT_PLAIN;
  }

  private static int pastText(byte[] json, int from, int end) {
    int at = from + 1;
    while (at < end && JsonWriter.isPlain(json[at])) {
      at++;
    }
    return json[from] == '"' && at < end && json[at] == '"' ? at + 1 : NOT_PLAIN;
  }

  private static int past(Word word, byte[] json, int at, int end) {
    return word.isAt(json, at, end) ? at + word.length() : NOT_PLAIN;
  }

  /** Clients write one at most. */
  private static int pastSpace(byte[] json, int at, int end) {
    return at < end && json[at] == ' ' ? at + 1 : at;
  }

  /** Whether these digits, which add up to this, are written as JSON has it and are in range. */
  private static boolean isNumber(byte[] digits, int from, int to, long number) {
    return to > from
        && to - from <= MOST_DIGITS
        && (digits[from] != '0' || to - from == 1)
        && number <= Fields.MAX_MONEY;
  }

  private static boolean isNeeded(BidMember member) {
    return (member.bit & BidMember.MESSAGE_NEEDS) != 0;
  }

  private static String id(String likely, byte[] bytes, int from, int to) {
    if (is(likely, bytes, from, to)) {
      return likely;
    }
    return isId(bytes, from, to) ? new String(bytes, from, to - from, ISO_8859_1) : "";
  }

  private static boolean isId(byte[] bytes, int from, int to) {
    return to > from
        && to - from <= SizeLimits.MAX_ID
        && !(to - from <= 2 && bytes[from] == '.' && bytes[to - 1] == '.');
  }

  /** A key must be the same on the stream and in a header. */
  private static boolean isKey(byte[] bytes, int from, int to) {
    return to > from
        && to - from <= Bids.MAX_KEY_CHARS
        && bytes[from] != ' '
        && bytes[to - 1] != ' ';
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
