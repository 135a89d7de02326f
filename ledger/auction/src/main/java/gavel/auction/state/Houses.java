package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.LoggedEvent;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.house.EarlierMoves;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.Erasure;
import gavel.protocol.house.FormerAccounts;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.HouseState;
import gavel.protocol.house.Profile;
import gavel.protocol.house.Subscription;
import gavel.protocol.house.Webhook;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The shard's copy of what its houses have told the directory. A change counts here from the entry
 * that copies it, so no bid or settlement waits for another shard.
 */
public final class Houses {
  private final WorkingSet workingSet;
  private final Records records;
  private final Shard shard;
  private @Nullable SortedMap<String, HouseState> states;
  private long changes;

  Houses(WorkingSet workingSet) {
    this.workingSet = workingSet;
    records = workingSet.records;
    shard = workingSet.shard;
  }

  /** The houses that have changed anything. They are few, and are read at the first call. */
  public SortedMap<String, HouseState> all() {
    if (states == null) {
      SortedMap<String, HouseState> read = new TreeMap<>();
      records.scan(
          Keys.houses(),
          ByteString.copyFrom(Keys.houses().bytes()),
          (key, value) -> {
            read.put(Keys.houses().textIn(key), Records.parse(value, HouseState.parser()));
            return true;
          });
      states = read;
    }
    return states;
  }

  /** It rises whenever {@link #all} changes. */
  public long changes() {
    return changes;
  }

  public HouseState of(String house) {
    return all().getOrDefault(house, HouseState.getDefaultInstance());
  }

  /** All that has been copied of a house, as changes with nothing but their subjects. */
  public List<HouseChange> subjects(String house) {
    List<HouseChange> subjects = new ArrayList<>();
    HouseState state = of(house);
    if (state.hasAccounts()) {
      subjects.add(HouseChange.newBuilder().setAccounts(state.getAccounts()).build());
    }
    if (state.hasRetention()) {
      var asked = state.getRetention().toBuilder().clearSince();
      subjects.add(HouseChange.newBuilder().setRetention(asked).build());
    }
    for (Subscription each : state.getWebhooksList()) {
      subjects.add(HouseChange.newBuilder().setWebhook(each.getWebhook()).build());
    }
    records.scan(
        Keys.houseBidders(house),
        ByteString.copyFrom(Keys.houseBidders(house).bytes()),
        (_, value) ->
            subjects.add(
                HouseChange.newBuilder()
                    .setBidder(Records.parse(value, HouseBidder.parser()))
                    .build()));
    return subjects;
  }

  /** What the sale's house says of a bidder. It costs a read only after the house has changed. */
  public HouseBidder.Status statusOf(Sale sale, Bidder bidder) {
    String house = sale.record().getHouse();
    HouseState state = of(house);
    if (state.getHasBidders() && bidder.houseRevision != state.getRevision()) {
      bidder.houseStatus = wordOn(house, bidder.id).getStatus();
      bidder.houseRevision = state.getRevision();
    }
    return bidder.houseStatus;
  }

  /** Whether the sale's house has ever erased this bidder's name and email. */
  public boolean hasErased(Sale sale, String bidder) {
    return hasErased(sale.record().getHouse(), bidder);
  }

  public boolean hasErased(String house, String bidder) {
    return of(house).getHasBidders() && wordOn(house, bidder).getErasedAt() != 0;
  }

  /** For one that has been carried out. It erases nothing that has been given since. */
  public void markErasure(HouseChange change) {
    if (shard.features().completesDeletions() && all().containsKey(change.getHouse())) {
      var state = of(change.getHouse()).toBuilder();
      markErasure(change.getHouse(), state, change.getBidder());
      save(change.getHouse(), state);
    }
  }

  private void markErasure(String house, HouseState.Builder state, HouseBidder bidder) {
    var word = wordOn(house, bidder.getBidder()).toBuilder().setBidder(bidder.getBidder());
    records.put(
        Keys.houseBidder(house, bidder.getBidder()),
        word.setErasedAt(bidder.getErasedAt()).build());
    state.setHasBidders(true);
  }

