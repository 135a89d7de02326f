package gavel.ledger.settlement;

import gavel.auction.state.AccountsAddresses;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.FormerAccounts;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says that a house's charges go to the address that it gave in one revision. The receiver at that
 * address and the cluster's both book it as a mark before any charge goes there. So the cluster's
 * books name every export that a recovery needs, and each export shows which one it is.
 *
 * @param since when the house first gave an address
 */
public record HandOver(String house, long revision, long since) {
  /** As the directory gives them out. */
  private static final long REVISIONS_A_MILLISECOND = 1000;

  private static final Pattern ID = Pattern.compile(Marks.PREFIX + "to_([0-9]{1,18})_h[0-9a-f]+");

  static HandOver to(String house, Endpoint accounts) {
    return new HandOver(house, accounts.getRevision(), accounts.getSince());
  }

  public static Optional<HandOver> in(Settlement booking) {
    return Optional.of(ID.matcher(booking.getId()))
        .filter(Matcher::matches)
        .map(
            id ->
                new HandOver(booking.getLot(), Long.parseLong(id.group(1)), booking.getClosedAt()));
  }

  public long givenAt() {
    return revision / REVISIONS_A_MILLISECOND;
  }

  /** An address gets its revision, and a lost one the time of the change that it stands for. */
  public static HouseChange asCopied(HouseChange change) {
    if (!change.hasAccounts()) {
      return change;
    }
    var copy = change.toBuilder();
    copy.getAccountsBuilder().setRevision(change.getRevision());
    Matcher id = ID.matcher(change.getKey());
    if (LostAddress.is(change.getAccounts()) && id.matches()) {
      copy.setAt(Long.parseLong(id.group(1)) / REVISIONS_A_MILLISECOND);
    }
    return copy.build();
  }

  /** Oldest first. */
  public static List<HandOver> among(List<Settlement> marks) {
    return marks.stream()
        .flatMap(mark -> in(mark).stream())
        .sorted(Comparator.comparingLong(HandOver::revision))
        .toList();
  }

  /** The marks that a shard has had booked, given its copy of each house. */
  public static List<Settlement> marksMade(Map<String, HouseState> houses) {
    List<Settlement> marks = new ArrayList<>();
    houses.forEach(
        (house, state) -> {
          for (long revision : state.getEarlierHandOversList()) {
            marks.add(new HandOver(house, revision, state.getAccounts().getSince()).mark());
          }
          if (state.getHandedOver()) {
            marks.add(to(house, state.getAccounts()).mark());
          }
        });
    return marks;
  }

  /**
   * The earlier ones that a resend gives back to the system at an address, since the cluster's
   * books may name them. Only the directory's changes cover those of a history that was lost.
   */
  static List<HandOver> resentTo(Endpoint address, HouseState house, List<HouseChange> changes) {
    List<HandOver> earlier = new ArrayList<>();
    for (HouseChange change : changes) {
      long at = asCopied(change).getAt();
      Endpoint now =
          AccountsAddresses.formerAt(house, at)
              .map(FormerAccounts::getAccounts)
              .orElse(house.getAccounts());
      if (at >= house.getResentSince()
          && change.getRevision() < address.getRevision()
          && now.equals(address)) {
        List<Long> revisions =
            LostAddress.is(change.getAccounts())
                ? change.getHandOversList()
                : List.of(change.getRevision());
        revisions.forEach(
            it -> earlier.add(new HandOver(change.getHouse(), it, address.getSince())));
      }
    }
    return earlier;
  }

  /** Every shard sends the same bytes. */
  public Settlement mark() {
    return Settlement.newBuilder()
        .setId(Marks.PREFIX + "to_" + revision + Marks.tag(house))
        .setSequence(1)
        .setHouse("gavel")
        .setSale("recovery")
        .setLot(house)
        .setOutcome(LotStatus.VOID)
        .setCurrency("XXX")
        .setClosedAt(since)
        .build();
  }

  /**
   * Tells the directory that the house has an address which it lacks, so that no other receiver is
   * sent those charges. It changes nothing in a directory that has this revision.
   *
   * @param houseMarks from the houses' exports, each with the time of its export's system
   */
  public HouseChange asLostAddress(List<Settlement> houseMarks) {
    List<Settlement> ofSystem =
        houseMarks.stream()
            .filter(it -> it.getAddressGivenAt() == givenAt() && Marks.isFor(house, it))
            .toList();
    return HouseChange.newBuilder()
        .addAllHandOvers(among(ofSystem).stream().map(HandOver::revision).toList())
        .setHouse(house)
        .setBy("restore")
        .setKey(mark().getId())
        .setReason("the books show an address that a recovery has lost")
        .setAccounts(Endpoint.newBuilder().setRevision(revision).setSince(since))
        .build();
  }
}
