package gavel.notify;

import org.jspecify.annotations.Nullable;

/**
 * Something that a bidder may have to be told. It has no words, since those must be true when they
 * are sent.
 *
 * @param cause the id of the first event that called for it, or "" if it can be sent only once
 * @param latest the id of the last such event
 * @param at that event's time, or for a reminder when its bidder first came to the lot
 */
record Notice(Key key, String cause, String latest, long at, int attempts, @Nullable Told told) {
  /** Its bidder may have only moments to answer it. */
  boolean isUrgent() {
    return key.kind == Kind.OUTBID;
  }

  /** It is for an approval in the whole house, which is no event of the sale's. */
  boolean isHouseApproval() {
    return key.kind == Kind.APPROVED && cause.isEmpty();
  }

  enum Channel {
    EMAIL,
    TEXT
  }

  enum Kind {
    APPROVED,
    OUTBID,
    CLOSING_SOON,
    COMING_UP,
    /** Won or lost. */
    RESULT
  }

  /** At most one notice waits under each. The lot is "" for an approval. */
  record Key(String sale, String lot, String bidder, Kind kind, Channel channel) {}

  /** The last notice that was sent under a key. */
  record Told(String gist, long at) {}
}
