package gavel.consensus;

/** The answer to a request to change the members or the leader. */
public enum ChangeStatus {
  /** Under way. A change of members can still be lost with its leader. */
  STARTED,
  /** Things are already as asked, though that may not be committed yet. */
  ALREADY_SO,
  NOT_LEADER,
  /** An earlier change, a transfer or the leader's first entry is unfinished. Ask again. */
  BUSY,
  /** The replica is unproven, silent or behind, or too few live voters would be left. */
  NOT_READY,
  /** The replica's place rules it out: not a learner, not a voter, or the leader itself. */
  INVALID
}
