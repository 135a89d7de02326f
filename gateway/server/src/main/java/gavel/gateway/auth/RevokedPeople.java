package gavel.gateway.auth;

import static gavel.directory.RevocationRecords.ALL_HOUSES;

import gavel.directory.RevocationDates;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Each person's dates, less those that their house's revocation of everyone has superseded. Any
 * thread may read it, while one at a time writes.
 */
final class RevokedPeople {
  private final Map<String, Map<Person, Revoked>> byHouse = new ConcurrentHashMap<>();

  /** By house. A bidder's later revocation stays, since it also ends tokens that have no date. */
  private final Map<String, Long> biddersForgottenAt = new ConcurrentHashMap<>();

  /** Of the revocations that name just this person. */
  Revoked own(Person person) {
    return byHouse.getOrDefault(person.house(), Map.of()).getOrDefault(person, Revoked.NEVER);
  }

  /** With those of everyone. They are read last, since they are written before any is dropped. */
  Revoked of(Person person) {
    return own(person).with(ofEveryoneIn(person.house()));
  }

  Revoked ofEveryoneIn(String house) {
    return own(Person.everyoneIn(house)).with(own(Person.everyoneIn(ALL_HOUSES)));
  }

  boolean has(Person person) {
    return !own(person).equals(Revoked.NEVER);
  }

  int countIn(String house) {
    return byHouse.getOrDefault(house, Map.of()).size();
  }

  List<Person> all() {
    return byHouse.values().stream().flatMap(people -> people.keySet().stream()).toList();
  }

  /** Call before putting the revocation of everyone that says so. */
  void forgetBidders(String house, long through) {
    biddersForgottenAt.merge(house, through, Math::max);
  }

  void put(Person person, Revoked revoked) {
    if (isSuperseded(person, revoked, own(Person.everyoneIn(person.house())))) {
      return;
    }
    var people = byHouse.computeIfAbsent(person.house(), _ -> new ConcurrentHashMap<>());
    people.put(person, revoked);
    if (person.isEveryone()) {
      people
          .entrySet()
          .removeIf(
              it ->
                  !it.getKey().equals(person) && isSuperseded(it.getKey(), it.getValue(), revoked));
    }
  }

  private boolean isSuperseded(Person person, Revoked revoked, Revoked everyone) {
    boolean endsUndated = !person.isEveryone() && !person.staff() && person.onlyDated() == 0;
    long voidBefore =
        endsUndated ? biddersForgottenAt.getOrDefault(person.house(), 0L) : everyone.at();
    return RevocationDates.isSuperseded(revoked.at(), person.onlyDated(), voidBefore);
  }
}
