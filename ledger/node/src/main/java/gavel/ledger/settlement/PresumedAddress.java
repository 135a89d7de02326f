package gavel.ledger.settlement;

import gavel.protocol.LostAddress;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.HouseChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The URL that an admin gave after a recovery had lost the address. It is taken for the lost
 * system's, but may be that of a later one, which took no charge and so left no hand-over.
 *
 * @param name of the lost address
 * @param handOver the id of the lost system's newest
 */
record PresumedAddress(String name, String handOver, String url) {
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
