package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.state.Code;
import gavel.ledger.proposing.GuardedRead;
import gavel.protocol.auction.Query;
import java.util.Objects;
import java.util.function.Supplier;

/** Turns a query that throws into a refusal. */
final class Queries {
  private static final ByteString FAILED =
      Code.INTERNAL.result("the read failed; the log of the sale's owner says how").toByteString();

  private Queries() {}

  static Query parseOrBlank(ByteString bytes) {
    try {
      return Query.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return Query.getDefaultInstance();
    }
  }

  static ByteString resultOrRefusal(Supplier<ByteString> query) {
    return Objects.requireNonNullElse(GuardedRead.orNull(query), FAILED);
  }
}
