package gavel.auction.state;

import gavel.auction.catalogue.SizeLimits;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.store.BidderRecord;
import org.jspecify.annotations.Nullable;

/** A bidder in one sale, in memory. One who is not registered has only a count of keys. */
public final class Bidder extends Cached {
  public final String id;
  public final BidderRecord.Builder state;
  boolean changed;

  /** Null if the bidder had used keys before they were last read from the store. */
  final @Nullable KeyHashes keyHashes;

  Bidder(String id, BidderRecord.Builder state) {
    this.id = id;
    this.state = state;
    this.keyHashes = state.getKeys() == 0 ? new KeyHashes() : null;
  }

  public boolean mayHaveUsed(String key) {
    return keyHashes == null || keyHashes.mayContain(key);
  }

  public void noteKey(String key) {
    if (keyHashes != null) {
      keyHashes.add(key);
    }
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

  /** Changes the sum that the spending limit covers. */
  public void commit(Sale sale, long more) {
    state.setCommitted(state.getCommitted() + more);
    sale.changed(this);
  }
}
