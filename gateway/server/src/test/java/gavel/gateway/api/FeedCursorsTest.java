package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.house.FeedCursor;
import gavel.protocol.house.FeedPosition;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeedCursorsTest {
  private final FeedCursor start = FeedCursors.start("north");

  @Test
  void aCursorOfHundredsOfShardsFitsAUrl() {
    assertThat(FeedCursors.text(cursor(400))).hasSizeLessThan(4000);
  }

  @Test
  void aCursorOfAThousandNodesFitsABodyAndItsPlainFormIsStillRead() {
    FeedCursor cursor = cursor(4000);
    String text = FeedCursors.text(cursor);
    assertThat(text).hasSizeLessThan(Route.SMALL_BODY);
    assertThat(FeedCursors.parse(text, start)).isEqualTo(cursor);
    String plain = Base64.getUrlEncoder().encodeToString(cursor.toByteArray());
    assertThat(FeedCursors.parse(plain, start)).isEqualTo(cursor);
  }

  private FeedCursor cursor(int shards) {
    var random = new Random(1);
    var cursor = start.toBuilder();
    for (int shard = 1; shard <= shards; shard++) {
      var at = FeedPosition.newBuilder().setPosition(random.nextInt(100_000)).setEpoch(500_000);
      cursor.putShards(shard, at.build());
    }
    return cursor.build();
  }
}
