package gavel.consensus;

/** Checks that stay on in production. */
final class Invariant {
  private Invariant() {}

  static void check(boolean holds, String claim) {
    if (!holds) {
      throw new IllegalStateException("broken Raft invariant: " + claim);
    }
  }
}
