package gavel.ledger.proposing;

import gavel.ports.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Has all of a busy node's owners log their bids together, a short period apart. An entry costs
 * each replica a sync and several packets, however few bids it holds, and that is most of what a
 * storm costs. A node that is not busy logs each bid at once. See journal/group-commit.md.
 */
public final class GroupCommit {
  static final long PERIOD_NANOS = 2_000_000;

  /** The longest that a group's sync waits for the peers' groups. */
  static final long HOLD_NANOS = PERIOD_NANOS / 4;

  /** Groups that are in step come this much sooner, which gives bids back that wait. */
  private static final long LEAD_NANOS = PERIOD_NANOS / 10;

  private final Loop loop;
  private final BooleanSupplier busy;

  /** What wakes each owner that awaits the next group. */
  private final Set<Runnable> waiting = new LinkedHashSet<>();

  /** When each peer's entries last came. */
  private final Map<String, Long> proposedAt = new HashMap<>();

  private long lastProposedAt;
  private long openedAt;
  private boolean releaseSet;
  private boolean open;

  public GroupCommit(Loop loop, BooleanSupplier busy) {
    this.loop = loop;
    this.busy = busy;
    openedAt = loop.nanos() - PERIOD_NANOS;
    lastProposedAt = openedAt - PERIOD_NANOS;
  }

  /** Whether an owner may log bids in this turn. If not, it is woken when it may. */
  boolean admits(Runnable wake) {
    if (!open && waiting.isEmpty()) {
      long early = openedAt + PERIOD_NANOS - (isInStep() ? LEAD_NANOS : 0) - loop.nanos();
      if (early > 0 && busy.getAsBoolean()) {
        long last = openedAt;
        loop.schedule(early, () -> openAfter(last));
      } else {
        open();
      }
    }
    if (!open) {
      waiting.add(wake);
    }
    return open;
  }

  boolean willWake(Runnable wake) {
    return waiting.contains(wake);
  }

  /** Call once every owner that is awake has proposed. */
  public void turnEnded() {
    open = false;
  }

  /** A group that is half due goes with a peer's, so busy nodes fall into step. */
  public void peerProposed(String peer) {
    long now = loop.nanos();
    proposedAt.put(peer, now);
    lastProposedAt = now;
    if (!waiting.isEmpty() && now - openedAt >= PERIOD_NANOS / 2) {
      open();
    }
  }

  /** Whether the sync should wait for a peer's group. If so, {@code release} runs in the end. */
  public boolean holdsSync(Runnable release) {
    long now = loop.nanos();
    long left = openedAt + HOLD_NANOS - now;
    if (left <= 0 || !busy.getAsBoolean() || !isAPeerDue(now)) {
      return false;
    }
    if (!releaseSet) {
      releaseSet = true;
      loop.schedule(left, release);
    }
    return true;
  }

  private boolean isInStep() {
    return lastProposedAt - openedAt > -PERIOD_NANOS / 2;
  }

  private boolean isAPeerDue(long now) {
    for (long at : proposedAt.values()) {
      if (now - at > PERIOD_NANOS / 2 && now - at < PERIOD_NANOS * 3 / 2) {
        return true;
      }
    }
    return false;
  }

  private void openAfter(long last) {
    if (openedAt == last) {
      open();
    }
  }

  private void open() {
    open = true;
    releaseSet = false;
    openedAt = loop.nanos();
    waiting.forEach(Runnable::run);
    waiting.clear();
  }
}
