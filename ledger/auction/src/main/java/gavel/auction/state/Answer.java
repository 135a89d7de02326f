package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Result;

/** What a logged command gets: a Result, or a reason to {@link Wait}. */
public sealed interface Answer permits Answer.Decided, Answer.Encoded, Wait {
  /** The encoded Result. */
  ByteString bytes();

  record Decided(Result result) implements Answer {
    @Override
    public ByteString bytes() {
      return result.toByteString();
    }
  }

  record Encoded(ByteString bytes) implements Answer {}
}
