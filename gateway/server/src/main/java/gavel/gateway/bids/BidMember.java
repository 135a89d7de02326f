package gavel.gateway.bids;

import gavel.auction.state.BidRequest;
import gavel.protocol.auction.BidKind;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The members of a bid's JSON: their names, what each may hold, and where that goes. */
public enum BidMember {
  TYPE,
  SALE,
  LOT,
  KEY,
  AMOUNT,
  KIND,
  ABANDON,
  EDITION,
  MAX_TOTAL,
  MADE_AT;

  /** What a stream's message must have. It may have any. */
  static final int MESSAGE_NEEDS = TYPE.bit | SALE.bit | LOT.bit | KEY.bit | AMOUNT.bit;

  /** What the body of a POST may have. Its path and headers say the rest. */
  static final int BODY_MAY_HAVE = AMOUNT.bit | KIND.bit | ABANDON.bit;

  static final List<BidKind> KINDS = List.of(BidKind.EXACT, BidKind.MAX);

  public final String jsonName = name().toLowerCase(Locale.ROOT);

  @SuppressWarnings("EnumOrdinal")
  final int index = ordinal();

  /** Stands for it in a set of members. */
  final int bit = 1 << index;

  static String[] namesOf(int members) {
    return Stream.of(values())
        .filter(member -> (members & member.bit) != 0)
        .map(member -> member.jsonName)
        .toArray(String[]::new);
  }

  /** For a number, which may be as high as the largest amount. */
  long least() {
    return this == EDITION ? 0 : 1;
  }

  void setNumber(BidRequest bid, long number) {
    switch (this) {
      case AMOUNT -> bid.amount = number;
      case EDITION -> bid.edition = number;
      case MAX_TOTAL -> bid.maxTotal = number;
      case MADE_AT -> bid.madeAt = number;
      default -> throw new IllegalStateException(jsonName + " is not a number");
    }
  }
}
