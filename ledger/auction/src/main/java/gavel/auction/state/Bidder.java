package gavel.auction.state;

import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.store.BidderRecord;
import gavel.protocol.house.HouseBidder;
import org.jspecify.annotations.Nullable;

/** A bidder in one sale, in memory. One who is not registered has only a count of keys. */
public final class Bidder extends Cached {
  public final String id;
  public final BidderRecord.Builder state;
  boolean changed;

  /** Whether the entry being applied has changed more than a bid does. */
  boolean edited;

  /** What the house says of them, as of this revision of the house. See {@link Houses}. */
  HouseBidder.Status houseStatus = HouseBidder.Status.NONE;

  long houseRevision;

  final Sale sale;
  @Nullable KeyFilter keyFilter;

  Bidder(Sale sale, String id, BidderRecord.Builder state) {
    this.sale = sale;
    this.id = id;
    this.state = state;
  }

  @Override
  void writeLate(Records records) {
    BidderRecord record = state.build();
    records.put(Keys.bidder(sale.id, id), record);
    sale.cache.reweigh(this, Weights.of(this, record));
  }

  public boolean isRegistered() {
    return state.getStatus() != RegistrationStatus.UNREGISTERED;
  }

  public boolean isApproved() {
    return state.getStatus() == RegistrationStatus.APPROVED;
  }

  /** A bidder sells under their id, unless staff have given them a consignor's code. */
  public boolean isConsignor(String consignor) {
    String code = state.getConsignor();
    return code.isEmpty() ? id.equals(consignor.strip()) : code.equalsIgnoreCase(consignor.strip());
  }

  public long limit(Sale sale) {
    if (state.hasLimit()) {
      return state.getLimit();
    }
    return sale.terms().hasDefaultLimit()
        ? sale.terms().getDefaultLimit()
        : SizeLimits.MAX_COMMITTED;
  }

  /** Call when staff may have taken this bidder over the default limit, and have them saved. */
  public void noteLessRoom(Shard shard) {
    if (shard.features().hidesCuts()) {
      state.setLimitFalls(state.getLimitFalls() + 1);
    }
  }

  /** Changes the sum that the spending limit covers. */
  public void commit(Sale sale, long more) {
    state.setCommitted(state.getCommitted() + more);
    sale.tallied(this);
    if (more < 0) {
      noteFreed();
    }
  }

  /** Has any either/or bids that wait for this client looked at, at the end of the entry. */
  public void noteFreed() {
    if (state.getEitherOrsCount() > 0 && sale.isTimed()) {
      sale.noteFreed(id);
    }
  }
}