  private HouseBidder wordOn(String house, String bidder) {
    HouseBidder word = records.find(Keys.houseBidder(house, bidder), HouseBidder.parser());
    return word == null ? HouseBidder.getDefaultInstance() : word;
  }

  /**
   * The house whose own accounts system takes a pending settlement, or "" for the cluster's. An
   * adjustment goes where its lot's settlement went.
   */
  public String receiverOf(Settlement pending) {
    HouseState house = of(pending.getHouse());
    Settlement close = closeOf(pending);
    // A recovery may have lost the moment of the switch, so the books' word comes first.
    boolean own =
        close.hasBookedByHouse()
            ? close.getBookedByHouse()
            : house.hasAccounts() && close.getClosedAt() >= house.getAccountsFrom();
    return own ? pending.getHouse() : "";
  }

  private Settlement closeOf(Settlement charge) {
    Lot lot = adjustedLot(charge);
    return lot != null && lot.isClosed() ? lot.state.getSettlement() : charge;
  }

  private @Nullable Lot adjustedLot(Settlement charge) {
    Sale sale = charge.getAdjusts().isEmpty() ? null : workingSet.findSale(charge.getSale());
    return sale == null ? null : workingSet.findLot(sale, charge.getLot());
  }

  private Optional<FormerAccounts> formerOf(Settlement charge) {
    HouseState house = of(charge.getHouse());
    if (house.getFormerAccountsCount() == 0 || receiverOf(charge).isEmpty()) {
      return Optional.empty();
    }
    // A lost history may have given the lot's charges to another system.
    if (!charge.getAdjusts().isEmpty() && adjustedUnder(charge.getAdjusts()) != 0) {
      long own = adjustedUnder(charge.getId());
      return AccountsAddresses.formerAt(house, own == 0 ? adjustedUnder(charge.getAdjusts()) : own);
    }
    Lot lot = adjustedLot(charge);
    List<Adjustment> adjustments = lot == null ? List.of() : lot.state.getAdjustmentsList();
    // Before format 5, an adjustment took its lot to the address of the day.
    for (Adjustment each : adjustments.reversed()) {
      if (each.getAt() < house.getEarlierMovesAt() && each.getAt() <= charge.getClosedAt()) {
        return AccountsAddresses.formerAt(
            house, Math.max(each.getAt(), pendingUnder(each.getId())));
      }
    }
    Settlement close = closeOf(charge);
    for (Settlement each : List.of(charge, close)) {
      long givenAt = pendingUnder(each.getId());
      if (givenAt != 0 && each.getAddressGivenAt() == 0) {
        return AccountsAddresses.formerAt(house, givenAt);
      }
    }
    return AccountsAddresses.former(house, close);
  }

  private long pendingUnder(String id) {
    return numberAt(Keys.pendingUnder(id));
  }

  /** Pending charges stay with the present address, which may have booked them. */
  public void note(EarlierMoves moves, List<Settlement> pending) {
    HouseState house = of(moves.getHouse());
    if (!shard.features().resendsToOneReceiver() || !AccountsAddresses.lacksFormers(house)) {
      return;
    }
    long givenAt = Math.max(1, moves.getAddresses().getAccountsGivenAt());
    var next = house.toBuilder().setAccountsGivenAt(givenAt).setEarlierMovesAt(shard.now());
    for (FormerAccounts former : moves.getAddresses().getFormerAccountsList()) {
      next.addFormerAccounts(former.toBuilder().setUntil(former.getLeftAt()));
    }
    for (Settlement charge : pending) {
      if (charge.getHouse().equals(moves.getHouse()) && closeOf(charge).getClosedAt() < givenAt) {
        records.putId(Keys.pendingUnder(charge.getId()), "" + givenAt);
      }
    }
    save(moves.getHouse(), next);
  }

