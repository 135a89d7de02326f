package gavel.gateway.auth;

import gavel.protocol.directory.Revocation;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where one person's revocations stand.
 *
 * @param askedAt the date of the last that was asked for, which tokens issued since then bear
 * @param at the same, or later if it was raised to end a token from a fast clock
 */
record Revoked(long askedAt, long at) {
  static final Revoked NEVER = new Revoked(0, 0);

  private static final Pattern RAISED = Pattern.compile("from (\\d{1,18}) to ");
  private static final Pattern ONLY = Pattern.compile("only (\\d{1,19}) ");

  static Revoked of(Revocation recorded) {
    Matcher raised = RAISED.matcher(recorded.getKey());
    boolean isRaised = recorded.getBy().isEmpty() && raised.lookingAt();
    return new Revoked(
        isRaised ? Long.parseLong(raised.group(1)) : recorded.getAt(), recorded.getAt());
  }

  /** The one date of tokens that a gateway's record adds to a revocation, or else 0. */
  static long onlyDated(Revocation recorded) {
    Matcher only = ONLY.matcher(recorded.getKey());
    return recorded.getBy().isEmpty() && only.lookingAt() ? Long.parseLong(only.group(1)) : 0;
  }

  /** As a gateway gives it to the directory. The key holds all the dates. */
  Revocation recordFor(Revocations.Person person) {
    String only = person.onlyDated() == 0 ? "" : "only " + person.onlyDated() + " ";
    String dates = askedAt == at ? "" + at : "from " + askedAt + " to " + at;
    return Revocation.newBuilder()
        .setHouse(person.house())
        .setName(person.name())
        .setStaff(person.staff())
        .setAt(at)
        .setKey(only + dates + (person.staff() ? " staff " : " bidder ") + person.name())
        .build();
  }

  boolean ends(long tokensDate) {
    return tokensDate < at && tokensDate != askedAt;
  }

  Revoked with(Revoked other) {
    return new Revoked(Math.max(askedAt, other.askedAt), Math.max(at, other.at));
  }
}
