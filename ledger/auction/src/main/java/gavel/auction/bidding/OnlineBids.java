package gavel.auction.bidding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.auction.bidders.Consent;
import gavel.auction.bidders.Registry;
import gavel.auction.settlement.Reconciliation;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.FormatFeatures;
import gavel.auction.state.KeyIndex;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Wait;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.CommandRecord;
import gavel.protocol.auction.store.LoggedEvent;
import org.jspecify.annotations.Nullable;

/** A bidder's keyed bid: the hot path. A new one reads nothing, and is appended to a log. */
public final class OnlineBids {
  public static final ByteString KEY_REUSED =
      Code.KEY_REUSED.result("the key was used for another request").toByteString();

  private static final ByteString ANOTHER_BID =
      Code.KEY_REUSED.result("the key was used for another amount, kind or lot").toByteString();

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Registry registry;
  private final Outcome outcome = new Outcome();
  private final Event.Builder event = Event.newBuilder();
  private final LoggedEvent.Builder answer = LoggedEvent.newBuilder();

  public OnlineBids(WorkingSet workingSet, Bidding bidding, Registry registry) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.registry = registry;
  }

  public Outcome bid(Sale sale, BidRequest bid) {
    Bidder bidder = workingSet.bidder(sale, bid.bidder);
    long place = workingSet.keyIndex.find(bidder, bid.key);
    Outcome known = answered(sale, bid, place);
    if (known != null) {
      return known;
    }
    if (workingSet.shard.holdsBids(bid.house)) {
      return outcome.whole(Reconciliation.AWAITING_BOOKS);
    }
    if (isAnotherCommandsKey(sale, bidder, bid.key, place)) {
      return outcome.whole(KEY_REUSED);
    }
    if (!SizeLimits.isAmount(bid.amount)) {
      return outcome.whole(Code.INVALID.result("amount " + SizeLimits.AMOUNT_RULE));
    }
    if (bid.kind == BidKind.UNRECOGNIZED) {
      return outcome.whole(Code.INVALID.result("a bid has a lot and an amount, exact or max"));
    }
    Lot lot = workingSet.findLot(sale, bid.lot);
    if (lot == null) {
      return outcome.whole(Code.noSuchLot(bid.lot));
    }
    if (InTime.mustWait(workingSet, sale, lot, bid.amount, bid.readAt)) {
      return outcome.waiting(Wait.OPEN_END);
    }
    long end = InTime.begin(workingSet.shard, sale, lot, bid.readAt);
    record(sale, lot, bidder, bid);
    InTime.finish(workingSet, sale, lot, end, bid.readAt);
    return outcome;
  }

  /** What a retry would get, or null if the key is new. It changes nothing. */
  public @Nullable Outcome answered(Sale sale, BidRequest bid) {
    Bidder bidder = workingSet.bidder(sale, bid.bidder);
    return answered(sale, bid, workingSet.keyIndex.find(bidder, bid.key));
  }

  private @Nullable Outcome answered(Sale sale, BidRequest bid, long place) {
    if (place == KeyIndex.UNUSED) {
      return null;
    }
    LoggedEvent logged = workingSet.history.at(sale.record().getHouse(), place);
    if (logged != null && logged.getEvent().getKey().equals(bid.key)) {
      Event first = logged.getEvent();
      return bid.asksFor(logged.getLot(), first.getAmount(), first.getKind())
          ? outcome.of(logged, sale.terms().getCurrency())
          : outcome.whole(ANOTHER_BID);
    }
    byte[] known = workingSet.records.store().get(row(bid));
    if (known == null) {
      return null;
    }
    Result first = Records.parse(known, Result.parser());
    Receipt receipt = first.getReceipt();
    Refusal refusal = first.getRefusal();
    boolean same =
        first.hasReceipt()
            ? bid.asksFor(receipt.getLot(), receipt.getAmount(), receipt.getKind())
            : bid.asksFor(refusal.getLot(), refusal.getAmount(), refusal.getKind());
    return outcome.whole(same ? UnsafeByteOperations.unsafeWrap(known) : ANOTHER_BID);
  }

  /** Whether the sender has used the command's key for a bid, and that bars its other uses. */
  public boolean isBidKey(Sale sale, Command command) {
    var bid = new BidRequest().read(command, 0);
    return workingSet.shard.features().sharesBiddersKeys() && answered(sale, bid) != null;
  }

  /** The index has no watch's key. A sign-in link's is in the same table, and is passed over. */
  private boolean isAnotherCommandsKey(Sale sale, Bidder bidder, String key, long place) {
    FormatFeatures features = workingSet.shard.features();
    boolean mayRegister = place != KeyIndex.UNUSED && features.sharesBiddersKeys();
    boolean mayWatch = bidder.state.getWatchKeys() > 0 && features.sharesWatchKeys();
    if (!mayRegister && !mayWatch) {
      return false;
    }
    var known =
        workingSet.records.find(
            Keys.commandKey(sale.id, false, bidder.id, key), CommandRecord.parser());
    if (known == null) {
      return false;
    }
    Result first = Records.parse(known.getResult().toByteArray(), Result.parser());
    return (mayRegister && (first.hasRegistration() || first.hasCancelled()))
        || (mayWatch && first.hasWatch());
  }

  private Outcome record(Sale sale, Lot lot, Bidder bidder, BidRequest bid) {
    Result capped = registry.spendKey(sale, bidder);
    if (capped != null) {
      return outcome.whole(capped);
    }
    registry.admitOnlineIfOpen(sale, bidder);
    decide(sale, lot, bidder, bid);
    long position = workingSet.history.add(sale, lot, event, answer);
    outcome.of(answer, sale.terms().getCurrency());
    if (!workingSet.keyIndex.add(bidder, bid.key, position)) {
      workingSet.records.store().put(row(bid), outcome.toResult(bid).toByteArray());
    }
    return outcome;
  }

  /** Fills in {@link #event} and {@link #answer}. */
  private void decide(Sale sale, Lot lot, Bidder bidder, BidRequest bid) {
    event.clear().setKey(bid.key).setAmount(bid.amount).setKind(bid.kind);
    answer.clear();
    Refusal.Builder refusal =
        bid.abandon
            ? abandon(bidder)
            : bidding.decide(sale, lot, bidder, event, Consent.of(bid, workingSet.shard));
    if (refusal == null) {
      answer.setBidderNumber(bidder.state.getNumber()).setSerial(serial(bidder));
      return;
    }
    boolean late =
        workingSet.shard.features().datesLateBids()
            && lot.isOver(sale, workingSet.history.timeOf(sale, lot));
    answer
        .setAsk(lot.ask(sale))
        .setReceivedAt(late ? bid.readAt : 0)
        .setRungBelow(refusal.getRungBelow())
        .setRungAbove(refusal.getRungAbove())
        .setDetail(refusal.getDetail());
  }

  private Refusal.Builder abandon(Bidder bidder) {
    var refusal = Code.ABANDONED.refusal("the bidder gave this bid up before it arrived");
    event.setType(Event.Type.BID_REFUSED).setCode(refusal.getCode()).setBidder(bidder.id);
    return refusal;
  }

  private static byte[] row(BidRequest bid) {
    return Keys.bidKey(bid.sale, bid.bidder, bid.key).bytes();
  }

  /** With the epoch, it cannot repeat that of a receipt which a restore or a vouch has lost. */
  private long serial(Bidder bidder) {
    long keys = bidder.state.getKeys();
    return !workingSet.shard.features().followsEpochs() ? keys : workingSet.shard.version(keys);
  }
}
