package gavel.auction.state;

import gavel.protocol.LostAddress;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.FormerAccounts;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseState;
import gavel.protocol.house.HouseStateOrBuilder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The addresses that a house's accounts system has had. Two may be different systems, and one may
 * have booked what it did not answer. So a lot's charges stay with the address under which it
 * closed, until an admin says that another replaces it.
 */
public final class AccountsAddresses {
  private AccountsAddresses() {}

  /** Those that may be sent charges. The present one is first. */
  public static Stream<Endpoint> inUse(HouseState house) {
    return Stream.concat(
            Stream.of(house.getAccounts()).filter(_ -> house.hasAccounts()),
            house.getFormerAccountsList().stream().map(FormerAccounts::getAccounts))
        .distinct();
  }

  /**
   * Where a resend from this time goes, but for a URL that the house had also used and left before
   * then. Those charges are not resent, since another system may have been behind it.
   */
  public static List<String> urlsMendedSince(HouseState house, long since) {
    return Stream.concat(
            Stream.of(house.getAccounts()),
            house.getFormerAccountsList().stream()
                .filter(it -> Math.max(it.getLeftAt() - 1, it.getReplacedAt()) >= since)
                .map(FormerAccounts::getAccounts))
        .map(Endpoint::getUrl)
        .distinct()
        .filter(
            url ->
                house.getFormerAccountsList().stream()
                    .noneMatch(it -> it.getLeftAt() <= since && keepsChargesAt(it, url)))
        .toList();
  }

  private static boolean keepsChargesAt(FormerAccounts former, String url) {
    return former.getUntil() != 0
        && former.getUrl().equals(url)
        && former.getAccounts().getUrl().equals(url);
  }

  /** Whether the shard last copied a move before format 5, which kept no former address. */
  public static boolean lacksFormers(HouseState house) {
    return house.hasAccounts() && house.getAccountsGivenAt() == 0;
  }

  public static boolean isHandedOver(HouseState house, Endpoint address) {
    return address.equals(house.getAccounts())
        ? house.getHandedOver()
        : house.getFormerAccountsList().stream()
            .anyMatch(it -> it.getHandedOver() && it.getAccounts().equals(address));
  }

  /** Empty for a lot that closed under the present address. */
  static Optional<FormerAccounts> former(HouseState house, Settlement close) {
    // A recovery may have lost the moment of a move, so the books' word comes first.
    return close.getAddressGivenAt() != 0
        ? formerAt(house, close.getAddressGivenAt())
        : house.getFormerAccountsList().stream()
            .filter(it -> close.getClosedAt() < it.getUntil())
            .findFirst();
  }

  /** The address that the directory had at this time. Empty for the present one. */
  public static Optional<FormerAccounts> formerAt(HouseState house, long time) {
    return house.getFormerAccountsList().stream().filter(it -> time < it.getLeftAt()).findFirst();
  }

  /** By the name that an admin may give it, a time at which the house had each system. */
  public static SequencedMap<String, Long> systems(HouseState house) {
    SequencedMap<String, Long> systems = new LinkedHashMap<>();
    for (FormerAccounts former : house.getFormerAccountsList()) {
      if (formerAt(house, former.getLeftAt() - 1).equals(Optional.of(former))) {
        systems.put(former.getUrl(), former.getLeftAt() - 1);
      }
    }
    if (!LostAddress.is(house.getAccounts())) {
      long lastMove =
          house.getFormerAccountsList().stream()
              .mapToLong(FormerAccounts::getLeftAt)
              .max()
              .orElse(0);
      systems.put(house.getAccounts().getUrl(), Math.max(lastMove, house.getAccountsGivenAt()));
    }
    return systems;
  }

  /** Where the charges go of the system that the house had at this time. */
  public static Endpoint addressAt(HouseState house, long time) {
    return formerAt(house, time).map(FormerAccounts::getAccounts).orElse(house.getAccounts());
  }

  /** Whether neither the shard nor these changes show a move or a lost address before format 5. */
  public static boolean hadOneAddress(HouseState house, List<HouseChange> changes) {
    long until = house.getEarlierMovesAt();
    List<String> urls =
        changes.stream()
            .filter(it -> it.getAt() <= until)
            .map(it -> it.getAccounts().getUrl())
            .distinct()
            .toList();
    return urls.size() == 1
        && !urls.getFirst().isEmpty()
        && house.getFormerAccountsList().stream().allMatch(it -> it.getLeftAt() > until);
  }

  /** The addresses that these changes leave, in a shard that has no lots. */
  public static HouseState after(List<HouseChange> changes) {
    return after(changes, true);
  }

  private static HouseState after(List<HouseChange> changes, boolean takesUrlForLost) {
    var house = HouseState.newBuilder();
    for (HouseChange change : changes) {
      if (change.hasSetAside()) {
        setAside(house, change.getSetAside());
      } else if (isMove(house, change) && !(takesUrlForLost && givesLostAgain(house, change))) {
        leave(house, change, 0);
      }
      replace(house, change);
      house.setAccounts(change.getAccounts());
    }
    return house.build();
  }

