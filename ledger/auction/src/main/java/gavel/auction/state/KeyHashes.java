package gavel.auction.state;

/**
 * The hashes of all of one bidder's keys, in an open-addressed table. A key whose hash is absent is
 * certainly new, which spares the store's look-up.
 */
final class KeyHashes {
  private int[] slots = new int[4];
  private int size;

  int bytes() {
    return Integer.BYTES * slots.length;
  }

  boolean mayContain(String key) {
    return slots[find(hash(key))] != 0;
  }

  void add(String key) {
    int hash = hash(key);
    int slot = find(hash);
    if (slots[slot] != 0) {
      return;
    }
    slots[slot] = hash;
    size++;
    if (4L * size > 3L * slots.length) {
      int[] old = slots;
      slots = new int[2 * old.length];
      for (int kept : old) {
        if (kept != 0) {
          slots[find(kept)] = kept;
        }
      }
    }
  }

  /** The slot that holds this hash, or else the empty one where it belongs. */
  private int find(int hash) {
    int mask = slots.length - 1;
    int slot = hash >>> Integer.numberOfLeadingZeros(mask);
    while (slots[slot] != 0 && slots[slot] != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Never 0, which marks an empty slot. Multiplying spreads keys that count upward. */
  private static int hash(String key) {
    return (key.hashCode() * 0x9e3779b9) | 1;
  }
}
