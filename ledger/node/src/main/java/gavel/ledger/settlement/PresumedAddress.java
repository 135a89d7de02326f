package gavel.ledger.settlement;

import gavel.protocol.LostAddress;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.HouseChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The URL that an admin gave after a recovery had lost the address. It is taken for the lost
 * system's, but may be that of a later one, which took no charge and so left no hand-over.
 *
 * @param name of the lost address
 * @param handOver the id of the lost system's newest
 */
public record PresumedAddress(String name, String handOver, String url) {
  /** Leaves out those whose charges an admin has since placed with {@code replaces}. */
  static List<PresumedAddress> after(List<HouseChange> copied) {
    List<PresumedAddress> all = new ArrayList<>();
    HouseChange last = HouseChange.getDefaultInstance();
    for (HouseChange change : copied) {
      String url = change.getAccounts().getUrl();
      if (LostAddress.is(last.getAccounts()) && !url.isEmpty()) {
        all.add(new PresumedAddress(LostAddress.name(last.getAt()), last.getKey(), url));
      }
      String replaced = change.getReplaced().getUrl();
      all.removeIf(it -> !replaced.equals(url) && List.of(it.name, it.url).contains(replaced));
      last = change;
    }
    return all;
  }

  /**
   * What to tell the directory when a house's marks are waived, so that the charges of its lost
   * system wait for {@code replaces}. Empty if they do already, or an admin has placed them.
   *
   * @param changes the house's changes of address, as the directory has them
   */
  public static Optional<HouseChange> setAside(List<HouseChange> changes, long now) {
    int at = changes.size() - 1;
    while (at >= 0
        && !LostAddress.is(changes.get(at).getAccounts())
        && !changes.get(at).hasSetAside()) {
      at--;
    }
    if (at < 0 || changes.get(at).hasSetAside()) {
      return Optional.empty();
    }
    List<HouseChange> since = changes.stream().skip(at).map(HandOver::asCopied).toList();
    HouseChange lost = since.getFirst();
    String name = LostAddress.name(lost.getAt());
    if (since.stream().anyMatch(it -> it.getReplaced().getUrl().equals(name))) {
      return Optional.empty();
    }
    // It has no lot that closed after its loss was recorded. A restore dates that by the backup.
    long recorded = changes.get(at).getAt();
    long next = since.size() > 1 ? since.get(1).getAt() : now;
    long left = recorded > lost.getAt() ? recorded : Math.max(next, lost.getAt() + 1);
    HouseChange last = changes.getLast();
    var change =
        HouseChange.newBuilder()
            .setHouse(last.getHouse())
            .setBy(lost.getBy())
            .setKey("set_aside_" + lost.getRevision())
            .setReason("nothing shows which system had the address that a recovery has lost")
            .setBasedOn(last.getRevision());
    change
        .getAccountsBuilder()
        .setUrl(last.getAccounts().getUrl())
        .setSince(last.getAccounts().getSince())
        .setRevision(last.getRevision() + 1);
    change
        .getSetAsideBuilder()
        .setAccounts(lost.getAccounts())
        .setUrl(name)
        .setGivenAt(lost.getAt())
        .setLeftAt(left)
        .setUntil(left);
    return Optional.of(change.build());
  }

  /** Whether the lost system's exports all lack a mark that was booked at the URL. */
  boolean isRefutedBy(List<Settlement> houseMarks, Settlement booked) {
    List<Long> lost = systemsWith(handOver, houseMarks);
    return !lost.isEmpty() && Collections.disjoint(lost, systemsWith(booked.getId(), houseMarks));
  }

  private static List<Long> systemsWith(String id, List<Settlement> houseMarks) {
    return houseMarks.stream()
        .filter(it -> it.getId().equals(id))
        .map(Settlement::getAddressGivenAt)
        .toList();
  }
}
