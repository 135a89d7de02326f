package gavel.gateway.admission;

import gavel.gateway.json.Problem;
import java.util.LinkedHashMap;

/** The allowances of one lane's HTTP clients. Used only on that lane. */
public final class RequestRates {
  /** A flood is always among the latest, and to forget anyone else only gives them a new burst. */
  public static final int REMEMBERED_CLIENTS = 8_192;

  /** Staff's scripts work through whole lists of lots and bidders. */
  private static final int STAFF_FACTOR = 5;

  /** An answer counts as one more request for each of these. */
  private static final int ANSWER_BYTES = 16 << 10;

  private final int perSecond;
  private final LinkedHashMap<Client, TokenBucket> latestLast =
      new LinkedHashMap<>(16, 0.75f, true);

  public RequestRates(int perSecond) {
    this.perSecond = perSecond;
  }

  public TokenBucket of(Client client, long now) {
    TokenBucket bucket = latestLast.computeIfAbsent(client, it -> new TokenBucket(rate(it), now));
    if (latestLast.size() > REMEMBERED_CLIENTS) {
      latestLast.pollFirstEntry();
    }
    return bucket;
  }

  /** Pays for a request if it can be. A refused one is free, so a flood still gets its rate. */
  public static boolean admit(TokenBucket bucket, long now) {
    if (bucket.isOverdrawnBy(0, now)) {
      return false;
    }
    bucket.spend(1, now);
    return true;
  }

  public static void chargeAnswer(TokenBucket bucket, int bytes, long now) {
    bucket.spend(bytes / ANSWER_BYTES, now);
  }

  public Problem refusal() {
    return new Problem(
        429,
        "rate_limited",
        "over the limit of "
            + perSecond
            + " requests a second for a bidder or an address, or "
            + STAFF_FACTOR * perSecond
            + " for staff; this attempt was not recorded");
  }

  private int rate(Client client) {
    return client instanceof Client.Person person && person.staff()
        ? STAFF_FACTOR * perSecond
        : perSecond;
  }
}