  /**
   * Whether the house's lots from before format 5 may be in another system than their times say.
   */
  public boolean hasDoubtfulLots(String house) {
    return shard.features().asksWhereCharged()
        && of(house).getEarlierMovesAt() != 0
        && !of(house).getHadOneAddress();
  }

  /** Whether this charge is of such a lot, and neither the books nor an admin have placed it. */
  public boolean isInDoubt(Settlement charge) {
    Settlement close = closeOf(charge);
    return hasDoubtfulLots(charge.getHouse())
        && close.getClosedAt() < of(charge.getHouse()).getEarlierMovesAt()
        && !receiverOf(charge).isEmpty()
        && close.getAddressGivenAt() == 0
        && adjustedUnder(charge.getAdjusts().isEmpty() ? charge.getId() : charge.getAdjusts()) == 0;
  }

  /** Gives a closed lot's charges to the system that its house had at this time. */
  public void place(Lot lot, long time) {
    lot.state.getSettlementBuilder().setAddressGivenAt(time);
    records.putId(Keys.adjustedUnder(lot.state.getSettlement().getId()), "" + time);
  }

  public void noteOneAddress(String house) {
    if (hasDoubtfulLots(house)) {
      save(house, of(house).toBuilder().setHadOneAddress(true));
    }
  }

  private long adjustedUnder(String id) {
    return numberAt(Keys.adjustedUnder(id));
  }

  private long numberAt(Keys key) {
    String time = records.findId(key);
    return time.isEmpty() ? 0 : Long.parseLong(time);
  }

  /** Where a charge goes, if its {@link #receiverOf receiver} is its house's own. */
  public Endpoint addressOf(Settlement charge) {
    return formerOf(charge)
        .map(FormerAccounts::getAccounts)
        .orElse(of(charge.getHouse()).getAccounts());
  }

  /** Whether an admin has said that a system which is now replaced had booked it. */
  public boolean isBookedElsewhere(Settlement charge) {
    return formerOf(charge).filter(it -> it.getBookedList().contains(charge.getId())).isPresent();
  }

  /** Notes a delivery to an address that has replaced the charge's own. */
  public void delivered(Settlement charge) {
    formerOf(charge)
        .filter(it -> it.getReplacedAt() != 0)
        .ifPresent(it -> records.putId(Keys.movedCharge(charge.getId()), "" + it.getReplacedAt()));
  }

  /** A charge's time, or the nearest at which its house had the address that booked it. */
  public long addressedAt(Settlement charge) {
    String moved = records.findId(Keys.movedCharge(charge.getId()));
    if (!moved.isEmpty()) {
      return Long.parseLong(moved);
    }
    long at = charge.getClosedAt();
    return formerOf(charge)
        .map(it -> Math.min(Math.max(at, it.getGivenAt()), it.getLeftAt() - 1))
        .orElse(Math.max(at, of(charge.getHouse()).getAccountsGivenAt()));
  }

  /** A recovery has found this in the books. The shard may have yet to copy its house. */
  public void recovered(Settlement booking) {
    if (shard.features().resendsToOneReceiver() && booking.getBookedByHouse()) {
      shard.state.setLastRecoveredAt(
          Math.max(booking.getClosedAt(), shard.state.getLastRecoveredAt()));
      long givenAt = booking.getAddressGivenAt();
      if (givenAt != 0 && !booking.getAdjusts().isEmpty()) {
        String system = "" + Math.max(givenAt, adjustedUnder(booking.getId()));
        records.putId(Keys.adjustedUnder(booking.getId()), system);
        // A house may return to a system, so the newest system need not have the last adjustment.
        if (booking.getSequence() >= numberAt(lastRecoveredSequence(booking))) {
          records.putId(lastRecoveredSequence(booking), "" + booking.getSequence());
          records.putId(Keys.adjustedUnder(booking.getAdjusts()), system);
        }
      }
      if (givenAt == 0
          && formerOf(booking)
              .filter(it -> it.getReplacedAt() <= booking.getClosedAt())
              .isPresent()) {
        delivered(booking);
      }
    }
  }

