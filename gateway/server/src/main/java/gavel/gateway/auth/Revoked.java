package gavel.gateway.auth;

import gavel.directory.RevocationDates;
import gavel.protocol.directory.Revocation;

/**
 * Where one person's revocations stand.
 *
 * @param askedAt the date of the last that was asked for, which tokens issued since then bear
 * @param at the same, or later if it was raised to end a token from a fast clock
 */
record Revoked(long askedAt, long at) {
  static final Revoked NEVER = new Revoked(0, 0);

  static Revoked of(Revocation recorded) {
    return new Revoked(RevocationDates.askedAt(recorded), recorded.getAt());
  }

  /** As a gateway gives it to the directory. The key holds all the dates. */
  Revocation recordFor(Person person) {
    String dates = RevocationDates.inKey(person.onlyDated(), askedAt, at);
    return Revocation.newBuilder()
        .setHouse(person.house())
        .setName(person.name())
        .setStaff(person.staff())
        .setEveryone(person.isEveryone())
        .setAt(at)
        .setKey(dates + (person.staff() ? " staff " : " bidder ") + person.name())
        .build();
  }

  boolean ends(long tokensDate) {
    return tokensDate < at && tokensDate != askedAt;
  }

  Revoked with(Revoked other) {
    return other.askedAt <= askedAt && other.at <= at
        ? this
        : new Revoked(Math.max(askedAt, other.askedAt), Math.max(at, other.at));
  }
}
