package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import gavel.auction.state.BidRequest;
import gavel.gateway.admission.Binding;
import gavel.gateway.admission.Client;
import gavel.gateway.bids.BidParser;
import gavel.transport.HttpHeads;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads a bid's POST in the form that clients usually write: valid, in printable ASCII, with a
 * length and no query. It gives up on anything else, which Netty and {@link LotRoutes#bid} then
 * decide. Used on one lane.
 */
public final class PlainPosts {
  /** The longest request that it reads. */
  public static final int MOST_BYTES = 4 << 10;

  /** What some bytes are. */
  public enum Found {
    /** Exactly one bid. */
    BID,
    /** A bid's head, with too little of its body. */
    PART,
    OTHER
  }

  private static final int AUTHORIZATION = 1;
  private static final int KEY = 1 << 1;
  private static final int LENGTH = 1 << 2;
  private static final int ACCEPT = 1 << 3;
  private static final int EDITION = 1 << 4;
  private static final int MAX_TOTAL = 1 << 5;
  private static final int MADE_AT = 1 << 6;
  private static final int MADE_AGO = 1 << 7;
  private static final int CONNECTION = 1 << 8;
  private static final int UNUSUAL = 1 << 9;
  private static final int PROXY = 1 << 10;
  private static final int USER_AGENT = 1 << 11;
  private static final int NEEDED = AUTHORIZATION | KEY | LENGTH;
  private static final int CONDITIONS = EDITION | MAX_TOTAL | MADE_AT | MADE_AGO;

  private static final String BEARER = "Bearer ";
  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The request to read. Zeros follow it, so that no scan needs to look for its end. */
  public final byte[] bytes = new byte[MOST_BYTES + 4 * Long.BYTES];

  private final BidParser plain = new BidParser();
  private final Map<Integer, byte[]> heads = new HashMap<>();
  private BidRequest bid = new BidRequest();
  private boolean isPooled;
  private int at;
  private int seen;
  private int tokenFrom;
  private int tokenTo;
  private long bodyBytes;

  /** Reads so many of {@link #bytes}. */
  public Found read(int length) {
    LONGS.set(bytes, length, 0L);
    at = 0;
    seen = 0;
    isPooled = false;
    if (!skip("POST /v1/sales/")) {
      return Found.OTHER;
    }
    bid = new BidRequest();
    if (!target() || !headers() || (seen & NEEDED) != NEEDED || at + bodyBytes > MOST_BYTES) {
      return Found.OTHER;
    }
    if (at + bodyBytes > length) {
      return Found.PART;
    }
    return at + bodyBytes == length && plain.plainBody(bytes, at, length, bid)
        ? Found.BID
        : Found.OTHER;
  }

  /** The bid just read, which lacks its house and bidder. */
  public BidRequest bid() {
    return bid;
  }

  /** As {@link Binding#isPooled} would say of it. */
  public boolean isPooled() {
    return isPooled;
  }

  /** Its token. If that is the likely one, that very String, whose hash is already known. */
  public String token(String likely) {
    String token = new String(bytes, tokenFrom, tokenTo - tokenFrom, ISO_8859_1);
    return token.equals(likely) ? likely : token;
  }

  /** An answer's head, as {@link Responses} has it, up to the value of its Content-Length. */
  public byte[] head(int status) {
    return heads.computeIfAbsent(status, PlainPosts::newHead);
  }

  private static byte[] newHead(int status) {
    FullHttpResponse model = Responses.json(status, new byte[0]);
    var head = new StringBuilder(model.protocolVersion() + " " + model.status() + "\r\n");
    for (var header : model.headers().remove(HttpHeaderNames.CONTENT_LENGTH)) {
      head.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n");
    }
    return (head + "content-length: ").getBytes(ISO_8859_1);
  }

  private boolean target() {
    int sale = at;
    bid.sale = plain.sale(bytes, sale, passSegment());
    if (!skip("/lots/")) {
      return false;
    }
    int lot = at;
    bid.lot = plain.lot(bytes, lot, passSegment());
    return !bid.sale.isEmpty() && !bid.lot.isEmpty() && skip("/bids HTTP/1.1\r\n");
  }

  private int passSegment() {
    while (isInName(bytes[at]) || bytes[at] == '.' || bytes[at] == '_' || bytes[at] == '~') {
      at++;
    }
    return at;
  }

  private boolean headers() {
    for (int lines = 0; bytes[at] != '\r'; lines++) {
      int name = at;
      int header = passName();
      if (at == name || bytes[at] != ':' || lines == HttpHeads.MAX_LINES) {
        return false;
      }
      do {
        at++;
      } while (bytes[at] == ' ');
      int from = at;
      int to = endOfPrintable(from);
      if (header == PROXY || header == USER_AGENT) {
        isPooled |= header == PROXY || skip(Binding.BROWSER);
      } else if (header != 0 && !take(header, from, to)) {
        return false;
      }
      if (bytes[to] != '\r' || bytes[to + 1] != '\n') {
        return false;
      }
      at = to + 2;
    }
    return skip("\r\n");
  }

  /** Returns which header it names, or 0 for one that does not matter. */
  private int passName() {
    int from = at;
    while (isInName(bytes[at])) {
      at++;
    }
    return switch (at - from) {
      case 3 -> names(from, "via") ? PROXY : 0;
      case 6 -> names(from, "accept") ? ACCEPT : names(from, "expect") ? UNUSUAL : 0;
      case 7 -> names(from, "edition") ? EDITION : names(from, "made-at") ? MADE_AT : 0;
      case 8 -> names(from, "made-ago") ? MADE_AGO : 0;
      case 9 -> names(from, "max-total") ? MAX_TOTAL : names(from, "forwarded") ? PROXY : 0;
      case 10 ->
          names(from, "connection") ? CONNECTION : names(from, "user-agent") ? USER_AGENT : 0;
      case 13 -> names(from, "authorization") ? AUTHORIZATION : 0;
      case 14 -> names(from, "content-length") ? LENGTH : 0;
      case 15 ->
          names(from, "idempotency-key") ? KEY : names(from, Client.FORWARDED_FOR) ? PROXY : 0;
      case 17 -> names(from, "transfer-encoding") ? UNUSUAL : 0;
      default -> 0;
    };
  }

  private boolean take(int header, int from, int to) {
    if ((seen & header) != 0 || from == to || bytes[to - 1] == ' ') {
      return false;
    }
    seen |= header;
    return switch (header) {
      case AUTHORIZATION -> {
        tokenFrom = from + BEARER.length();
        tokenTo = to;
        yield skip(BEARER) && bytes[tokenFrom] != ' ';
      }
      case KEY -> {
        bid.key = bytes[from] == '"' ? "" : BidParser.key(bytes, from, to);
        yield !bid.key.isEmpty();
      }
      case LENGTH -> {
        bodyBytes = BidParser.number(bytes, from, to);
        yield bodyBytes > 0;
      }
      case ACCEPT -> takeParameters(to);
      case CONNECTION -> to - from == "keep-alive".length() && names(from, "keep-alive");
      default -> header != UNUSUAL && takeCondition(header, BidParser.number(bytes, from, to));
    };
  }

  /** Accept may have conditions as its parameters, and no others. */
  private boolean takeParameters(int end) {
    passUntilParameter(end);
    while (at < end) {
      int condition = skip("; ") ? passName() : 0;
      if ((condition & CONDITIONS) == 0 || !skip("=")) {
        return false;
      }
      int from = at;
      passUntilParameter(end);
      if (!take(condition, from, at)) {
        return false;
      }
    }
    return true;
  }

  private void passUntilParameter(int end) {
    while (at < end && bytes[at] != ';') {
      at++;
    }
  }

  private boolean takeCondition(int condition, long value) {
    switch (condition) {
      case EDITION -> bid.edition = value;
      case MAX_TOTAL -> bid.maxTotal = value;
      case MADE_AT -> bid.madeAt = value;
      default -> bid.madeAgo = value;
    }
    return value >= (condition == EDITION ? 0 : 1);
  }

  /** Most of a request is values that do not matter, so this looks at eight bytes at a time. */
  private int endOfPrintable(int from) {
    for (int i = from; ; i += Long.BYTES) {
      long word = (long) LONGS.get(bytes, i);
      // A borrow or carry can only mark bytes after the first that is under ' ' or over '~'.
      long marks = ((word - ' ' * ONES) | (word + ONES) | word) & (ONES << 7);
      if (marks != 0) {
        return i + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
  }

  /** Whether these bytes, which hold no control character, start with a name in any case. */
  private boolean names(int from, String lowerCase) {
    for (int i = 0; i < lowerCase.length(); i++) {
      if ((bytes[from + i] | 0x20) != lowerCase.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private boolean skip(String text) {
    boolean found = BidParser.is(text, bytes, at, at + text.length());
    at += found ? text.length() : 0;
    return found;
  }

  private static boolean isInName(byte each) {
    int lower = each | 0x20;
    return (lower >= 'a' && lower <= 'z') || (each >= '0' && each <= '9') || each == '-';
  }
}
