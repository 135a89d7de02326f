package gavel.directory;

import gavel.ports.Store;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Revocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revocations among the directory's facts. A house has at most one of everyone, which
 * supersedes the earlier ones, though bidders' only on request. See
 * journal/bugs/revocations-filled-a-disk.md.
 */
public final class RevocationRecords {
  /** How many a house may have of bidders, and of staff, before it must revoke everyone. */
  public static final int MOST = 10_000;

  /**
   * As a revocation's house, this stands for all houses. A restore records that one. It supersedes
   * no house's, since their keys must keep their answers, and some end tokens that it spares.
   */
  public static final String ALL_HOUSES = "";

  // The first byte of each key.
  private static final byte BY_KEY = 9;
  static final byte BY_REVISION = 10;
  private static final byte BY_PERSON = 11;

  /** A later date came from a wrong clock. To pass it would lock the whole house out as long. */
  private static final long MOST_AHEAD_MILLIS = 60_000;

  private final Store store;

  /** Staff have their own, so that a thief can be revoked however many bidders have been. */
  private record Room(String house, boolean staff) {
    Room(Revocation of) {
      this(of.getHouse(), of.getStaff());
    }
  }

  /** For those that have been counted. */
  private final Map<Room, Integer> counts = new HashMap<>();

  RevocationRecords(Store store) {
    this.store = store;
  }

  /**
   * What is recorded under a revocation's key, which may be of another person. One that has been
   * superseded has the revision of the one that stands for it.
   */
  @Nullable Fact underKeyOf(Revocation asked) {
    Fact fact = read(key(asked));
    if (fact != null
        && fact.getRevocation().getBy().equals(asked.getBy())
        && fact.getRevocation().getKey().equals(asked.getKey())) {
      return fact;
    }
    Fact everyone = read(houseKey(asked.getHouse(), 0));
    return everyone == null ? null : SupersededKeys.find(everyone, asked);
  }

  /** A revocation of everyone that is about to be stored, with the keys that it will delete. */
  Revocation withSupersededKeys(Revocation everyone) {
    return SupersededKeys.addTo(
        everyone, supersededBy(everyone).stream().map(Fact::getRevocation).toList());
  }

  /**
   * What to record, or null if it would add nothing. Dates rise whatever the clock does, since
   * tokens are ordered by them.
   */
  @Nullable Revocation dated(Revocation asked, long stamp) {
    if (underKeyOf(asked) != null) {
      return null;
    }
    Revocation.Builder dated = asked.toBuilder();
    if (asked.hasKeepsBiddersAfter()) {
      // A copy that missed the last one must forget the same bidders.
      long forgottenAt = RevocationDates.biddersForgottenAt(ofEveryone(asked.getHouse()));
      dated.setKeepsBiddersAfter(Math.max(asked.getKeepsBiddersAfter(), forgottenAt));
    }
    if (asked.getAt() != 0) {
      return isSuperseded(asked) ? null : dated.build();
    }
    long voidBefore =
        Math.max(ofEveryone(asked.getHouse()).getAt(), ofEveryone(ALL_HOUSES).getAt());
    long last =
        asked.getEveryone() ? lastAskedAt(asked.getHouse(), stamp) : lastRevokedAt(asked, stamp);
    return dated.setAt(Math.max(stamp, Math.max(voidBefore, last) + 1)).build();
  }

  /** The date of the same person's last revocation, or 0 if that is before {@code from}. */
  long lastRevokedAt(Revocation person, long from) {
    long[] last = {0};
    store.scan(
        personKey(person, from),
        personKey(person, Long.MAX_VALUE),
        (_, value) -> {
          last[0] = DirectoryRecords.fact(value).getRevocation().getAt();
          return true;
        });
    return last[0];
  }

  /** The latest date that the house's gateways may have put in a token. */
  private long lastAskedAt(String house, long stamp) {
    long[] last = {0};
    scan(
        house,
        fact -> {
          long askedAt = RevocationDates.askedAt(fact.getRevocation());
          last[0] = askedAt > stamp + MOST_AHEAD_MILLIS ? last[0] : Math.max(last[0], askedAt);
          return true;
        });
    return last[0];
  }

  /** Gateways' own records get as much room again, since they complete confirmed revocations. */
  boolean hasRoomFor(Revocation asked) {
    return asked.getEveryone()
        || counts.computeIfAbsent(new Room(asked), this::count)
            < (asked.getBy().isEmpty() ? 2 * MOST : MOST);
  }

  private int count(Room room) {
    int[] count = {0};
    scan(
        room.house(),
        fact ->
            fact.getRevocation().getEveryone()
                || fact.getRevocation().getStaff() != room.staff()
                || ++count[0] < 2 * MOST);
    return count[0];
  }

  /** Whether it must not be stored. A copy may get it after the one that superseded it. */
  boolean isSuperseded(Revocation revocation) {
    return RevocationDates.isSuperseded(revocation, ofEveryone(revocation.getHouse()));
  }

  /**
   * Call just before one is stored. It deletes those that it supersedes, but for their listings.
   */
  void adding(Revocation revocation, Consumer<Fact> unlist) {
    if (!revocation.getEveryone()) {
      counts.computeIfPresent(new Room(revocation), (_, count) -> count + 1);
      return;
    }
    for (Fact fact : supersededBy(revocation)) {
      store.delete(key(fact.getRevocation()));
      unlist.accept(fact);
    }
    forgetCounts();
  }

  private List<Fact> supersededBy(Revocation everyone) {
    List<Fact> superseded = new ArrayList<>();
    scan(
        everyone.getHouse(),
        fact ->
            !RevocationDates.isSuperseded(fact.getRevocation(), everyone) || superseded.add(fact));
    return superseded;
  }

  void forgetCounts() {
    counts.clear();
  }

  private Revocation ofEveryone(String house) {
    Fact fact = read(houseKey(house, 0));
    return fact == null ? Revocation.getDefaultInstance() : fact.getRevocation();
  }

  private void scan(String house, Predicate<Fact> visitor) {
    store.scan(
        houseKey(house, 0),
        houseKey(house, Long.MAX_VALUE),
        (_, value) -> visitor.test(DirectoryRecords.fact(value)));
  }

  private @Nullable Fact read(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? null : DirectoryRecords.fact(value);
  }

  static byte[] key(Revocation of) {
    return of.getEveryone()
        ? houseKey(of.getHouse(), 0)
        : DirectoryRecords.key(BY_KEY, List.of(of.getHouse(), of.getBy(), of.getKey()), 0);
  }

  /** The other keys under which the fact is stored. */
  static Stream<byte[]> listings(Fact fact) {
    return Stream.of(
        DirectoryRecords.key(BY_REVISION, List.of(), fact.getRevision()),
        personKey(fact.getRevocation(), fact.getRevocation().getAt()));
  }

  private static byte[] houseKey(String house, long number) {
    return DirectoryRecords.key(BY_KEY, List.of(house), number);
  }

  private static byte[] personKey(Revocation of, long at) {
    String kind = of.getStaff() ? "staff" : "bidder";
    return DirectoryRecords.key(BY_PERSON, List.of(of.getHouse(), kind, of.getName()), at);
  }
}