  private static Keys lastRecoveredSequence(Settlement adjustment) {
    return Keys.adjustedUnder(adjustment.getAdjusts()).text("sequence");
  }

  /** Takes the next changes of one house. Those that it has already had do nothing. */
  public void copy(List<HouseChange> changes) {
    // A key cannot hold a zero byte, so such a house would not be read back as it was saved.
    if (changes.isEmpty() || changes.getFirst().getHouse().contains("\0")) {
      return;
    }
    String house = changes.getFirst().getHouse();
    var state = of(house).toBuilder();
    for (HouseChange change : changes) {
      if (change.getRevision() > state.getRevision()) {
        state.setRevision(change.getRevision());
        switch (change.getSubjectCase()) {
          case ACCOUNTS -> copyAccounts(house, state, change);
          case WEBHOOK -> copyWebhook(house, state, change.getWebhook());
          case BIDDER -> copyBidder(house, state, change.getBidder());
          case RETENTION ->
              state.setRetention(change.getRetention().toBuilder().setSince(change.getAt()));
          case SUBJECT_NOT_SET -> {}
        }
      }
    }
    save(house, state);
  }

  public void note(HouseCommand.Report report) {
    HouseState state = all().get(report.getHouse());
    if (state == null) {
      return;
    }
    var next = state.toBuilder();
    if (report.getWebhook().isEmpty()) {
      next.setAccountsFailure(report.getFailure());
    }
    for (Subscription.Builder each : next.getWebhooksBuilderList()) {
      if (each.getWebhook().getId().equals(report.getWebhook())
          && each.getWebhook().getEndpoint().getSince() == report.getSince()) {
        each.setDelivered(report.getDelivered()).setFailure(report.getFailure());
      }
    }
    save(report.getHouse(), next);
  }

  public void note(HouseCommand.HandedOver done) {
    HouseState state = of(done.getHouse());
    if (state.hasAccounts()) {
      var next = state.toBuilder();
      AccountsAddresses.noteHandOver(next, done.getRevision());
      if (done.getRevision() != state.getAccounts().getRevision()) {
        keepHandOver(next, done.getRevision());
      }
      save(done.getHouse(), next);
    }
  }

  /** For when the cluster's receiver may have other books than those that had the marks. */
  public void forgetHandOvers() {
    List.copyOf(all().keySet()).forEach(this::forgetHandOver);
  }

  private void forgetHandOver(String house) {
    if (of(house).hasAccounts()) {
      var state = endHandOver(of(house).toBuilder());
      state.getFormerAccountsBuilderList().forEach(FormerAccounts.Builder::clearHandedOver);
      save(house, state);
    }
  }

  /** The house's systems are to be sent their hand-overs from this time on again. */
  public void resending(String house, long since) {
    if (of(house).hasAccounts()) {
      save(house, of(house).toBuilder().setResentSince(since));
      forgetHandOver(house);
    }
  }

  private HouseState.Builder endHandOver(HouseState.Builder state) {
    if (state.getHandedOver()) {
      keepHandOver(state, state.getAccounts().getRevision());
    }
    return state.clearHandedOver();
  }

  private void keepHandOver(HouseState.Builder state, long revision) {
    if (shard.features().resendsToOneReceiver()
        && !state.getEarlierHandOversList().contains(revision)) {
      state.addEarlierHandOvers(revision);
    }
  }

