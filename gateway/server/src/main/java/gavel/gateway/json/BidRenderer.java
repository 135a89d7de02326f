package gavel.gateway.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import gavel.auction.bidding.FlatBids;
import gavel.auction.bidding.Outcome;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Code;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Result;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns a ledger's answer to a bid into JSON. A storm's two answers, the receipt and {@code
 * too_low}, are written straight from the outcome, and the rest by {@link RenderedAnswer}, which
 * gives the same bytes. Used on one lane.
 *
 * <p>A retry is rendered afresh, so these bytes may never change. A new rendering needs a new field
 * in the outcome to ask for it.
 */
public final class BidRenderer {
  /** The longest ids and key, twice over. */
  private static final int MOST_BYTES = 2048;

  private static final byte[] RECEIPT_MESSAGE = ascii("{'type':'receipt','receipt':'");
  private static final byte[] RECEIPT_BODY = ascii("{'receipt':'");
  private static final String TOO_LOW =
      "'title':'Conflict','status':409,'code':'too_low','detail':'";
  private static final byte[] TOO_LOW_MESSAGE = ascii("{'type':'error'," + TOO_LOW);
  private static final byte[] TOO_LOW_BODY = ascii("{" + TOO_LOW);
  private static final byte[] SALE = ascii("','sale':'");
  private static final byte[] LOT = ascii("','lot':'");
  private static final byte[] KEY = ascii("','key':'");
  private static final byte[] AMOUNT = ascii("','amount':");
  private static final byte[] EXACT = ascii(",'kind':'exact");
  private static final byte[] MAX = ascii(",'kind':'max");
  private static final byte[] LEADING = ascii("','standing':'leading','price':");
  private static final byte[] OUTBID = ascii("','standing':'outbid','price':");
  private static final byte[] VERSION = ascii(",'version':");
  private static final byte[] ASK = ascii(",'ask':");
  private static final byte[] ENDS_AT = ascii(",'ends_at':");
  private static final byte[] AT = ascii(",'at':");
  private static final byte[] NULL = ascii("null");

  /**
   * An answer as a client gets it.
   *
   * @param version the lot's, or 0
   */
  @SuppressWarnings("ArrayRecordComponent") // It is written out, and never compared.
  public record Rendered(int status, long version, boolean leading, byte[] json) {
    public boolean isReceipt() {
      return status == 201;
    }
  }

  private final FlatBids flat = new FlatBids();
  private final byte[] out = new byte[MOST_BYTES];
  private int length;

  /** Whether every text so far has needed no escape. */
  private boolean plain;

  // The last refusal's, which most share.
  private long ask;
  private String currency = "";
  private String detail = "";

  /** The stream's message. */
  Rendered message(BidRequest bid, ByteString answer) {
    return render(bid, answer, true);
  }

  /** The HTTP body. */
  Rendered body(BidRequest bid, ByteString answer) {
    return render(bid, answer, false);
  }

  private Rendered render(BidRequest bid, ByteString answer, boolean onStream) {
    Outcome outcome = flat.outcome(answer);
    Rendered direct = outcome == null ? null : direct(bid, outcome, onStream);
    if (direct != null) {
      return direct;
    }
    Result result = flat.result(bid, answer);
    RenderedAnswer general = Bids.answer(result);
    return new Rendered(
        general.status(),
        result.hasReceipt() ? result.getReceipt().getVersion() : result.getRefusal().getVersion(),
        result.getReceipt().getLeading(),
        onStream ? general.message(bid.sale, bid.lot, bid.key, bid.amount) : general.body());
  }

  @Nullable Rendered direct(BidRequest bid, Outcome outcome, boolean onStream) {
    length = 0;
    plain = true;
    boolean accepted = outcome.code.isEmpty();
    if (accepted && outcome.price != 0) {
      receipt(bid, outcome, onStream);
    } else if (isUsualTooLow(outcome)) {
      tooLow(bid, outcome, onStream);
    } else {
      return null;
    }
    out[length++] = '}';
    byte[] json = Arrays.copyOf(out, length);
    return plain
        ? new Rendered(accepted ? 201 : 409, outcome.version, accepted && outcome.leading, json)
        : null;
  }

  private static boolean isUsualTooLow(Outcome outcome) {
    return outcome.code.equals(Code.TOO_LOW.word())
        && outcome.detail.isEmpty()
        && (outcome.receivedAt | outcome.rungBelow | outcome.rungAbove) == 0
        && outcome.at != 0
        && outcome.version != 0
        && outcome.ask != 0;
  }

  private void receipt(BidRequest bid, Outcome outcome, boolean onStream) {
    write(onStream ? RECEIPT_MESSAGE : RECEIPT_BODY).text(bid.sale);
    write('-').number(outcome.bidderNumber).write('-').number(outcome.serial);
    names(bid).write(outcome.leading ? LEADING : OUTBID).number(outcome.price);
    write(VERSION).number(outcome.version);
    write(ENDS_AT).time(outcome.endsAt).write(AT).time(outcome.at);
  }

  private void tooLow(BidRequest bid, Outcome outcome, boolean onStream) {
    if (outcome.ask != ask || !outcome.currency.equals(currency)) {
      ask = outcome.ask;
      currency = outcome.currency;
      detail = Outcome.underAsk(ask, currency);
    }
    write(onStream ? TOO_LOW_MESSAGE : TOO_LOW_BODY).text(detail);
    names(bid).write('"').write(AT).time(outcome.at);
    write(VERSION).number(outcome.version).write(ASK).number(outcome.ask);
    if (outcome.endsAt != 0) {
      write(ENDS_AT).time(outcome.endsAt);
    }
  }

  /** It begins and ends inside a text. */
  private BidRenderer names(BidRequest bid) {
    write(SALE).text(bid.sale).write(LOT).text(bid.lot).write(KEY).text(bid.key);
    return write(AMOUNT).number(bid.amount).write(bid.kind == BidKind.MAX ? MAX : EXACT);
  }

  private BidRenderer time(long unixMillis) {
    return unixMillis == 0 ? write(NULL) : write('"').text(Times.format(unixMillis)).write('"');
  }

  private BidRenderer number(long number) {
    plain &= number >= 0;
    int digits = 1;
    for (long rest = number / 10; rest > 0; rest /= 10) {
      digits++;
    }
    long rest = number;
    for (int i = length + digits - 1; i >= length; i--, rest /= 10) {
      out[i] = (byte) ('0' + rest % 10);
    }
    length += digits;
    return this;
  }

  private BidRenderer text(String text) {
    int chars = text.length();
    for (int i = 0; i < chars; i++) {
      char each = text.charAt(i);
      if (!JsonWriter.isPlain(each)) {
        plain = false;
        return this;
      }
      out[length + i] = (byte) each;
    }
    length += chars;
    return this;
  }

  private BidRenderer write(char character) {
    out[length++] = (byte) character;
    return this;
  }

  private BidRenderer write(byte[] bytes) {
    System.arraycopy(bytes, 0, out, length, bytes.length);
    length += bytes.length;
    return this;
  }

  private static byte[] ascii(String json) {
    return json.replace('\'', '"').getBytes(US_ASCII);
  }
}
