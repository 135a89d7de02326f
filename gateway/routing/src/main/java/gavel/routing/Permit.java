package gavel.routing;

/** The right to make a call, where that was judged by an old list of revoked tokens. */
public interface Permit {
  /** Whether the list has still not been read again. */
  boolean isStale();

  boolean isRevoked();
}
