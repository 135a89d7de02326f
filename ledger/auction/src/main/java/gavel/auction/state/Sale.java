package gavel.auction.state;

import gavel.protocol.auction.Event;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.Import;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.auction.store.SaleState;
import gavel.protocol.auction.store.SaleStateOrBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sale in memory, with what the entry being applied has changed in it. */
public final class Sale extends Cached {
  public final String id;
  public final SaleState.Builder state;

  /** The state in the store. A read can fold gaps into {@link #state} without saving them. */
  SaleState saved;

  /** How many of those gaps concerned it. All replicas agree on this once they have folded. */
  int unsavedGaps;

  final ClockChanges clockChanges;
  final Cache cache;
  final Trail ownTrail;

  /** Leads to all of its events. Null until it is needed. */
  @Nullable Trail feed;

  /** They go with the sale: a lot may have folded changes that only this copy has worked out. */
  final Cache.Shelf<String, Lot> lots;

  final Cache.Shelf<String, Bidder> bidders;

  public final List<Lot> changedLots = new ArrayList<>();
  public final List<Bidder> changedBidders = new ArrayList<>();
  final List<Event> newEvents = new ArrayList<>();
  boolean inEntry;

  /** Whether the entry being applied has published it, so that every lot is news. */
  boolean published;

  /** Holds its {@link LotIndex}, under its id, while that is in use. */
  private final Cache.Shelf<String, LotIndex> index;

  private final Shard shard;
  private final LateRows shardsLateRows;
  private SaleRecord record;
  private Increments increments;

  /** When whatever is being applied took place, if that was before its entry. */
  private long causedAt = Long.MAX_VALUE;

  Sale(
      String id,
      SaleRecord record,
      SaleState saved,
      Shard shard,
      Records records,
      Cache cache,
      LateRows lateRows) {
    this.shard = shard;
    shardsLateRows = lateRows;
    this.id = id;
    this.record = record;
    this.increments = Increments.of(record.getTerms());
    this.saved = saved;
    this.state = saved.toBuilder();
    clockChanges = new ClockChanges(id, state, records, cache);
    this.cache = cache;
    ownTrail = new Trail(saved.getTrail());
    lots = cache.newShelf();
    bidders = cache.newShelf();
    index = cache.newShelf();
  }

  /**
   * Dates the clients who are freed from here on. Returns the date before, which the caller must
   * put back.
   */
  public long freeAsOf(long time) {
    long before = causedAt;
    causedAt = time;
    return before;
  }

  /** The same for a request, which reaches back over no end that is final. */
  public long freeAsOfRequest(long readAt) {
    return freeAsOf(Math.max(readAt, shard.heard(this)));
  }

  /** Queues a client whose waiting either/or bids now count. */
  void noteFreed(String client) {
    if (state.getFreedClientsCount() == 0
        || !state.getFreedClientsList().getLast().equals(client)) {
      state.addFreedClients(client);
    }
    if (shard.features().keepsStandings()) {
      long date = Math.min(shard.now(), causedAt);
      state.putFreedAt(client, Math.min(date, state.getFreedAtOrDefault(client, date)));
    }
  }

  /** No later end may close, since a waiting bid in the queue may be in time for it. */
  long firstFreedAt() {
    return state.getFreedAtCount() == 0 || isPaused()
        ? Long.MAX_VALUE
        : Collections.min(state.getFreedAtMap().values());
  }

  /** Its bidders go with it. */
  @Override
  void beforeForgetting() {
    shardsLateRows.writeAll();
  }

  @Override
  void writeLate(Records records) {
    if (feed != null) {
      records.store().put(Keys.openFeed(id).bytes(), feed.bytes().toByteArray());
    }
  }

  public LotIndex index(Records records) {
    LotIndex kept = index.get(id);
    return kept != null ? kept : index.add(id, new LotIndex(id, records, cache), Weights.INDEX);
  }

  /** Call as a changed lot is saved. A new title or a new lot begins an edition. */
  void reindex(Lot lot) {
    if (lot.isClosed() || lot.deleted || state.getEdition() != saved.getEdition()) {
      LotIndex kept = index.get(id);
      if (kept != null) {
        kept.forget(lot.id());
      }
    }
  }

  public SaleRecord record() {
    return record;
  }

  public SaleTerms terms() {
    return record.getTerms();
  }

