package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import gavel.gateway.json.Problem;
import gavel.protocol.house.FeedCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.CRC32;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * A reader's place in each shard, as text. It counts only the house's own events, and a forged one
 * reads nothing that its token may not, so it is not sealed and outlasts any change of secrets.
 */
final class FeedCursors {
  /** Over 15,000 shards. */
  private static final int MAX_BYTES = 512 << 10;

  /** A longer one is deflated, to fit the first line of a request for as long as it can. */
  private static final int PLAIN_BYTES = 2500;

  private FeedCursors() {}

  /** The start of a feed. {@code name} tells it from every other. */
  static FeedCursor start(String name) {
    var sum = new CRC32();
    sum.update(name.getBytes(UTF_8));
    return FeedCursor.newBuilder().setFeed((int) sum.getValue()).build();
  }

  static String text(FeedCursor cursor) {
    FeedCursor sent = cursor.getSerializedSize() > PLAIN_BYTES ? deflated(cursor) : cursor;
    return Base64.getUrlEncoder().withoutPadding().encodeToString(sent.toByteArray());
  }

  private static FeedCursor deflated(FeedCursor cursor) {
    try (var in = new DeflaterInputStream(cursor.toByteString().newInput())) {
      return FeedCursor.newBuilder().setDeflated(ByteString.readFrom(in)).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FeedCursor inflated(FeedCursor sent) throws IOException {
    if (sent.getDeflated().isEmpty()) {
      return sent;
    }
    try (var in = new InflaterInputStream(sent.getDeflated().newInput())) {
      return FeedCursor.parseFrom(in.readNBytes(MAX_BYTES));
    }
  }

  static FeedCursor parse(String text, FeedCursor start) {
    try {
      FeedCursor cursor = inflated(FeedCursor.parseFrom(Base64.getUrlDecoder().decode(text)));
      if (cursor.hasFeed() && cursor.getFeed() == start.getFeed()) {
        return cursor;
      }
    } catch (IOException | IllegalArgumentException _) {
      // It gets the same answer as another feed's.
    }
    throw Problem.invalid("after must be now, or the next of an earlier page of this feed");
  }
}
