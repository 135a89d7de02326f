package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.state.Code;
import gavel.ledger.proposing.GuardedRead;
import java.util.Objects;
import java.util.function.Supplier;

/** Turns a query that throws into a refusal. */
final class Queries {
  private static final ByteString FAILED =
      Code.INTERNAL.result("the read failed; the log of the sale's owner says how").toByteString();

  private Queries() {}

  static ByteString resultOrRefusal(Supplier<ByteString> query) {
    return Objects.requireNonNullElse(GuardedRead.orNull(query), FAILED);
  }
}
