package gavel.consensus;

/** A tombstone. {@link Replica} answers for it, and calls it back when a leader adds it again. */
final class Removed implements Conduct {
  @Override
  public Role role() {
    return Role.REMOVED;
  }
}
