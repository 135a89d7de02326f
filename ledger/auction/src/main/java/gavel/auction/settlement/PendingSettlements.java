package gavel.auction.settlement;

import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The settlements that the accounts system has yet to take, in the order they were made. */
public final class PendingSettlements {
  private final WorkingSet workingSet;
  private final Records records;
  private final Shard shard;
  private final Disputes disputes;

  public PendingSettlements(WorkingSet workingSet) {
    this.workingSet = workingSet;
    this.records = workingSet.records;
    this.shard = workingSet.shard;
    disputes = new Disputes(workingSet);
  }

  /** Gives a settlement its sequences and its time, and queues it. */
  Settlement add(Sale sale, Settlement.Builder draft) {
    if (shard.features().numbersSettlementsBySale()) {
      sale.state.setPublicSequence(shard.next(lastTold(sale)));
      draft.setPublicSequence(sale.state.getPublicSequence());
    }
    shard.noteClose();
    return queue(sale, draft.setClosedAt(shard.now()));
  }

  /** The books let the highest sequence stand, and a booking's may be from a later epoch. */
  void outrank(Sale sale, long booked) {
    if (booked > lastTold(sale)) {
      sale.state.setPublicSequence(booked);
    }
  }

  /** Closes in an earlier format took the shard's sequences, which a sale's own must follow. */
  private long lastTold(Sale sale) {
    boolean follows = !sale.state.hasPublicSequence() && sale.closedLots() > 0;
    return follows ? shard.state.getSettlements() : sale.state.getPublicSequence();
  }

  /** The sequence that the accounts system is told, or 0 if that was lost. */
  static long told(Settlement settlement) {
    long told = settlement.getPublicSequence();
    return told == 0 ? settlement.getSequence() : told;
  }

  /**
   * Queues one that was delivered, to be sent as the same bytes.
   *
   * @param substitute the sequence to tell instead, if its own was lost
   */
  void addAgain(Sale sale, Settlement sent, long substitute) {
    if (isDelivered(sent.getSequence())) {
      boolean lost = told(sent) == 0;
      queue(
          sale,
          sent.toBuilder().setPublicSequence(lost ? substitute : told(sent)).setSequenceLost(lost));
    }
  }

  /**
   * Queues a kept booking as it was booked. Its sale may not exist, so only the shard counts it.
   */
  void addKept(Settlement booking) {
    if (shard.features().followsLostLots()) {
      records.putId(Keys.keptCopy(booking.getId()), booking.getId());
    }
    Settlement queued = queue(booking.toBuilder().setPublicSequence(booking.getSequence()));
    records.putId(Keys.pendingKept(queued.getSequence()), queued.getId());
  }

  private Settlement queue(Sale sale, Settlement.Builder draft) {
    count(sale, 1);
    return queue(draft);
  }

  private Settlement queue(Settlement.Builder draft) {
    long sequence = shard.state.getSettlements() + 1;
    Settlement settlement = draft.setSequence(sequence).build();
    records.put(key(sequence), settlement);
    shard.state.setSettlements(sequence).setUnsettled(shard.state.getUnsettled() + 1);
    return settlement;
  }

  public List<Settlement> pending(long after, int max) {
    List<Settlement> pending = new ArrayList<>();
    if (max > 0 && shard.state.getUnsettled() > 0) {
      records.scanAfter(
          Keys.pendingSettlements(),
          key(Math.max(after, shard.state.getSettledThrough())),
          (_, value) -> {
            pending.add(Records.parse(value, Settlement.parser()));
            return pending.size() < max;
          });
    }
    return pending;
  }

  /** A copy that was queued while the lot was lost is not counted in its sale. */
  List<Settlement> pendingOf(Sale sale, Lot lot) {
    boolean mayHaveAny = sale.state.getUnsettled() > 0 || shard.features().followsLostLots();
    return mayHaveAny ? pendingOf(sale.id, lot.id()) : List.of();
  }

  /** Sends those of a lot's that are pending, and have at least this public sequence, no more. */
  void drop(String sale, String lot, long from) {
    delivered(
        pendingOf(sale, lot).stream()
            .filter(it -> told(it) >= from)
            .map(Settlement::getSequence)
            .toList());
  }

