package gavel.ledger.clocks;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A shard's time on one replica. It runs on the monotonic clock, and once in use it never goes
 * back. It steps forward only when a quorum of wall clocks says that it is behind, and runs slow
 * only while a quorum says that it is ahead, so a minority of wrong clocks cannot move it.
 *
 * <p>The quorum itself is checked against the {@link WallClocks#majority} of all clocks, gateways'
 * included. That can stop this clock, but never advance it. While the two disagree nobody knows the
 * time: it is {@linkplain #isDisputed disputed}.
 */
public final class ShardClock {
  private static final long TOLERANCE_MILLIS = 5;

  /**
   * A clock that is ahead loses one millisecond in this many. That must outrun the monotonic clock,
   * which Linux runs up to 10% fast while it corrects the wall clock.
   */
  private static final long SLEW_DIVISOR = 8;

  private static final long WRONG_MILLIS = WallClocks.WRONG_MILLIS;

  /** A node that starts hears its fellows before the running gateways have dialled it again. */
  private static final long PROVISIONAL_MILLIS = 2 * Deadlines.RELINK;

  private final Loop loop;
  private final ClockSteps steps = new ClockSteps();
  private boolean set;
  private long offset;

  /** Until then the majority can still undo the first setting, unless an owner has used it. */
  private long provisionalUntil;

  /** The readings that this clock was set from, for as long as they do not settle the time. */
  private long[] doubtful = {};

  private long latest;
  private long adjustedAt;

  /** By how much this clock or its quorum is ahead of the majority, or 0 if they agree. */
  private long disputedLead;

  /**
   * Whether it stands still until the wall clocks reach it, which running slow would take hours to
   * do.
   */
  private boolean standing;

  public ShardClock(Loop loop) {
    this.loop = loop;
  }

  /** Whether a quorum of wall clocks has been heard since this node started. */
  public boolean isSet() {
    return set;
  }

  /** Unix milliseconds. */
  public long now() {
    latest = Math.max(latest, loop.millis() + offset);
    return latest;
  }

  /** The most by which a lane's date comes out late, if it is converted by the present offset. */
  public long lateness(long date) {
    return steps.lateness(date);
  }

  /** Whether the time is in doubt. No end may then become final, and the wait is given back. */
  public boolean isDisputed() {
    return standing || disputedLead != 0;
  }

  /** Why the time is disputed, or "". */
  public String trouble() {
    long seconds = Math.round(Math.abs(disputedLead) / 1000.0);
    if (standing) {
      return "its time is %d s ahead, and stands still until the clocks reach it"
          .formatted(seconds);
    }
    return disputedLead == 0
        ? ""
        : "by its replicas it is %d s %s than by most ledgers' and gateways' clocks"
            .formatted(seconds, disputedLead > 0 ? "later" : "earlier");
  }

  /**
   * Compares this clock with the voters' wall clocks, given as sorted {@link WallClocks} offsets,
   * and with the majority's.
   */
  public void adjust(long[] offsets, int voters, OptionalLong majority) {
    long now = loop.millis();
    long elapsed = Math.min(now - adjustedAt, 1000);
    adjustedAt = now;
    steps.forgetOld(now);
    int quorum = voters / 2 + 1;
    if (offsets.length < quorum) {
      return;
    }
    long atLeast = offsets[offsets.length - quorum];
    long atMost = offsets[quorum - 1];
    if (!set || doubtful.length > 0) {
      doubtful = atMost - atLeast >= WRONG_MILLIS ? Arrays.copyOf(offsets, quorum) : new long[0];
    }
    // A step cannot be taken back, so none is made against the majority.
    boolean vetoed = lead(atLeast, majority) >= WRONG_MILLIS;
    if (!set) {
      offset = vetoed ? majority.orElseThrow() : atLeast;
      set = true;
      provisionalUntil = now + PROVISIONAL_MILLIS;
    } else if (vetoed && now < provisionalUntil) {
      offset = majority.orElseThrow();
      latest = 0;
    } else if (offset < atLeast - TOLERANCE_MILLIS && !vetoed) {
      steps.add(atLeast - offset, now);
      offset = atLeast;
    }
    boolean ahead = offset > atMost + TOLERANCE_MILLIS;
    standing =
        ahead && (standing || Math.min(offset - atMost, lead(offset, majority)) >= WRONG_MILLIS);
    if (ahead) {
      offset -= Math.min(offset - atMost, standing ? elapsed : elapsed / SLEW_DIVISOR);
    }
    long lead = lead(vetoed ? atLeast : offset, majority);
    disputedLead = standing || Math.abs(lead) >= WRONG_MILLIS ? lead : 0;
  }

  private static long lead(long offset, OptionalLong majority) {
    return offset - majority.orElse(offset);
  }

  /**
   * Carries on from an earlier owner's last stamp, if that is ahead of this clock. If the wall
   * clocks disagree and this one was set by the slowest, the stamp can show that to be wrong.
   */
  public void continueFrom(long stamp) {
    provisionalUntil = Long.MIN_VALUE;
    long stamped = stamp - loop.millis();
    long plausible =
        Arrays.stream(doubtful).filter(each -> each > stamped - WRONG_MILLIS).min().orElse(stamped);
    offset = Math.max(offset, Math.max(stamped, plausible));
  }
}
