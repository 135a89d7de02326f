package gavel.auction;

/**
 * The features of a shard's format. An entry's answers may have been given before an upgrade, so
 * every later release must apply it as the one that logged it did.
 */
record Rules(int format) {
  static final int NEWEST = 4;
}
