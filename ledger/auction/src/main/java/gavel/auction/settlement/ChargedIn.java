package gavel.auction.settlement;

import gavel.auction.state.AccountsAddresses;
import gavel.auction.state.Code;
import gavel.auction.state.Houses;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An admin's word on which accounts system has a lot's charge. Before format 5 the log did not say,
 * and an adjustment in another system would charge for the lot twice.
 */
final class ChargedIn {
  private final WorkingSet workingSet;
  private final Houses houses;
  private final Sale sale;
  private final Lot lot;
  private final String name;
  private final HouseState house;

  /** Stands for the adjustment. */
  private final Settlement next;

  /** {@code name} is empty if the admin gave none. */
  ChargedIn(WorkingSet workingSet, Sale sale, Lot lot, String name) {
    this.workingSet = workingSet;
    this.sale = sale;
    this.lot = lot;
    this.name = name;
    houses = workingSet.houses;
    Settlement close = lot.state.getSettlement();
    house = houses.of(close.getHouse());
    next =
        close.toBuilder()
            .clearId()
            .setAdjusts(close.getId())
            .setClosedAt(workingSet.shard.now())
            .build();
  }

  @Nullable Result refusal() {
    boolean inDoubt = houses.isInDoubt(next);
    if (!inDoubt && name.isEmpty()) {
      return null;
    }
    if (houses.receiverOf(next).isEmpty()) {
      return Code.INVALID.result(
          "the lot is settled with the cluster's receiver; leave charged_in out");
    }
    Map<String, Long> systems = AccountsAddresses.systems(house);
    Long time = systems.get(name);
    if (time == null) {
      return inDoubt
          ? Code.result(
              Code.ACCOUNTS_UNKNOWN
                  .refusal(
                      "the lot closed before version 0.6.0, and its charge may be in any of the"
                          + " house's accounts systems; give the one that has it as charged_in. If"
                          + " that is not listed, PUT /v1/house its URL, and then the present one")
                  .addAllAccounts(systems.keySet()))
          : Code.INVALID.result("charged_in names none of the house's accounts systems");
    }
    Endpoint named = AccountsAddresses.addressAt(house, time);
    List<Settlement> bound =
        inDoubt ? new PendingSettlements(workingSet).pendingOf(sale, lot) : List.of(next);
    return bound.stream().map(houses::addressOf).allMatch(named::equals)
        ? null
        : Code.LOT_CONFLICT.result(
            "the lot has a charge in another accounts system, or on its way there; only replaces, in PUT /v1/house, moves that");
  }

  /** For an adjustment that has no {@link #refusal}, before it is made. */
  void record() {
    if (houses.isInDoubt(next)) {
      houses.place(lot, Objects.requireNonNull(AccountsAddresses.systems(house).get(name)));
    }
  }
}