  /** A new webhook is sent what follows, or all if the house came to this shard after it. */
  private void copyWebhook(String house, HouseState.Builder state, Webhook webhook) {
    for (int i = 0; i < state.getWebhooksCount(); i++) {
      if (state.getWebhooks(i).getWebhook().getId().equals(webhook.getId())) {
        if (webhook.getDeleted()) {
          state.removeWebhooks(i);
        } else {
          state.getWebhooksBuilder(i).setWebhook(webhook).clearFailure();
        }
        return;
      }
    }
    if (!webhook.getDeleted()) {
      LoggedEvent first = workingSet.history.at(house, 1);
      boolean cameLater =
          first == null || first.getEvent().getAt() > webhook.getEndpoint().getSince();
      state
          .addWebhooksBuilder()
          .setWebhook(webhook)
          .getDeliveredBuilder()
          .setPosition(cameLater ? 0 : workingSet.history.end(house))
          .setEpoch(firstEpochOf(webhook));
    }
  }

  /** A webhook that begins in an earlier epoch is first told of lost history. */
  private long firstEpochOf(Webhook webhook) {
    if (webhook.getOwedLoss()) {
      return 0;
    }
    return predatesVouch(webhook) ? shard.state.getRecovered() - 1 : shard.state.getEpoch();
  }

  /** Whether a history that a vouch has lost may have posted to it. */
  public boolean predatesVouch(Webhook webhook) {
    return shard.state.getVouchedAt() > 0
        && webhook.getEndpoint().getSince() < shard.state.getVouchedAt();
  }

  /** Its revision goes on, so that a save which was based on the old one cannot bring that back. */
  private void eraseProfile(Keys key) {
    Profile saved = records.find(key, Profile.parser());
    if (saved != null) {
      var erased =
          Profile.newBuilder().setRevision(shard.nextRevision(saved)).setKey(saved.getKey());
      // An opt-out says nothing of who they are, and must hold if staff enter the address again.
      if (saved.hasEmailNotices() && !saved.getEmailNotices()) {
        erased.setEmailNotices(false);
      }
      records.put(key, erased.build());
    }
  }

  private void copyBidder(String house, HouseState.Builder state, HouseBidder bidder) {
    if (bidder.getErases()) {
      var erasure = Erasure.newBuilder().setHouse(house).setBidder(bidder.getBidder());
      records.put(Keys.erasures().text(house).text(bidder.getBidder()), erasure.build());
      shard.state.setErasing(true);
      eraseProfile(Keys.profile(house, bidder.getBidder()));
      if (shard.features().refusesDoubtfulRows()) {
        markErasure(house, state, bidder);
      }
    } else {
      records.put(Keys.houseBidder(house, bidder.getBidder()), bidder);
      state.setHasBidders(true);
    }
  }

  /**
   * A lot that this history has closed may have been booked by the cluster's receiver, so it stays
   * with that. A recovery may have lost an earlier copy, so later closes are the house's own.
   */
  private void copyAccounts(String house, HouseState.Builder state, HouseChange change) {
    Endpoint accounts = change.getAccounts();
    if (shard.features().resendsToOneReceiver()) {
      AccountsAddresses.follow(state, change, shard);
    }
    if (!state.hasAccounts()) {
      long given = Math.min(accounts.getSince(), shard.now());
      state.setAccountsFrom(
          hasClosedALot(house) ? Math.max(given, shard.state.getLastClosedAt() + 1) : given);
    }
    change.getHandOversList().forEach(it -> keepHandOver(state, it));
    endHandOver(state).setAccounts(accounts).clearAccountsFailure().clearResentSince();
  }

  private boolean hasClosedALot(String house) {
    boolean[] found = {false};
    records.scanAfter(
        Keys.sales(),
        Keys.sale(""),
        (key, value) -> {
          if (Records.parse(value, SaleRecord.parser()).getHouse().equals(house)) {
            Sale sale = workingSet.findUnfoldedSale(Keys.sales().textIn(key));
            found[0] = sale != null && sale.closedLots() > 0;
          }
          return !found[0];
        });
    return found[0];
  }

  private void save(String house, HouseState.Builder state) {
    HouseState built = state.build();
    all().put(house, built);
    changes++;
    records.put(Keys.houses().text(house), built);
  }
}
