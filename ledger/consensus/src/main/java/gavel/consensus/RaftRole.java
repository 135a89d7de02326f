package gavel.consensus;

/** What a replica is doing, and the legal moves between roles. */
public enum RaftRole {
  /** Unproven and without a leader: surveys the other members and adopts the newest log. */
  RECOVERING,
  /** Follows a leader or waits for one. It may be a learner, and it may be unproven. */
  FOLLOWER,
  /** Asks whether it could win, without raising anyone's term. */
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER,
  /** Holds nothing but a tombstone, until a leader adds it again. */
  REMOVED;

  boolean mayBecome(RaftRole next) {
    return switch (next) {
      case FOLLOWER -> true;
      case RECOVERING -> this == FOLLOWER;
      case PRE_CANDIDATE -> this == FOLLOWER || this == PRE_CANDIDATE || this == CANDIDATE;
      // A follower skips the pre-vote only when its leader hands over.
      case CANDIDATE -> this == PRE_CANDIDATE || this == FOLLOWER;
      // A pre-candidate wins only by late votes for the candidacy that it came from.
      case LEADER -> this == CANDIDATE || this == PRE_CANDIDATE;
      case REMOVED -> this != REMOVED;
    };
  }
}
