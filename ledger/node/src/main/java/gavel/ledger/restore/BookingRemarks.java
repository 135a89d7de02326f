package gavel.ledger.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import java.util.Optional;

/** Tells an operator where the books and a shard disagree. */
public final class BookingRemarks {
  private BookingRemarks() {}

  /** What an operator is told of a booking that was given to its shard, if anything. */
  public static Optional<String> of(Settlement booking, ByteString result) {
    Result answer = parse(result);
    String lot = "lot %s of sale %s".formatted(booking.getLot(), booking.getSale());
    if (answer.hasRefusal()) {
      return Optional.of(
          "%s%s (%s)".formatted(Restore.NOT_RESTORED, lot, answer.getRefusal().getDetail()));
    }
    return Optional.of(answer)
        .filter(Result::hasSettlement)
        .map(
            it ->
                "Overruled by the books: %s (the ledgers had it as %s)"
                    .formatted(lot, describe(it.getSettlement())));
  }

  private static String describe(SettlementView close) {
    return close.getBuyer().isEmpty() ? Outcomes.word(close) : "sold to " + close.getBuyer();
  }

  public static Result parse(ByteString result) {
    try {
      return Result.parseFrom(result);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a result is unreadable", e);
    }
  }
}
