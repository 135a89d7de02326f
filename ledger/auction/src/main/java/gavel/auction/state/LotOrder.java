package gavel.auction.state;

import java.util.Arrays;

/** A lot's place in the natural order of lot numbers: 2, 10, 27, 27A. */
public final class LotOrder implements Comparable<LotOrder> {
  private final byte[] key;

  public LotOrder(String lot) {
    key = Keys.lotOrder(lot);
  }

  @Override
  public int compareTo(LotOrder other) {
    return Arrays.compareUnsigned(key, other.key);
  }
}
