package gavel.directory;

import gavel.protocol.directory.Revocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The revocations that one house may still make once it has had its share of a disk. Tokens that
 * came through given staff may use a quarter of the reserve for each of those names. A thief can
 * add names to his token's but drop none, so he leaves three quarters of anybody else's part.
 */
final class RevocationReserve {
  private static final int MOST_NAMES = 6;

  /** Ending one's own token counts apart, since a thief may hold a copy of it. */
  private record Name(String staff, boolean isRevoked) {}

  /** By each sorted choice of names, the revocations by tokens that had them all. */
  private final Map<List<Name>, Integer> taken = new HashMap<>();

  /** The authors and keys that have taken room. Only a key's first request is recorded. */
  private final Set<List<String>> counted = new HashSet<>();

  /**
   * Counts a revocation, if there is room for it.
   *
   * @param issuers the staff through whom its author's token came
   */
  boolean take(Revocation asked, List<String> issuers) {
    List<String> key = List.of(asked.getBy(), asked.getKey());
    if (counted.contains(key)) {
      return true;
    }
    List<Name> names =
        Stream.concat(Stream.of(asked.getBy()), issuers.stream())
            .distinct()
            .sorted()
            .map(staff -> new Name(staff, asked.getStaff() && staff.equals(asked.getName())))
            .toList();
    if (names.size() > MOST_NAMES) {
      return false;
    }
    List<List<Name>> parts = choices(names);
    if (parts.stream().anyMatch(part -> taken.getOrDefault(part, 0) >= roomFor(part))) {
      return false;
    }
    parts.forEach(part -> taken.merge(part, 1, Integer::sum));
    counted.add(key);
    return true;
  }

  private static int roomFor(List<Name> part) {
    return Math.powExact(4, MOST_NAMES - part.size());
  }

  private static List<List<Name>> choices(List<Name> names) {
    List<List<Name>> choices = new ArrayList<>(List.of(List.of()));
    for (Name name : names) {
      for (List<Name> without : List.copyOf(choices)) {
        choices.add(Stream.concat(without.stream(), Stream.of(name)).toList());
      }
    }
    return choices;
  }
}
