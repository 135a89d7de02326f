package gavel.consensus;

/** A tombstone. {@link RaftState} answers for it, and calls it back when a leader adds it again. */
final class Removed implements RoleState {
  @Override
  public RaftRole role() {
    return RaftRole.REMOVED;
  }
}
