package gavel.routing;

/** Why a request has no answer. Only the last two may have changed anything. */
public enum Failure {
  /** The directory's quorum confirmed that the sale does not exist. */
  NO_SUCH_SALE,
  /** No owner took the request in time. */
  NO_QUORUM,
  /** A queue was full, here or at the owner. */
  OVERLOADED,
  /** A recovery withholds the lot that is read or watched, or the id of a new sale. */
  RECOVERING,
  /** A disk is filling, and the house that wants a new sale has had its share. */
  NO_ROOM,
  /** No shard lies within a new sale's home. */
  NO_PLACE_AT_HOME,
  /** The sale already has a shard, which lies outside the home that is asked for. */
  PLACED_ELSEWHERE,
  /** The owner's release would skip part of the request. */
  UPGRADING,
  /** The call's {@link Permit} turned out to have been revoked. */
  REVOKED,
  /** The command may be in the log, and may yet commit. Reads never end this way. */
  OUTCOME_UNKNOWN,
  /**
   * The lane has lost its lease on the bid's shard, so the bidder must use another gateway. The bid
   * is passed on all the same, and may commit.
   */
  NO_LEASE
}
