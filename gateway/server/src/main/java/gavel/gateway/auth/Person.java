package gavel.gateway.auth;

import gavel.directory.RevocationDates;
import gavel.protocol.directory.Revocation;

/**
 * Whom a revocation names. A bidder and a member of staff are different people, whatever their
 * names.
 *
 * @param name empty for everyone in the house
 * @param onlyDated if not 0, this stands for only those of the person's tokens with that date
 */
record Person(String house, String name, boolean staff, long onlyDated) {
  Person(String house, String name, boolean staff) {
    this(house, name, staff, 0);
  }

  static Person of(Revocation recorded) {
    return new Person(
        recorded.getHouse(),
        recorded.getName(),
        recorded.getStaff(),
        RevocationDates.onlyDated(recorded));
  }

  static Person everyoneIn(String house) {
    return new Person(house, "", false);
  }

  boolean isEveryone() {
    return name.isEmpty();
  }

  Person dated(long date) {
    return new Person(house, name, staff, date);
  }
}
