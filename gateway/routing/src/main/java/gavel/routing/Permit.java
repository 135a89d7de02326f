package gavel.routing;

import gavel.protocol.directory.Revocation;

/** The right to make a call, where that was judged by an old list of revoked tokens. */
public interface Permit {
  /** Whether the directory's owner has still not given the list again. */
  boolean isStale();

  /** Whether no ledger has lately given even its own copy. */
  boolean isUnread();

  boolean isRevoked();

  /** That of the directory, up to which the list is whole. */
  long revision();

  /** Adds to the list. */
  void add(Revocation revocation);
}
