package gavel.auction.state;

/** Something that a {@link Cache} can hold. Only the cache uses these fields. */
abstract class Cached {
  int bytes;
  long usedAt;
}
