package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dates a lane's bids, and knows of those that have reached it but not yet its router: the ones
 * that it has put aside, and any that may lie in input that it has yet to read or decode.
 */
public final class Intake {
  /**
   * A request that was put off gets this long, however late it is. Decoding it was most of its
   * cost, so a lane that refused all late requests would stay late, and decide none.
   */
  private static final long LEAST_TIMEOUT_MILLIS = Deadlines.ANSWER - Deadlines.CALL;

  /**
   * A bid that has been read, and must wait before it can be routed. It delays its shard's closes,
   * but for no longer than a routed bid can, and it moves no end. So its sender need not be known
   * yet. Use it for no wait whose end the sender can choose.
   */
  public final class Hold {
    private final Reading reading = reading();
    private final String sale;

    private Hold(String sale) {
      this.sale = sale;
    }

    /** Runs a step, and dates any bid that it routes from when this hold began. */
    public void resume(Runnable step) {
      resumed = !holds.contains(this) || isOver() ? null : reading;
      try {
        step.run();
      } finally {
        resumed = null;
        release();
      }
    }

    public void release() {
      holds.remove(this);
    }

    /** Whether the bid has waited too long to be waited for. */
    public boolean isOver() {
      return loop.millis() - reading.at() >= Deadlines.CALL;
    }
  }

  /**
   * Input that the lane has put off, undecoded or even unread, and that may hold bids. No end after
   * its date becomes final until it is released, however long that takes. So use it only for a wait
   * that the lane itself is sure to end.
   */
  public final class Deferral {
    private final Reading reading;

    /**
     * Its requests' deadlines run from this time, at which its socket may still have been unread.
     */
    private final long began;

    private boolean released;

    private Deferral(Reading reading, long began) {
      this.began = began;
      this.reading = reading;
    }

    /** Runs a step that handles some of the input. Its requests are dated as the input is. */
    public void run(Runnable step) {
      resumed = reading;
      deferred = this;
      try {
        since(Math.max(began, loop.millis() + LEAST_TIMEOUT_MILLIS - Deadlines.CALL), step);
      } finally {
        resumed = null;
        deferred = null;
      }
    }

    public void release() {
      released = true;
      while (!deferrals.isEmpty() && deferrals.element().released) {
        deferrals.remove();
      }
    }
  }

  private final Loop loop;
  private final Queue<Deferral> deferrals =
      new PriorityQueue<>(Comparator.comparingLong(deferral -> deferral.reading.from()));
  private final SequencedSet<Hold> holds = new LinkedHashSet<>();
  private final Unread unreadInput;
  private final Unread unaccepted;
  private @Nullable Reading resumed;
  private @Nullable Deferral deferred;
  private long cameAt = Long.MAX_VALUE;
  private long acceptedAt = Long.MAX_VALUE;

  public Intake(Loop loop) {
    this.loop = loop;
    unreadInput = new Unread(loop);
    unaccepted = new Unread(loop);
  }

  /** Call on reading a bid that cannot be routed at once. */
  public Hold hold(String sale) {
    Hold hold = new Hold(sale);
    holds.add(hold);
    return hold;
  }

  /**
   * Call on putting off input that has just been read, or on ceasing to read a socket.
   *
   * @param unread under which the socket went unread until now, if it did
   */
  public Deferral defer(@Nullable Deferral unread) {
    Reading now = present();
    long from = unread == null ? now.from() : Math.min(now.from(), unread.reading.from());
    var deferral =
        new Deferral(new Reading(from, now.at()), unread == null ? now.at() : unread.began);
    deferrals.add(deferral);
    return deferral;
  }

  /** When the request in hand was read. */
  long cameAt() {
    return Math.min(cameAt, loop.millis());
  }

  void since(long requestCameAt, Runnable step) {
    long outer = cameAt;
    cameAt = requestCameAt;
    try {
      step.run();
    } finally {
      cameAt = outer;
    }
  }

  /** How long the lane put off the request in hand. */
  long queuedFor() {
    return deferred == null ? 0 : loop.millis() - deferred.began;
  }

  /** Sets what runs a task, on this loop, once the lane has read whatever is now in its sockets. */
  public void readsWith(Consumer<Runnable> whenRead) {
    unreadInput.readsWith(whenRead);
  }

  /** Likewise for the connections that have yet to be accepted, if those can hold bids. */
  public void acceptsWith(Consumer<Runnable> whenAcceptedAndRead) {
    unaccepted.readsWith(whenAcceptedAndRead);
  }

  /**
   * Says when the connection in hand was accepted, since no later wait at the door can have delayed
   * its bids. Returns the value to put back afterwards.
   */
  public long swapAcceptedAt(long millis) {
    long outer = acceptedAt;
    acceptedAt = millis;
    return outer;
  }

  /** The date of a bid that is being handled now. */
  Reading reading() {
    return resumed != null ? resumed : present();
  }

  private Reading present() {
    long now = loop.millis();
    long from = Math.min(now, unreadInput.stalledFrom());
    long queuedFrom = unaccepted.stalledFrom();
    return new Reading(acceptedAt < queuedFrom ? from : Math.min(from, queuedFrom), now);
  }

  void report(Unrouted unrouted) {
    holds.forEach(hold -> unrouted.add(hold.sale, hold.reading.from()));
    unrouted.addUnread(oldest());
  }

  /** When the oldest input that has yet to be decoded may have come, or {@code Long.MAX_VALUE}. */
  public long oldest() {
    long oldest = Math.min(unreadInput.oldest(), unaccepted.oldest());
    return deferrals.isEmpty() ? oldest : Math.min(oldest, deferrals.element().reading.from());
  }

  /** Call every few tens of milliseconds. A longer silence is taken for a stall. */
  public void tick() {
    unreadInput.tick();
    unaccepted.tick();
    holds.removeIf(Hold::isOver);
  }

  /** How long the machine stood still just now, unseen by the loop's clock. Usually 0. */
  long suspendedFor() {
    return unreadInput.suspendedFor();
  }

  /** Whether no input has lately waited long to be read. */
  boolean isPrompt() {
    return unreadInput.isPrompt();
  }

  /** Whether the lane has just stalled, so that its sockets may hold much that it has not read. */
  boolean isCatchingUp() {
    return Math.min(unreadInput.stalledFrom(), unaccepted.stalledFrom()) != Long.MAX_VALUE;
  }
}
