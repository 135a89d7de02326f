package gavel.auction.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.auction.state.Records;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Dispute;
import gavel.protocol.auction.Hold;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.ShardRecord;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The points on which the ledgers and the books may disagree. A booking does not say which other
 * lots offered the same goods, so none of a sale's charges is delivered while it has an open one.
 */
public final class Disputes {
  private static final int MOST_SHOWN = 200;
  private static final int SAMPLED_SALES = 20;
  private static final int SAMPLE_OF_A_SALE = 5;

  private final WorkingSet workingSet;
  private final Records records;
  private final ShardRecord.Builder shard;

  public Disputes(WorkingSet workingSet) {
    this.workingSet = workingSet;
    records = workingSet.records;
    shard = workingSet.shard.state;
  }

  public boolean hold(String sale) {
    return areAnyOpen() && !open(Keys.disputes().text(sale), 1).isEmpty();
  }

  List<Dispute> openOf(String sale) {
    return open(Keys.disputes().text(sale), Integer.MAX_VALUE);
  }

  /** A charge that was itself refused is still tried, since that dispute ends if it is taken. */
  boolean holdUp(Settlement pending) {
    return pending.getOutcome() == LotStatus.SOLD
        && hold(pending.getSale())
        && !has(Keys.disputes(), refusalOf(pending));
  }

  /** The lot's charges that are being tried again after a 422. */
  Stream<Settlement> refusedOf(String sale, String lot) {
    return open(Keys.disputes().text(sale).text(lot), Integer.MAX_VALUE).stream()
        .filter(it -> it.getKind() == Dispute.Kind.REFUSED)
        .map(Dispute::getLedgers);
  }

  /** One that is open, or that staff have decided, is not raised again. */
  void raise(Dispute dispute) {
    if (isKnown(dispute)) {
      return;
    }
    long number = version(dispute.getSale()) + 1;
    records.put(Keys.hold(dispute.getSale()), Hold.newBuilder().setVersion(number).build());
    records.put(key(Keys.disputes(), dispute), dispute);
    shard.setDisputesRaised(shard.getDisputesRaised() + 1);
  }

  boolean isKnown(Dispute dispute) {
    return has(Keys.disputes(), dispute) || has(Keys.decidedDisputes(), dispute);
  }

  static Dispute refusalOf(Settlement pending) {
    return Dispute.newBuilder()
        .setKind(Dispute.Kind.REFUSED)
        .setSale(pending.getSale())
        .setLedgers(asBooked(pending))
        .build();
  }

  /** A settlement as the receiver has it, which is the same for each of its copies. */
  static Settlement asBooked(Settlement settlement) {
    return settlement.toBuilder()
        .setSequence(PendingSettlements.told(settlement))
        .clearPublicSequence()
        .clearSequenceLost()
        .clearBookedByHouse()
        .clearAddressGivenAt()
        .build();
  }

  /** It has been taken after all, or the books have been read and have replaced it. */
  void leftTheOutbox(Settlement settlement) {
    if (areAnyOpen() && has(Keys.disputes(), refusalOf(settlement))) {
      end(refusalOf(settlement));
    }
  }

  /** Ends those that {@link #view} shows. */
  void decide(String sale) {
    for (Dispute dispute : open(Keys.disputes().text(sale), MOST_SHOWN)) {
      records.put(key(Keys.decidedDisputes(), dispute), dispute);
      end(dispute);
    }
  }

  public void fenceDoubted(long epoch) {
    if (epoch > shard.getFenceDoubted()) {
      shard.setFenceDoubted(epoch).clearUnfencedSaleAt();
    }
  }

  /** Any sale that a restore lacks may have been in a shard that its backup lacks too. */
  public void saleCreated(String sale) {
    if (shard.getFenceDoubted() > shard.getFenceShown()) {
      raise(Dispute.newBuilder().setKind(Dispute.Kind.UNFENCED).setSale(sale).build());
      if (!shard.hasUnfencedSaleAt()) {
        shard.setUnfencedSaleAt(workingSet.shard.now());
      }
    }
  }

  public void fenceShown(long epoch) {
    if (epoch >= shard.getFenceDoubted()) {
      shard.setFenceShown(shard.getFenceDoubted()).clearUnfencedSaleAt();
      open(Keys.disputes(), Integer.MAX_VALUE).stream()
          .filter(it -> it.getKind() == Dispute.Kind.UNFENCED)
          .forEach(this::end);
    }
  }

  @Nullable BooksGiven doubtedFence() {
    return shard.hasUnfencedSaleAt() && !shard.getAwaitsBooks()
        ? BooksGiven.newBuilder()
            .setEpoch(shard.getFenceDoubted())
            .setAt(shard.getUnfencedSaleAt())
            .build()
        : null;
  }

  public Hold view(String sale) {
    var hold = Hold.newBuilder().setVersion(version(sale));
    new KeptBookings(workingSet)
        .after(sale, "", MOST_SHOWN).stream()
            .filter(it -> it.getOutcome() == LotStatus.SOLD)
            .forEach(hold::addLostLots);
    return hold.addAllDisputes(open(Keys.disputes().text(sale), MOST_SHOWN)).build();
  }

  /** The first few of each of the first few sales. */
  List<Dispute> sample() {
    List<Dispute> sample = new ArrayList<>();
    byte[] floor = Keys.disputes().bytes();
    for (int sales = 0; sales < SAMPLED_SALES && areAnyOpen(); sales++) {
      var next = records.first(Keys.disputes(), ByteString.copyFrom(floor));
      if (next == null) {
        break;
      }
      Keys sale = Keys.disputes().text(Records.parse(next.getValue(), Dispute.parser()).getSale());
      sample.addAll(open(sale, SAMPLE_OF_A_SALE));
      floor = sale.end();
    }
    return sample;
  }

  private boolean areAnyOpen() {
    return shard.getDisputesRaised() > shard.getDisputesEnded();
  }

  private long version(String sale) {
    Hold hold = records.find(Keys.hold(sale), Hold.parser());
    return workingSet.shard.next(hold == null ? 0 : hold.getVersion()) - 1;
  }

  private List<Dispute> open(Keys prefix, int most) {
    List<Dispute> open = new ArrayList<>();
    records.scan(
        prefix,
        ByteString.copyFrom(prefix.bytes()),
        (_, value) -> open.add(Records.parse(value, Dispute.parser())) && open.size() < most);
    return open;
  }

  private void end(Dispute dispute) {
    records.delete(key(Keys.disputes(), dispute));
    shard.setDisputesEnded(shard.getDisputesEnded() + 1);
  }

  private boolean has(Keys table, Dispute dispute) {
    return records.store().get(key(table, dispute).bytes()) != null;
  }

  private static Keys key(Keys table, Dispute dispute) {
    byte[] sides = dispute.toBuilder().clearReofferedAs().build().toByteArray();
    return table
        .text(dispute.getSale())
        .text(dispute.getLedgers().getLot())
        .text(HexFormat.of().formatHex(Records.sha256(sides)));
  }
}
