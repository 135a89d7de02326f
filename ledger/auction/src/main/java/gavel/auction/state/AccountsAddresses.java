package gavel.auction.state;

import gavel.protocol.LostAddress;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.FormerAccounts;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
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

  public static boolean isHandedOver(HouseState house, Endpoint address) {
    return address.equals(house.getAccounts())
        ? house.getHandedOver()
        : house.getFormerAccountsList().stream()
            .anyMatch(it -> it.getHandedOver() && it.getAccounts().equals(address));
  }

  /** Empty for a lot that closed under the present address. */
  static Optional<FormerAccounts> former(HouseState house, long closedAt) {
    return house.getFormerAccountsList().stream()
        .filter(it -> closedAt < it.getUntil())
        .findFirst();
  }

  /** Takes a change, before its address becomes the present one. */
  static void follow(HouseState.Builder house, HouseChange change, Shard shard) {
    Endpoint next = change.getAccounts();
    if (!next.getUrl().equals(house.getAccounts().getUrl())) {
      move(house, change, shard);
    }
    for (FormerAccounts.Builder former : house.getFormerAccountsBuilderList()) {
      String url = former.getAccounts().getUrl();
      boolean isThere = url.equals(next.getUrl());
      if (isThere || List.of(url, former.getUrl()).contains(change.getReplaced().getUrl())) {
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
    // The change that gives a lost address again does not have the time of the move.
    boolean wasLost = LostAddress.is(house.getAccounts());
    if (mayHaveCharges(house, shard)) {
      // A recovery may have lost an earlier copy, so later closes are the new address's.
      long given = Math.min(change.getAt(), shard.now());
      house
          .addFormerAccountsBuilder()
          .setAccounts(house.getAccounts())
          .setUrl(house.getAccounts().getUrl())
          .setHandedOver(house.getHandedOver())
          .setUntil(Math.max(given, shard.state.getLastClosedAt() + 1))
          .setGivenAt(house.getAccountsGivenAt())
          .setLeftAt(change.getAt());
    }
    if (!wasLost) {
      house.setAccountsGivenAt(change.getAt());
    }
    if (wasLost || change.getAt() <= shard.state.getLastRecoveredAt()) {
      house.clearAccountsUnusedIn();
    } else {
      house.setAccountsUnusedIn(shard.state.getEpoch());
    }
  }

  /** A recovery may have lost the entry that says so. */
  private static boolean mayHaveCharges(HouseState.Builder house, Shard shard) {
    return !house.getAccounts().getUrl().isEmpty()
        && !(house.hasAccountsUnusedIn() && house.getAccountsUnusedIn() == shard.state.getEpoch());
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
