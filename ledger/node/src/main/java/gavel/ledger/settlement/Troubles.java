package gavel.ledger.settlement;

import gavel.auction.state.AccountsAddresses;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseState;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Keeps the last settlement that met each kind of obstacle, to tell an operator of. */
final class Troubles {
  static final String FENCED = "the receiver has seen a higher token for this shard";

  private final Map<Outcome, Settlement> last = new EnumMap<>(Outcome.class);

  static String failed(String failure) {
    return "the receiver is not taking calls (" + failure + ")";
  }

  /** An obstacle at a house's own receiver, or at the cluster's if the house is "". */
  static String ofHouse(String house, String trouble) {
    return house.isEmpty() || trouble.isEmpty() ? trouble : "house " + house + ": " + trouble;
  }

  static String atFormer(String address, String trouble) {
    return ("the charges of lots that closed under %s wait for it, since it may have booked them, but"
            + " %s. If it is gone, the house's admin must name it as \"replaces\" in PUT /v1/house")
        .formatted(address, trouble);
  }

  static String unfenced(String address, String trouble) {
    return ("the sales wait for %s %s, but %s. If it is stopped for"
            + " good, the house's admin must name it as \"replaces\" in PUT /v1/house")
        .formatted(address, Marks.AWAITS_FORMER, trouble);
  }

  /** A URL may hold a password, so only the house's admins are told it. */
  static String nameOfFormer(HouseState house, Endpoint address, boolean forAdmins) {
    return forAdmins || LostAddress.is(address)
        ? "the former address " + AccountsAddresses.name(house, address)
        : "a former address";
  }

  /** Returns whether this obstacle is a new one. */
  boolean note(Settlement settlement, Outcome outcome) {
    last.entrySet().removeIf(it -> it.getKey() != outcome && it.getValue().equals(settlement));
    return outcome != Outcome.BOOKED && last.put(outcome, settlement) == null;
  }

  /** Those that are still to be delivered and why, or "". */
  String describe(Predicate<Settlement> isDelivered, String failure) {
    last.values().removeIf(isDelivered);
    return last.entrySet().stream()
        .map(
            it ->
                switch (it.getKey()) {
                  case FENCED -> FENCED;
                  case CONFLICT ->
                      "the receiver has booked %s with another body"
                          .formatted(it.getValue().getId());
                  case FAILED, BOOKED -> failed(failure);
                })
        .collect(Collectors.joining("; "));
  }
}
