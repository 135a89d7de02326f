package gavel.auction.bidding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.auction.AuctionMachine;
import gavel.auction.Commands;
import gavel.auction.catalogue.Registry;
import gavel.auction.catalogue.SizeLimits;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.CommandRecord;

/** A bidder's keyed bid: the hot path. It costs one write, and at most one look-up. */
public final class OnlineBids {
  public static final ByteString UNDECIDED =
      Code.OUTCOME_UNKNOWN
          .result("the lot's end may yet move; retry with the same key")
          .toByteString();

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Registry registry;

  public OnlineBids(WorkingSet workingSet, Bidding bidding, Registry registry) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.registry = registry;
  }

  public ByteString bid(Sale sale, Command command, long readAt) {
    Bid bid = command.getBid();
    String subject = command.getActor().getSubject();
    byte[] key = Keys.bidKey(sale.id, subject, command.getKey()).bytes();
    Bidder bidder = workingSet.bidder(sale, subject);
    byte[] known =
        bidder.mayHaveUsed(command.getKey()) ? workingSet.records.store().get(key) : null;
    if (known != null) {
      return retried(known, bid);
    }
    if (workingSet.shard.holdsBids()) {
      return AuctionMachine.AWAITING_BOOKS;
    }
    if (isRegistrationKey(sale, bidder, command.getKey())) {
      return Commands.KEY_REUSED;
    }
    if (!SizeLimits.isAmount(bid.getAmount())) {
      return Code.INVALID.result("amount " + SizeLimits.AMOUNT_RULE).toByteString();
    }
    if (bid.getKind() == BidKind.UNRECOGNIZED || !bid.getUnknownFields().isEmpty()) {
      return Code.INVALID.result("a bid has a lot and an amount, exact or max").toByteString();
    }
    Lot lot = workingSet.findLot(sale, bid.getLot());
    if (lot == null) {
      return Code.noSuchLot(bid.getLot()).toByteString();
    }
    if (!lot.isEnding(sale, workingSet.shard)) {
      return record(sale, lot, bidder, command, key, readAt);
    }
    long end = lot.state.getEndsAt();
    return readAt < end
        ? workingSet.shard.asOf(end - 1, () -> record(sale, lot, bidder, command, key, readAt))
        : UNDECIDED;
  }

  /** What a retry would get, without placing the bid if its key is new. */
  public static Result storedAnswer(Records records, Sale sale, Query query) {
    Keys key = Keys.bidKey(sale.id, query.getActor().getSubject(), query.getKey());
    byte[] known = records.store().get(key.bytes());
    return known == null
        ? Code.INVALID.result("no bid was made under this key")
        : Records.parse(retried(known, query.getBid()).toByteArray(), Result.parser());
  }

  private static ByteString retried(byte[] known, Bid bid) {
    return bidOf(Records.parse(known, Result.parser()))
            .equals(bid.toBuilder().clearAbandon().build())
        ? UnsafeByteOperations.unsafeWrap(known)
        : Code.KEY_REUSED.result("the key was used for another amount, kind or lot").toByteString();
  }

  /** Whether the sender has used the command's key for a bid, and that bars its other uses. */
  public boolean isBidKey(Sale sale, Command command) {
    Keys key = Keys.bidKey(sale.id, command.getActor().getSubject(), command.getKey());
    return workingSet.shard.rules().sharesBiddersKeys()
        && workingSet.records.store().get(key.bytes()) != null;
  }

  /** A sign-in link's key is in the same table, but not among the bidder's hashes. */
  private boolean isRegistrationKey(Sale sale, Bidder bidder, String key) {
    if (!workingSet.shard.rules().sharesBiddersKeys() || !bidder.mayHaveUsed(key)) {
      return false;
    }
    var known =
        workingSet.records.find(
            Keys.commandKey(sale.id, false, bidder.id, key), CommandRecord.parser());
    return known != null
        && Records.parse(known.getResult().toByteArray(), Result.parser()).hasRegistration();
  }

  private ByteString record(
      Sale sale, Lot lot, Bidder bidder, Command command, byte[] key, long readAt) {
    Result capped = registry.spendKey(sale, bidder);
    if (capped != null) {
      return capped.toByteString();
    }
    registry.admitIfOpen(sale, bidder);
    byte[] answer = decide(sale, lot, bidder, command, readAt).toByteArray();
    workingSet.putAnswer(bidder, command.getKey(), key, answer);
    return UnsafeByteOperations.unsafeWrap(answer);
  }

  private Result decide(Sale sale, Lot lot, Bidder bidder, Command command, long readAt) {
    String key = command.getKey();
    Bid bid = command.getBid();
    var event = Event.newBuilder().setKey(key).setAmount(bid.getAmount()).setKind(bid.getKind());
    var consent = Consent.of(command, readAt, workingSet.shard);
    Refusal.Builder refusal =
        bid.getAbandon()
            ? abandon(sale, lot, bidder, event)
            : bidding.place(sale, lot, bidder, event, consent);
    if (refusal != null) {
      if (workingSet.shard.rules().datesLateBids() && lot.isOver(sale, event.getAt())) {
        refusal.setReceivedAt(readAt);
      }
      return Code.result(
          refusal
              .setSale(sale.id)
              .setLot(lot.id())
              .setKey(key)
              .setAmount(bid.getAmount())
              .setKind(bid.getKind())
              .setAt(event.getAt())
              .setVersion(event.getVersion())
              .setAsk(lot.ask(sale))
              .setEndsAt(event.getEndsAt()));
    }
    return Result.newBuilder()
        .setReceipt(
            Receipt.newBuilder()
                .setReceipt(sale.id + "-" + bidder.state.getNumber() + "-" + serial(bidder))
                .setSale(sale.id)
                .setLot(lot.id())
                .setKey(key)
                .setAmount(bid.getAmount())
                .setKind(bid.getKind())
                .setLeading(event.getLeading())
                .setPrice(event.getPrice())
                .setVersion(event.getVersion())
                .setEndsAt(event.getEndsAt())
                .setAt(event.getAt()))
        .build();
  }

  private Refusal.Builder abandon(Sale sale, Lot lot, Bidder bidder, Event.Builder event) {
    var refusal = Code.ABANDONED.refusal("the bidder gave this bid up before it arrived");
    event.setType(Event.Type.BID_REFUSED).setCode(refusal.getCode()).setBidder(bidder.id);
    workingSet.history.add(sale, lot, event);
    return refusal;
  }

  /** A stored answer repeats its bid, so the key needs no other record. */
  private static Bid bidOf(Result answer) {
    var bid = Bid.newBuilder();
    if (answer.hasReceipt()) {
      Receipt receipt = answer.getReceipt();
      bid.setLot(receipt.getLot()).setAmount(receipt.getAmount()).setKind(receipt.getKind());
    } else {
      Refusal refusal = answer.getRefusal();
      bid.setLot(refusal.getLot()).setAmount(refusal.getAmount()).setKind(refusal.getKind());
    }
    return bid.build();
  }

  /** With the epoch, it cannot repeat that of a receipt which a restore or a vouch has lost. */
  private long serial(Bidder bidder) {
    long keys = bidder.state.getKeys();
    return !workingSet.shard.rules().followsEpochs() ? keys : workingSet.shard.version(keys);
  }
}
