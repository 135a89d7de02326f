package gavel.gateway.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import gavel.gateway.auth.Caller;
import gavel.gateway.json.Problem;
import java.util.function.LongSupplier;

/**
 * How fast each bidder may bid through one gateway, over all its lanes, streams and HTTP. Without
 * it a leader could fill the owner's queue, and so decide when lots close. Any thread may call it.
 */
public final class BidRates {
  /** A dealer's program may leave this many seconds' worth of maximums at once. */
  private static final long BURST_SECONDS = 5;

  /** More than one read of a socket holds, so one stream is slowed but never refused. */
  private static final int STREAM_OVERDRAFT = 512;

  /** A flood is always among the most used, and to forget anyone else only renews their burst. */
  private static final int REMEMBERED_BIDDERS = 65_536;

  private static final int BYTES_A_BID = 256;

  private final int perSecond;
  private final LongSupplier nanos;
  private final Cache<Client, TokenBucket> buckets =
      Caffeine.newBuilder().maximumSize(REMEMBERED_BIDDERS).executor(Runnable::run).build();

  public BidRates(int perSecond, LongSupplier nanos) {
    this.nanos = nanos;
    this.perSecond = perSecond;
  }

  /** Pays for a bid over HTTP, or throws a {@link Problem}. */
  public void admit(Caller bidder) {
    spend(bidder, 0, 1);
  }

  /** Likewise for a bidder's other commands, which are logged just as bids are, by their size. */
  public void admit(Caller bidder, int commandBytes) {
    spend(bidder, 0, Math.ceilDiv(commandBytes, BYTES_A_BID));
  }

  /** Likewise for a bid on a stream. Returns the nanoseconds for which not to read that stream. */
  public long admitFromStream(Caller bidder) {
    return spend(bidder, STREAM_OVERDRAFT, 1);
  }

  /** Likewise for bids that have been refused unread. It never throws. */
  public long chargeRefused(Caller bidder, int bids) {
    return spend(bidder, Integer.MAX_VALUE, bids);
  }

  private long spend(Caller bidder, int overdraft, int bids) {
    long now = nanos.getAsLong();
    TokenBucket bucket =
        buckets.get(
            new Client.Person(bidder.house(), bidder.name(), false),
            _ -> new TokenBucket(perSecond, BURST_SECONDS, now));
    synchronized (bucket) {
      if (bucket.isOverdrawnBy(overdraft, now)) {
        throw new Problem(
            429,
            "rate_limited",
            "over the limit of " + perSecond + " bids a second; this attempt was not recorded");
      }
      return bucket.spend(bids, now);
    }
  }
}
