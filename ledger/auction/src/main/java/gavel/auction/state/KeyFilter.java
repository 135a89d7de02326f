package gavel.auction.state;

/**
 * A Bloom filter of the hashes of one bidder's keys, in which each hash touches one word. When it
 * is full, about one new key in 200 looks known.
 */
final class KeyFilter {
  private static final int HASHES_A_WORD = 4;
  private static final long NONE = Long.MAX_VALUE;

  private final long[] words;
  private int room;

  /** The last hash that looked known and was not. One bid asks about its key up to three times. */
  private long falseAlarm = NONE;

  /** With room for half as many again, or more while that is cheap: growing reads every page. */
  KeyFilter(int hashes) {
    words =
        new long[2 + (hashes + Math.max(hashes / 2, Math.min(2 * hashes, 1024))) / HASHES_A_WORD];
    room = words.length * HASHES_A_WORD;
  }

  int bytes() {
    return Long.BYTES * words.length;
  }

  boolean isFull() {
    return room <= 0;
  }

  void add(int hash) {
    long mixed = mix(hash);
    words[word(mixed)] |= bits(mixed);
    room--;
    if (hash == falseAlarm) {
      falseAlarm = NONE;
    }
  }

  void addAll(int[] hashes) {
    for (int hash : hashes) {
      add(hash);
    }
  }

  boolean mayContain(int hash) {
    long mixed = mix(hash);
    return (~words[word(mixed)] & bits(mixed)) == 0 && hash != falseAlarm;
  }

  void noteFalseAlarm(int hash) {
    falseAlarm = hash;
  }

  private int word(long mixed) {
    return (int) (((mixed >>> 32) * words.length) >>> 32);
  }

  /** Five bits, each chosen by six of the hash's. */
  private static long bits(long mixed) {
    return bit(mixed, 0) | bit(mixed, 6) | bit(mixed, 12) | bit(mixed, 18) | bit(mixed, 24);
  }

  private static long bit(long mixed, int from) {
    return 1L << (mixed >>> from);
  }

  /** Spreads keys that count upward. */
  private static long mix(int hash) {
    long mixed = hash * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xbf58476d1ce4e5b9L;
    return mixed ^ (mixed >>> 32);
  }
}
