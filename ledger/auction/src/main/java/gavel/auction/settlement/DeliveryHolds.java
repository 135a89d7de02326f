package gavel.auction.settlement;

import gavel.auction.state.AccountsAddresses;
import gavel.auction.state.Houses;
import gavel.auction.state.Lot;
import gavel.auction.state.Shard;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.Dispute;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OwnerCommand.HouseReceiver;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an owner reads to decide which settlements may go to the receiver. It changes nothing. */
public final class DeliveryHolds {
  private final Shard shard;
  private final Houses houses;
  private final PendingSettlements pendingSettlements;
  private final Disputes disputes;
  private final Reoffers reoffers;
  private final LostVoids lostVoids;
  private final BooksPositions positions;

  public DeliveryHolds(WorkingSet workingSet, PendingSettlements pendingSettlements) {
    shard = workingSet.shard;
    houses = workingSet.houses;
    this.pendingSettlements = pendingSettlements;
    disputes = new Disputes(workingSet);
    positions = new BooksPositions(workingSet);
    reoffers = new Reoffers(workingSet);
    lostVoids = new LostVoids(workingSet, pendingSettlements);
  }

  /** Whether the shard's format has disputes, and takes {@link SettlementCommands}. */
  public boolean holdsDisputedCharges() {
    return shard.features().holdsDisputedCharges();
  }

  public boolean mustWait(Settlement pending) {
    return shard.awaitsBooksOf(pending.getHouse())
        || (disputes.holdUp(pending) && !precedesARefusedCharge(pending))
        || awaitsItsSettlement(pending)
        || awaitsAnUnlinkedOffer(pending);
  }

  /** Only a charge waits, since a void may wait for any other close. A 422's retry does not. */
  private boolean awaitsAnUnlinkedOffer(Settlement pending) {
    String sale = pending.getSale();
    return pending.getOutcome() == LotStatus.SOLD
        && hasAnUnlinkedOfferPending(sale, pending.getLot())
        && disputes.refusedOf(sale, pending.getLot()).findAny().isEmpty();
  }

  private boolean hasAnUnlinkedOfferPending(String sale, String lot) {
    return reoffers.possibleEarlierOffers(sale, lot).stream()
        .anyMatch(id -> pendingSettlements.hasResultOf(sale, id));
  }

  /**
   * Whether a retry that could end the hold waits for this: the close that a refused adjustment
   * replaces, or the cancelled sale of a refused re-offer's goods.
   */
  private boolean precedesARefusedCharge(Settlement pending) {
    String sale = pending.getSale();
    Lot lot = reoffers.find(sale, pending.getLot());
    return disputes
            .refusedOf(sale, pending.getLot())
            .anyMatch(it -> it.getAdjusts().equals(pending.getId()))
        || (lot != null
            && lot.isCancelled()
            && reoffers.chain(sale, lot.id()).stream()
                .dropWhile(id -> !id.equals(lot.id()))
                .skip(1)
                .anyMatch(id -> disputes.refusedOf(sale, id).findAny().isPresent()));
  }

  /**
   * What the books must have passed through to take this. A re-offer needs them to have its void.
   */
  public List<BooksPosition> presumedBy(Settlement pending, HouseReceiver at) {
    return pending.getOutcome() == LotStatus.SOLD && lostVoids.mayHaveReoffers(pending.getSale())
        ? booksPositions(at)
        : List.of();
  }

  /** Whether a 422 for this would raise a dispute. */
  public boolean isUndisputed(Settlement pending) {
    return holdsDisputedCharges() && !disputes.isKnown(Disputes.refusalOf(pending));
  }

  /** Some of those that are open, for the status. */
  public List<Dispute> disputes() {
    return disputes.sample();
  }

  /** When this changes, settlements may no longer have to wait. */
  public long disputesEnded() {
    return shard.state.getDisputesEnded();
  }

  /** The epoch of the last restore whose fence was doubted, or 0. */
  public long lastDoubt() {
    return shard.state.getFenceDoubted();
  }

  /** That restore, if the doubt stands and a sale has been made under it. */
  public @Nullable BooksGiven doubtedFence() {
    return disputes.doubtedFence();
  }

  /**
   * A recovery as the houses' own receivers must hear of it. A vouch takes over any restore that
   * still holds houses, since their receivers may have yet to shut the whole lost cluster out.
   */
  public BooksGiven forHouses(BooksGiven recovery) {
    BooksGiven held = shard.state.getHeldHouses();
    BooksGiven restore = held.getRestored() ? held : held.getRestore();
    return recovery.getRestored() || recovery.hasRestore() || !restore.getRestored()
        ? recovery
        : recovery.toBuilder().setRestore(restore).build();
  }

  public boolean mayHaveSettled(HouseReceiver at) {
    return at.getHouse().isEmpty()
        ? shard.state.getSettlements() > shard.state.getUnsettled()
        : shard.features().resendsToOneReceiver()
            && AccountsAddresses.mayHaveCharges(houses.of(at.getHouse()), at.getUrl(), shard);
  }

  /** Books that have passed through these have all that the shard has settled. */
  public List<BooksPosition> booksPositions(HouseReceiver of) {
    return positions.all(of);
  }

  /**
   * Whether this follows a settlement that is still to be delivered: the one that it adjusts, or
   * the close or cancellation of a lot that it may re-offer. A recovery that found only the
   * re-offer in the books would sell the same goods again.
   */
  private boolean awaitsItsSettlement(Settlement pending) {
    String sale = pending.getSale();
    String first =
        pending.getAdjusts().isEmpty() ? reoffers.voidOf(sale, pending.getLot()) : pending.getLot();
    if (!first.isEmpty() && awaitsACancellation(pending)) {
      return true;
    }
    if (first.isEmpty() || !pendingSettlements.hasCloseOf(sale, first)) {
      return lostVoids.holdUp(pending);
    }
    return mayAwaitACharge(pending) || (isUnsold(sale, first) && !reoffers.isCircular(sale, first));
  }

  /**
   * After a recovery or in a dispute, a charge can wait for a later void, which must then not wait.
   * A lost void of other goods only delays this one's turn, since that void does not wait.
   */
  private boolean mayAwaitACharge(Settlement pending) {
    String sale = pending.getSale();
    return pending.getOutcome() != LotStatus.VOID
        || !(disputes.hold(sale)
            || reoffers.isCircular(sale, pending.getLot())
            || reoffers.chain(sale, pending.getLot()).stream()
                .anyMatch(
                    id -> lostVoids.isPending(sale, id) || hasAnUnlinkedOfferPending(sale, id)));
  }

  private boolean awaitsACancellation(Settlement pending) {
    return mayAwaitACharge(pending)
        && pending.getAdjusts().isEmpty()
        && reoffers.chain(pending.getSale(), pending.getLot()).stream()
            .takeWhile(id -> !id.equals(pending.getLot()))
            .map(id -> reoffers.find(pending.getSale(), id))
            .anyMatch(lot -> lot != null && pendingSettlements.hasCancellationOf(lot));
  }

  private boolean isUnsold(String sale, String id) {
    Lot lot = reoffers.find(sale, id);
    return lostVoids.pendingVoid(sale, id) != null
        || (lot != null
            && lot.isLeftUnsold()
            && !lot.is(LotStatus.SOLD)
            && !lot.state.getReofferedAs().isEmpty());
  }
}
