package gavel.auction.state;

import gavel.protocol.auction.store.BidderRecordOrBuilder;
import gavel.protocol.auction.store.KeyPage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The stored form of a full page of a bidder's keys. */
final class KeyPages {
  static final int KEYS = 128;

  /** The hashes come first, after their field's tag and two bytes of length. */
  private static final int FIRST_HASH = 3;

  private KeyPages() {}

  /** Of the keys in a bidder's own record, which must be a full page. */
  static KeyPage of(BidderRecordOrBuilder bidder) {
    var page = KeyPage.newBuilder();
    for (int i = 0; i < KEYS; i++) {
      long before = i == 0 ? 0 : bidder.getKeyPositions(i - 1);
      page.addHashes(bidder.getKeyHashes(i)).addSteps(bidder.getKeyPositions(i) - before);
    }
    return page.build();
  }

  /** One copy, and no decoding: a node that has just started reads all of each bidder's pages. */
  static void readHashes(byte[] page, int[] into) {
    ByteBuffer.wrap(page, FIRST_HASH, KEYS * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .get(into);
  }

  static long position(byte[] page, int index) {
    KeyPage decoded = Records.parse(page, KeyPage.parser());
    long position = 0;
    for (int i = 0; i <= index; i++) {
      position += decoded.getSteps(i);
    }
    return position;
  }
}