  public void setTerms(SaleTerms terms) {
    published |= isDraft() && terms.getVisibility() != SaleTerms.Visibility.DRAFT;
    record = record.toBuilder().setTerms(terms).build();
    increments = Increments.of(terms);
  }

  /** Puts the next version of the conditions of sale in force, or else none. */
  public void replaceConditions(boolean any) {
    int last = record.getLastConditionsVersion() + (any ? 1 : 0);
    record =
        record.toBuilder()
            .setLastConditionsVersion(last)
            .setConditionsVersion(any ? last : 0)
            .build();
  }

  public Increments increments() {
    return increments;
  }

  /** One step above an amount. A step of 0 is the sale's own. */
  public long after(long amount, long step) {
    return step > 0 ? amount + step : increments.next(amount);
  }

  public long closedLots() {
    return closedLots(state);
  }

  static long closedLots(SaleStateOrBuilder state) {
    return state.getSold()
        + state.getPassed()
        + state.getWithdrawn()
        + state.getVoided()
        + state.getCancelled();
  }

  public boolean isTimed() {
    return terms().getKind() == SaleTerms.Kind.TIMED;
  }

  public boolean isDraft() {
    return terms().getVisibility() == SaleTerms.Visibility.DRAFT;
  }

  /** Whether its upcoming lots are being passed. Nothing else may happen in it meanwhile. */
  public boolean isBeingEnded() {
    return state.hasEnding();
  }

  /** Whether a lot's bids are being carried over to its re-offer, a part in each entry. */
  public boolean isStriking() {
    return state.getStrikingCount() > 0;
  }

  public boolean isPaused() {
    return state.hasPausedAt();
  }

  public boolean isStaging() {
    return state.hasImport() && state.getImportOrBuilder().getPhase() == Import.Phase.STAGING;
  }

  /** How far the sale's ends are held back, to give a list the time that strikes took from it. */
  public long importWaitedMs() {
    return isStaging() ? state.getImportOrBuilder().getWaitedMs() : 0;
  }

  public boolean isInstalling() {
    return state.hasImport() && state.getImportOrBuilder().getPhase() == Import.Phase.INSTALLING;
  }

  /** When an edit to a lot takes effect. An import's rows all do at its commit. */
  public long timeOfEdit(Shard shard) {
    return isInstalling() ? state.getImport().getCommittedAt() : shard.now();
  }

  /** When the {@link Installation} next has work here, or {@code Long.MAX_VALUE}. */
  public long importDue(Shard shard) {
    if (!state.hasImport()) {
      return Long.MAX_VALUE;
    }
    return isStaging() ? state.getImport().getExpiresAt() : shard.previousHeard(this);
  }

  /** No imported lot that still lacks its timer ends before this, or {@code Long.MAX_VALUE}. */
  long firstUnfiledEnd() {
    Import open = state.getImport();
    return isInstalling() && open.hasFirstNewEnd()
        ? open.getFirstNewEnd() + state.getShift() - open.getShift()
        : Long.MAX_VALUE;
  }

  public boolean mayHaveReoffers() {
    return state.getVoided() > 0 || state.getHasSecondOffers();
  }

  /** Whether it was created in format 1. */
  public boolean isFromFirstRules() {
    return !state.hasExtendedThrough() || state.getBracketedLate();
  }

  /** The number of staff's last write before format 5, or 0. */
  public long lastEditBeforeFifth() {
    var edits = state.getEditsOrBuilder();
    return edits.hasBeforeFifth() ? edits.getBeforeFifth() : edits.getLast();
  }

  public String money(long amount) {
    return Money.format(amount, terms().getCurrency());
  }

  public void setCurrentLot(String lot) {
    if (!lot.equals(state.getCurrentLot())) {
      state.setCurrentLot(lot).setTurn(state.getTurn() + 1);
    }
  }

  /** Has the lot saved at the end of the entry. */
  public void changed(Lot lot) {
    if (!lot.changed) {
      lot.changed = true;
      changedLots.add(lot);
    }
  }

  /** Has the bidder saved at the end of the entry. */
  public void changed(Bidder bidder) {
    bidder.edited = true;
    tallied(bidder);
  }

  /** The same, but some time later. It is for the bidder's keys, commitment and last bid. */
  public void tallied(Bidder bidder) {
    if (!bidder.changed) {
      bidder.changed = true;
      changedBidders.add(bidder);
    }
  }
}
