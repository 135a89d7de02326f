package gavel.gateway.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.catalogue.SizeLimits;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import java.util.List;

/** A bid's way in and out, shared by HTTP and the stream. */
public final class Bids {
  public static final int MAX_KEY_CHARS = SizeLimits.MAX_KEY;

  private static final List<BidKind> KINDS = List.of(BidKind.EXACT, BidKind.MAX);

  private Bids() {}

  /** Checks the caller's right to bid, and reads the bid. */
  public static Command command(Caller caller, String sale, String lot, String key, Fields fields) {
    caller.require(Role.BIDDER, sale);
    var command =
        Command.newBuilder()
            .setActor(caller.actor())
            .setSale(sale)
            .setKey(Fields.checkText("the key", key, MAX_KEY_CHARS))
            .setMaxTotal(fields.optionalMoney("max_total"))
            .setMadeAt(fields.optionalNumber("made_at", 1, Fields.MAX_MONEY, 0))
            .setBid(
                Bid.newBuilder()
                    .setLot(lot)
                    .setAmount(fields.money("amount"))
                    .setKind(fields.optionalChoice("kind", KINDS))
                    .setAbandon(fields.flag("abandon")));
    if (fields.has("edition")) {
      command.setEdition(fields.number("edition", 0, Fields.MAX_MONEY));
    }
    return command.build();
  }

  /** Whether a key has the quotes that a header may put around it. */
  public static boolean isQuoted(String key) {
    return key.length() >= 2 && key.startsWith("\"") && key.endsWith("\"");
  }

  public static RenderedAnswer answer(Result result) {
    return result.hasReceipt()
        ? RenderedAnswer.of(result.getReceipt())
        : RenderedAnswer.of(result.getRefusal());
  }

  /** Decodes what a ledger answered. */
  public static Result result(ByteString bytes) {
    try {
      return Result.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a ledger sent an unreadable result", e);
    }
  }
}
