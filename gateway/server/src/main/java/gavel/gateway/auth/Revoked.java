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

  static Revoked of(Revocation recorded) {
    Matcher raised = RAISED.matcher(recorded.getKey());
    boolean isRaised = recorded.getBy().isEmpty() && raised.lookingAt();
    return new Revoked(
        isRaised ? Long.parseLong(raised.group(1)) : recorded.getAt(), recorded.getAt());
  }

  /** As a gateway gives it to the directory. The key holds both dates. */
  Revocation recordFor(Revocations.Person person) {
    String dates = askedAt == at ? "" + at : "from " + askedAt + " to " + at;
    return Revocation.newBuilder()
        .setHouse(person.house())
        .setName(person.name())
        .setStaff(person.staff())
        .setAt(at)
        .setKey(dates + (person.staff() ? " staff " : " bidder ") + person.name())
        .build();
  }

  boolean ends(long tokensDate) {
    return tokensDate < at && tokensDate != askedAt;
  }

  Revoked with(Revoked other) {
    return new Revoked(Math.max(askedAt, other.askedAt), Math.max(at, other.at));
  }
}
