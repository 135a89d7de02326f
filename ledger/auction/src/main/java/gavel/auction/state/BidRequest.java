package gavel.auction.state;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;

/** A bidder's bid, however it was logged. One instance is filled again for each bid. */
public final class BidRequest {
  public static final long NO_EDITION = Long.MIN_VALUE;

  public String house = "";
  public String bidder = "";
  public String sale = "";
  public String key = "";
  public String lot = "";
  public long amount;

  /** {@code UNRECOGNIZED} also if the bid has a field that this release does not know. */
  public BidKind kind = BidKind.EXACT;

  public boolean abandon;

  // These four are as in Command.
  public long maxTotal;
  public long madeAt;
  public long madeAgo;
  public long edition = NO_EDITION;

  /** When a gateway read it, in the shard's time. */
  public long readAt;

  public BidRequest read(Command command, long readAt) {
    read(command.getActor(), command.getSale(), command.getKey(), command.getBid());
    maxTotal = command.getMaxTotal();
    madeAt = command.getMadeAt();
    madeAgo = command.getMadeAgo();
    edition = command.hasEdition() ? command.getEdition() : NO_EDITION;
    this.readAt = readAt;
    return this;
  }

  /** Fills in only what a key stands for, which is enough to look its answer up. */
  public BidRequest read(Actor actor, String sale, String key, Bid bid) {
    house = actor.getHouse();
    bidder = actor.getSubject();
    this.sale = sale;
    this.key = key;
    lot = bid.getLot();
    amount = bid.getAmount();
    kind = bid.getUnknownFields().isEmpty() ? bid.getKind() : BidKind.UNRECOGNIZED;
    abandon = bid.getAbandon();
    return this;
  }

  /** Whether this repeats the bid that first had its key. */
  public boolean asksFor(String lot, long amount, BidKind kind) {
    return this.lot.equals(lot) && this.amount == amount && this.kind == kind;
  }
}
