package gavel.gateway;

/**
 * Learns how long a live balancer leaves between its checks, without taking its outages for that.
 * Times are in milliseconds.
 */
final class CheckInterval {
  /** The most that is learnt from a gap that does not recur. */
  static final long LONGEST_MILLIS = 35_000;

  /** Assumed until the second check, since too short a guess only keeps lots open. */
  private static final long FIRST_GUESS_MILLIS = 1000;

  /** Checks that are closer count as one round, as when a balancer has several machines. */
  private static final long ROUND_MILLIS = 900;

  private static final long JITTER_MILLIS = 1000;

  /** So many like gaps in a row are a rhythm. */
  private static final int LIKE_GAPS = 4;

  /** After so many gaps with no rhythm, the checks are taken to be irregular. */
  private static final int RHYTHM_LASTS_GAPS = 32;

  private static final long YOUTH_MILLIS = 10_000;

  private final long firstAt;
  private long roundAt;
  private long interval = FIRST_GUESS_MILLIS;
  private long gaps;
  private long rhythmLastsUntilGap;

  // The latest run of like gaps, and its first.
  private long likeGaps;
  private long model;

  CheckInterval(long firstAt) {
    this.firstAt = firstAt;
    roundAt = firstAt;
  }

  void checked(long now) {
    long gap = now - roundAt;
    if (gap < ROUND_MILLIS) {
      return;
    }
    if (Math.abs(gap - model) > model / 4) {
      model = gap;
      likeGaps = 0;
    }
    if (++likeGaps >= LIKE_GAPS) {
      interval = gap;
      rhythmLastsUntilGap = gaps + RHYTHM_LASTS_GAPS;
    } else if (gaps >= rhythmLastsUntilGap) {
      followTheLongestOfLate(gap);
    }
    gaps++;
    roundAt = now;
  }

  /** The longest silence that is no outage: two missed checks. */
  long patience() {
    return 2 * interval + JITTER_MILLIS;
  }

  /** With no rhythm to go by, a long gap may be usual, and a false alarm would hold every close. */
  private void followTheLongestOfLate(long gap) {
    boolean isYoung = gaps < LIKE_GAPS || roundAt - firstAt < YOUTH_MILLIS;
    long believed = Math.min(isYoung ? gap : Math.min(gap, patience()), LONGEST_MILLIS);
    interval = Math.max(believed, interval - interval / 8);
  }
}
