package gavel.routing;

/** The right to make a call, where that was judged by an old list of revoked tokens. */
public interface Permit {
  /** Whether the directory's owner has still not given the list again. */
  boolean isStale();

  /** Whether no ledger has lately given even its own copy. */
  boolean isUnread();

  boolean isRevoked();
}
