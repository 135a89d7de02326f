package gavel.auction.bidders;

import gavel.auction.state.BidRequest;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Command;

/**
 * Places a bid among the changes to its sale, and so says what its bidder agreed to. A change has a
 * time and begins an edition, which is 0 if the change came before format 4.
 *
 * @param readAt when a gateway read the bid
 * @param madeAt when it was made, by its sender's word. It is never after {@code readAt}.
 * @param edition the sale's, as the bidder saw it and less its epoch, or {@link #UNNAMED}
 * @param earlierEpoch the edition's, if the shard has left that with no loss, or else {@link #NONE}
 * @param maxTotal the most that its amount may come to, or 0
 */
public record Consent(long readAt, long madeAt, long edition, long earlierEpoch, long maxTotal) {
  private static final long UNNAMED = Long.MIN_VALUE;
  private static final long NONE = -1;

  /** Of a bid in the room. */
  public static final Consent PRESENT =
      new Consent(Long.MAX_VALUE, Long.MAX_VALUE, UNNAMED, NONE, 0);

  public static Consent of(BidRequest bid, Shard shard) {
    long readAt = bid.readAt;
    long byAge = bid.madeAgo > 0 ? Math.max(1, readAt - bid.madeAgo) : readAt;
    long madeAt = bid.madeAt > 0 ? Math.min(bid.madeAt, byAge) : byAge;
    boolean named = bid.edition != BidRequest.NO_EDITION && shard.features().bindsBids();
    long edition = named ? bid.edition - shard.version(0) : UNNAMED;
    if (named && edition < 0 && shard.hasLostNothingSince(Epoch.of(bid.edition))) {
      long epoch = Epoch.of(bid.edition);
      return new Consent(readAt, madeAt, bid.edition - Epoch.start(epoch), epoch, bid.maxTotal);
    }
    return new Consent(readAt, madeAt, edition, NONE, bid.maxTotal);
  }

  /** Of a bid that staff enter for a client. */
  public static Consent ofClient(Command command, long readAt, Shard shard) {
    if (!command.hasClientSaw()) {
      return PRESENT;
    }
    Command.Seen seen = command.getClientSaw();
    var bid = new BidRequest();
    bid.readAt = readAt;
    bid.maxTotal = seen.getMaxTotal();
    bid.madeAt = seen.getMadeAt();
    bid.madeAgo = seen.getMadeAgo();
    bid.edition = seen.hasEdition() ? seen.getEdition() : BidRequest.NO_EDITION;
    return of(bid, shard);
  }

  /** Whether it names an edition that the sale has not reached, or one that may have been lost. */
  public boolean isOfUnknownEdition(Sale sale) {
    if (earlierEpoch != NONE && earlierEpoch < sale.record().getCreatedEpoch()) {
      // It is of a lost sale that had this id.
      return true;
    }
    return edition != UNNAMED && (edition < 0 || edition > sale.state.getEdition());
  }

  /**
   * Whether the bidder had not seen a change. This is the sender's word, so it may only refuse the
   * bid, or anyone could claim the cheapest charges of all.
   */
  public boolean missed(long changedAt, long changedIn) {
    return (edition != UNNAMED && changedIn != 0) ? edition < changedIn : madeAt < changedAt;
  }

  /** Whether a gateway had read the bid before a change. */
  public boolean wasReadBefore(long changedAt, long changedIn) {
    return readAt < changedAt && (edition == UNNAMED || missed(changedAt, changedIn));
  }
}