  /**
   * The same for those that were copied before format 5. No marks checked that the URL after a lost
   * address led to the same system, so it counts as a move.
   */
  public static HouseState afterUnchecked(List<HouseChange> changes) {
    return after(changes, false);
  }

  /** Takes a change, before its address becomes the present one. */
  static void follow(HouseState.Builder house, HouseChange change, Shard shard) {
    if (change.hasSetAside()) {
      setAside(house, change.getSetAside());
    } else if (isMove(house, change)) {
      move(house, change, shard);
    }
    replace(house, change);
  }

  /**
   * Parts a lost system's lots from the later ones of the URL that is, or would be, taken for it.
   */
  private static void setAside(HouseState.Builder house, FormerAccounts lost) {
    if (house.getAccountsGivenAt() == lost.getGivenAt()) {
      house.addFormerAccounts(lost).setAccountsGivenAt(lost.getLeftAt());
      return;
    }
    for (int i = house.getFormerAccountsCount() - 1; i >= 0; i--) {
      if (house.getFormerAccounts(i).getGivenAt() == lost.getGivenAt()) {
        house.getFormerAccountsBuilder(i).setGivenAt(lost.getLeftAt());
        house.addFormerAccounts(i, lost);
        return;
      }
    }
  }

  /** A recovery records one lost address for each system. */
  private static boolean isMove(HouseState.Builder house, HouseChange change) {
    Endpoint next = change.getAccounts();
    return LostAddress.is(next) || !next.getUrl().equals(house.getAccounts().getUrl());
  }

  private static void replace(HouseState.Builder house, HouseChange change) {
    Endpoint next = change.getAccounts();
    if (LostAddress.is(next)) {
      return;
    }
    String replaced = change.getReplaced().getUrl();
    for (FormerAccounts.Builder former : house.getFormerAccountsBuilderList()) {
      String url = former.getAccounts().getUrl();
      boolean isThere = url.equals(next.getUrl());
      var names = List.of(url, former.getUrl(), LostAddress.name(former.getGivenAt()));
      if (isThere || (!replaced.isEmpty() && names.contains(replaced))) {
        Set<String> booked = new LinkedHashSet<>(former.getBookedList());
        booked.addAll(change.getReplaced().getBookedList());
        former.setAccounts(next).clearHandedOver().clearBooked().addAllBooked(booked);
        if (!isThere) {
          former.setReplacedAt(change.getAt());
        }
      }
    }
  }

  private static void move(HouseState.Builder house, HouseChange change, Shard shard) {
    // A recovery may have lost an earlier copy, so later closes are the new address's.
    long given = Math.min(change.getAt(), shard.now());
    long until = Math.max(given, shard.state.getLastClosedAt() + 1);
    if (!givesLostAgain(house, change)) {
      leave(house, change, mayHaveCharges(house, shard) ? until : 0);
    }
    if (LostAddress.is(house.getAccounts()) || change.getAt() <= shard.state.getLastRecoveredAt()) {
      house.clearAccountsUnusedIn();
    } else {
      house.setAccountsUnusedIn(shard.state.getEpoch());
    }
  }

  private static boolean givesLostAgain(HouseState.Builder house, HouseChange change) {
    return LostAddress.is(house.getAccounts()) && !LostAddress.is(change.getAccounts());
  }

  private static void leave(HouseState.Builder house, HouseChange change, long until) {
    Endpoint left = house.getAccounts();
    if (house.hasAccounts()) {
      house
          .addFormerAccountsBuilder()
          .setAccounts(left)
          .setUrl(
              LostAddress.is(left) ? LostAddress.name(house.getAccountsGivenAt()) : left.getUrl())
          .setHandedOver(house.getHandedOver())
          .setUntil(until)
          .setGivenAt(house.getAccountsGivenAt())
          .setLeftAt(change.getAt());
    }
    house.setAccountsGivenAt(change.getAt());
  }

  /** Whether the system at this URL may have charges of the shard, its own or a former one's. */
  public static boolean mayHaveCharges(HouseState house, String url, Shard shard) {
    return (url.equals(house.getAccounts().getUrl()) && mayHaveCharges(house, shard))
        || house.getFormerAccountsList().stream()
            .anyMatch(it -> it.getUntil() != 0 && it.getAccounts().getUrl().equals(url));
  }

  /** A recovery may have lost the entry that says so. */
  private static boolean mayHaveCharges(HouseStateOrBuilder house, Shard shard) {
    return !house.hasAccountsUnusedIn() || house.getAccountsUnusedIn() != shard.state.getEpoch();
  }

  /** What an admin gives as {@code replaces} for an address that is in use. */
  public static String name(HouseState house, Endpoint address) {
    return house.getFormerAccountsList().stream()
        .filter(it -> LostAddress.is(address) && it.getAccounts().equals(address))
        .map(FormerAccounts::getUrl)
        .findFirst()
        .orElse(address.getUrl());
  }

  static void noteHandOver(HouseState.Builder house, long revision) {
    if (house.getAccounts().getRevision() == revision) {
      house.setHandedOver(true).clearAccountsUnusedIn();
    }
    house.getFormerAccountsBuilderList().stream()
        .filter(it -> it.getAccounts().getRevision() == revision)
        .forEach(it -> it.setHandedOver(true));
  }
}
