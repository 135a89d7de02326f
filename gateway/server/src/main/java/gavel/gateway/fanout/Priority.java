package gavel.gateway.fanout;

/** When a client is written. */
public enum Priority {
  /** As soon as the input in hand has been read. */
  FIRST,
  /** For a crowd's beats and warnings: a slice in each turn, with only the most urgent news. */
  BRIEF,
  /** After those, in the same slices. */
  SOON,
  /** After those that fell behind earlier. */
  IN_ORDER,
  /** In order, unless it belongs to a crowd that is still arriving. */
  UPDATE,
  /** In order among small audiences, which alternate with the rest, however slow those are. */
  BESIDE_CROWDS
}