  /** It reads all pending settlements. */
  private List<Settlement> pendingOf(String sale, String lot) {
    List<Settlement> found = new ArrayList<>();
    if (shard.state.getUnsettled() > 0) {
      records.scanAfter(
          Keys.pendingSettlements(),
          key(shard.state.getSettledThrough()),
          (_, value) -> {
            Settlement it = Records.parse(value, Settlement.parser());
            if (it.getSale().equals(sale) && it.getLot().equals(lot)) {
              found.add(it);
            }
            return true;
          });
    }
    return found;
  }

  /** Their receivers have answered that these are booked. */
  public void confirmed(List<Long> sequences) {
    delivered(sequences, workingSet.houses::delivered);
  }

  /** Sequences that are unknown, or already delivered, change nothing. */
  public void delivered(List<Long> sequences) {
    delivered(sequences, _ -> {});
  }

  private void delivered(List<Long> sequences, Consumer<Settlement> each) {
    for (long sequence : sequences) {
      Settlement settlement = records.find(key(sequence), Settlement.parser());
      if (settlement != null) {
        records.delete(key(sequence));
        disputes.leftTheOutbox(settlement);
        each.accept(settlement);
        shard.state.setUnsettled(shard.state.getUnsettled() - 1);
        if (isKept(sequence)) {
          records.delete(Keys.pendingKept(sequence));
          records.delete(Keys.keptCopy(settlement.getId()));
        } else {
          count(workingSet.saleToChange(settlement.getSale()), -1);
        }
      }
    }
    List<Settlement> first = pending(0, 1);
    shard.state.setSettledThrough(
        first.isEmpty() ? shard.state.getSettlements() : first.getFirst().getSequence() - 1);
  }

  /** The receiver has another body under its id. It stays pending, and its sale is held. */
  public void refused(long sequence) {
    Settlement settlement = records.find(key(sequence), Settlement.parser());
    if (settlement != null) {
      disputes.raise(Disputes.refusalOf(settlement));
    }
  }

  /** Whether this pending one is a kept booking, whose sale and lot may not exist. */
  private boolean isKept(long sequence) {
    return !records.findId(Keys.pendingKept(sequence)).isEmpty();
  }

  /**
   * Whether a kept booking with this id is being sent again. Its lot may since have been entered.
   */
  boolean hasKeptCopy(String id) {
    return !records.findId(Keys.keptCopy(id)).isEmpty();
  }

  public boolean isDelivered(long sequence) {
    return sequence <= shard.state.getSettledThrough()
        || records.store().get(key(sequence).bytes()) == null;
  }

  /** Whether the lot's close, or a resent copy of it, is still to be delivered. */
  boolean hasCloseOf(Lot lot) {
    return !isDelivered(lot.state.getSettlement().getSequence())
        || !isDelivered(lot.state.getResentAs())
        || hasKeptCopy(lot.state.getSettlement().getId());
  }

  /** Whether the lot's sale is cancelled, and the books may not know that yet. */
  boolean hasCancellationOf(Lot lot) {
    return lot.isCancelled()
        && (!isDelivered(lot.state.getAdjustmentsList().getLast().getSequence())
            || isPendingOf(lot, lot.state.getAdjustmentResentAs()));
  }

  /** A resend that had no copy to queue has noted the sequence of another lot's charge. */
  private boolean isPendingOf(Lot lot, long sequence) {
    Settlement pending = records.find(key(sequence), Settlement.parser());
    return pending != null && pending.getAdjusts().equals(lot.state.getSettlement().getId());
  }

  /** The same of a lot that may be known only from its booking. */
  boolean hasCloseOf(String saleId, String id) {
    Sale sale = workingSet.findSale(saleId);
    Lot lot = sale == null ? null : workingSet.findLot(sale, id);
    return hasKeptCopy(SettlementIds.of(saleId, id)) || (lot != null && hasCloseOf(lot));
  }

  /** Likewise, or whether its cancellation is still to be delivered. */
  boolean hasResultOf(String sale, String id) {
    Lot lot = new Reoffers(workingSet).find(sale, id);
    return hasCloseOf(sale, id)
        || (lot == null
            ? new KeptBookings(workingSet)
                .of(sale, id).stream().anyMatch(it -> hasKeptCopy(it.getId()))
            : hasCancellationOf(lot));
  }

  private static void count(Sale sale, int more) {
    sale.state.setUnsettled(sale.state.getUnsettled() + more);
  }

  private static Keys key(long sequence) {
    return Keys.pendingSettlements().number(sequence);
  }
}
