package gavel.gateway.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.SelfMade;
import gavel.gateway.json.Problem;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How fast each bidder may bid through one gateway, over all its lanes, streams and HTTP. Without
 * it a leader could fill the owner's queue, and so decide when lots close. Any thread may call it.
 *
 * <p>One person can make any number of {@link SelfMade} accounts. So each has only a human's pace
 * of its own, and what it sends beyond that also counts against one allowance for its house.
 */
public final class BidRates {
  /** A dealer's program may leave this many seconds' worth of maximums at once. */
  private static final long BURST_SECONDS = 5;

  /** More than one read of a socket holds, so one stream is slowed but never refused. */
  private static final int STREAM_OVERDRAFT = 512;

  private static final int ANY_OVERDRAFT = Integer.MAX_VALUE;

  /** A flood is always among the most used, and to forget anyone else only renews their burst. */
  private static final int REMEMBERED_BIDDERS = 65_536;

  private static final int BYTES_A_BID = 256;

  /** A self-made account's own pace. */
  private static final int OWN_PER_SECOND = 1;

  private static final int OWN_BURST_SECONDS = 30;

  /** So many of a house's self-made accounts may use a whole allowance at once. */
  private static final int FAST_ACCOUNTS = 10;

  /** {@code ownPace} is only for a self-made account. */
  private record Allowance(TokenBucket whole, @Nullable TokenBucket ownPace) {}

  private final int perSecond;
  private final SelfMade selfMade;
  private final LongSupplier nanos;
  private final Cache<Client, Allowance> allowances =
      Caffeine.newBuilder().maximumSize(REMEMBERED_BIDDERS).executor(Runnable::run).build();
  private final Map<String, TokenBucket> beyondOwnPace = new ConcurrentHashMap<>();

  public BidRates(int perSecond, SelfMade selfMade, LongSupplier nanos) {
    this.nanos = nanos;
    this.selfMade = selfMade;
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
    return spend(bidder, ANY_OVERDRAFT, bids);
  }

  private long spend(Caller bidder, int overdraft, int bids) {
    long now = nanos.getAsLong();
    Allowance allowance =
        allowances.get(
            new Client.Person(bidder.house(), bidder.name(), false),
            _ ->
                new Allowance(
                    new TokenBucket(perSecond, BURST_SECONDS, now),
                    selfMade.includes(bidder)
                        ? new TokenBucket(OWN_PER_SECOND, OWN_BURST_SECONDS, now)
                        : null));
    synchronized (allowance) {
      if (allowance.whole().isOverdrawnBy(overdraft, now)) {
        throw refusal("the limit of " + perSecond + " bids a second");
      }
      TokenBucket ownPace = allowance.ownPace();
      if (ownPace != null && overdraft != ANY_OVERDRAFT) {
        keepPace(ownPace, bidder.house(), bids, now);
      }
      return allowance.whole().spend(bids, now);
    }
  }

  private void keepPace(TokenBucket ownPace, String house, int bids, long now) {
    if (!ownPace.isOverdrawnBy(0, now)) {
      ownPace.spend(bids, now);
      return;
    }
    TokenBucket shared =
        beyondOwnPace.computeIfAbsent(
            house,
            _ ->
                new TokenBucket(
                    Math.clamp((long) FAST_ACCOUNTS * perSecond, 1, Integer.MAX_VALUE),
                    BURST_SECONDS,
                    now));
    synchronized (shared) {
      if (shared.isOverdrawnBy(0, now)) {
        throw refusal("the rate that this house's fastest bidders share");
      }
      shared.spend(bids, now);
    }
  }

  private static Problem refusal(String limit) {
    return new Problem(429, "rate_limited", "over " + limit + "; this attempt was not recorded");
  }
}
