package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Dates a lane's bids, and knows of those that have reached it but not yet its router: the ones
 * that it has put aside, and any that may lie in input that it has yet to read or decode.
 */
public final class Intake {
  /** What is known of when a client's input came. Times are the loop's. */
  public interface Connection {
    /** The earliest that the client can have connected. */
    long openedAt();

    /** No later wait at the door can have delayed its bids. */
    long acceptedAt();

    /** For at least how long nothing more has come. It is asked only while the lane lags. */
    long quietFor();

    /** Whether the input in hand may have come before that, since it was read with more. */
    default boolean isFollowed() {
      return false;
    }

    /** How long the request in hand waited for a handshake, which counts against its deadline. */
    default long waitedAtDoor() {
      return 0;
    }

    /** How long the handshake waited, if it was so lately that any request may be late for it. */
    default long delayedByDoor() {
      return 0;
    }

    default Share share() {
      return Share.UNKNOWN;
    }

    /** If it names a house, no other's closes wait for it, so it must refuse to act in them. */
    default String onlyHouse() {
      return "";
    }

    /** If its input has waited in the lane's {@link #queuesWith queues}, since when. */
    default long queuedFrom() {
      return Long.MAX_VALUE;
    }
  }

  /**
   * A bid that has been read, and must wait before it can be routed. It delays its shard's closes,
   * but for no longer than a routed bid can. It moves no end until {@link #keepSaleOpen}, so its
   * sender need not be known yet. Use it for no wait whose end a bidder can choose.
   */
  public final class Hold {
    private final Reading reading = reading();
    private final String sale;
    private boolean keepsSaleOpen;
    private boolean inDoubt;
    private boolean turnedAway;
    private boolean released;
    private long delaysClosesFor = Deadlines.CALL;

    private Hold(String sale) {
      this.sale = sale;
    }

    /** Runs a step, and dates any bid that it routes from when this hold began. */
    public void resume(Runnable step) {
      try {
        resumeAndKeep(step);
      } finally {
        release();
      }
    }

    /** The same, when more of what was read has yet to be routed. */
    public void resumeAndKeep(Runnable step) {
      resumed = released || isOver() ? null : reading;
      if (!released && movesEnds()) {
        moveEnds();
      }
      try {
        step.run();
      } finally {
        resumed = null;
      }
    }

    /**
     * Has the sale's ends move if the bid waits on once the hold is over, or is turned away. Call
     * it only if whoever can choose that may pause the sale anyway.
     */
    public void keepSaleOpen() {
      keepsSaleOpen = true;
      if (turnedAway) {
        turnAway();
      } else if (!released) {
        holds.add(this);
      }
    }

    /**
     * Call on asking whether the hold may {@link #keepSaleOpen}. If it is over before the answer
     * comes, it does so until released. A question that was asked late earns no such benefit.
     */
    public void keepSaleOpenIfInDoubt() {
      inDoubt |= loop.millis() - reading.at() < Deadlines.CALL / 2;
    }

    /** Delays closes until so long after the bid was read, for the sake of its retry. */
    public void prolong(long millis) {
      delaysClosesFor = millis;
    }

    /** Call in place of {@link #release} if the bid's sender is told to try again. */
    public void turnAway() {
      turnedAway = true;
      if (keepsSaleOpen) {
        moveEnds();
        release();
      }
    }

    public void release() {
      released = true;
      holds.remove(this);
    }

    /** Whether the bid has yet to be routed or answered. */
    public boolean isWaiting() {
      return !released && !turnedAway;
    }

    /** Whether it delays the sale's closes or moves its ends. */
    public boolean isInForce() {
      return !released && (loop.millis() - reading.at() < delaysClosesFor || movesEnds());
    }

    private boolean movesEnds() {
      return (keepsSaleOpen || inDoubt) && isOver();
    }

    private void moveEnds() {
      keptOpen.add(sale, loop.millis());
    }

    /** Whether the bid has waited too long to be waited for. */
    public boolean isOver() {
      return loop.millis() - reading.at() >= Deadlines.CALL;
    }
  }

  /**
   * Input that the lane has put off, undecoded or even unread, and that may hold bids. No end after
   * its date becomes final until it is released, however long that takes, unless it is in another
   * house than its connection's. So use it only for a wait that the lane itself is sure to end.
   */
  public final class Deferral {
    private final Reading reading;

    /**
     * Its requests' deadlines run from this time, at which its socket may still have been unread.
     */
    private final long began;

    private final @Nullable Connection source = connection;
    private final String house = source == null ? "" : source.onlyHouse();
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
        since(Long.MAX_VALUE, step);
      } finally {
        resumed = null;
        deferred = null;
      }
    }

    public void release() {
      released = true;
      backlogs.trim(house);
    }

    boolean isReleased() {
      return released;
    }

    long from() {
      return reading.from();
    }
  }

  /** The sales whose ends must move for a {@link Hold}. */
  final TurnedAway keptOpen = new TurnedAway();

  final DoorWaits door;

  private final Loop loop;
  private final Backlogs backlogs = new Backlogs();
  private final SequencedSet<Hold> holds = new LinkedHashSet<>();
  private final Unread unreadInput;
  private final Unread unaccepted;
  private Consumer<ObjLongConsumer<Share>> queues = _ -> {};
  private @Nullable Reading resumed;
  private @Nullable Deferral deferred;
  private long cameAt = Long.MAX_VALUE;
  private @Nullable Connection connection;

  public Intake(Loop loop) {
    this.loop = loop;
    door = new DoorWaits(loop);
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
        new Deferral(
            new Reading(from, now.by(), now.at()), unread == null ? now.at() : unread.began);
    backlogs.add(deferral.house, deferral);
    return deferral;
  }

  /** That of the request in hand. */
  Share share() {
    Connection source = source();
    return source == null ? Share.UNKNOWN : source.share();
  }

  private @Nullable Connection source() {
    return deferred == null ? connection : deferred.source;
  }

  /** Call often while new connections queue for handshakes, with the longest of their waits. */
  public void waitedAtDoor(long millis) {
    door.longestIs(millis);
  }

  public boolean isDoorJammed() {
    return door.isJammed();
  }

  /** When the deadline of the request in hand began to run. */
  long cameAt() {
    long now = loop.millis();
    return cameAt != Long.MAX_VALUE
        ? Math.min(cameAt, now)
        : now - Math.min(queuedFor(), Deadlines.CALL - Deadlines.LEAST_CALL);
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
    Connection source = source();
    long atDoor = source == null ? 0 : source.waitedAtDoor();
    return atDoor + (deferred == null ? 0 : loop.millis() - deferred.began);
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
   * For a lane whose markers pass a socket once it is in a queue, so that one house's sockets hold
   * no other's closes. Sets what tells of each share's oldest, by its {@link #seenThrough}.
   */
  public void queuesWith(Consumer<ObjLongConsumer<Share>> eachOldest) {
    queues = eachOldest;
  }

  /** The earliest that input which the lane first sees now can have come. */
  public long seenThrough() {
    return unreadInput.through();
  }

  /** Returns the time only if the wait since then is long enough to count, as a marker's is. */
  private long ifLagging(long from) {
    return from < loop.millis() - Unread.LAG_MILLIS ? from : Long.MAX_VALUE;
  }

  /** Says whose input is in hand. Returns the value to put back afterwards. */
  public @Nullable Connection swapConnection(@Nullable Connection next) {
    Connection outer = connection;
    connection = next;
    return outer;
  }

  /** The date of a bid that is being handled now. */
  Reading reading() {
    Connection source = source();
    if (source != null && door.isJammed()) {
      door.bidWaited(source.delayedByDoor());
    }
    return resumed != null ? resumed : present();
  }

  private Reading present() {
    long now = loop.millis();
    long from = Math.min(now, unreadInput.stalledFrom());
    long queuedFrom = unaccepted.stalledFrom();
    if (connection == null) {
      return new Reading(Math.min(from, queuedFrom), now, now);
    }
    from = connection.acceptedAt() < queuedFrom ? from : Math.min(from, queuedFrom);
    long inLine = connection.queuedFrom();
    from = inLine <= now - Unread.STALL_MILLIS ? Math.min(from, inLine) : from;
    // Input that is older than the lane's lag has waited for its own sender.
    long oldest = Math.min(oldestUnread(), ifLagging(inLine));
    long by = oldest < now ? Math.max(oldest, lastCameBy(connection, now)) : now;
    if (oldest < now && connection.isFollowed()) {
      // The kernel has only the time of what followed. A mere lag earns no doubt, or anyone could
      // move a storm's end with a late bid and a ping.
      from = Math.min(from - Deadlines.SLACK, unreadInput.pausedSince(oldest)) + Deadlines.SLACK;
    }
    return new Reading(Math.min(by, Math.max(from, connection.openedAt())), by, now);
  }

  /** The clock is read last, so that a stall just here cannot date a late bid early. */
  private long lastCameBy(Connection from, long readAt) {
    long quietFor = from.quietFor();
    return Math.min(readAt, loop.millis() - quietFor);
  }

  boolean isHolding(String sale) {
    return holds.stream().anyMatch(hold -> hold.sale.equals(sale));
  }

  void report(Unrouted unrouted) {
    for (Hold hold : holds) {
      if (hold.movesEnds()) {
        hold.moveEnds();
      } else {
        unrouted.add(hold.sale, hold.reading.from());
      }
    }
    unrouted.addUnread(oldestUnread());
    backlogs.report(unrouted);
    queues.accept(
        (share, from) -> {
          if (ifLagging(from) == from) {
            unrouted.addUnread(share.house(), from);
          }
        });
  }

  /** When the oldest input that has yet to be decoded may have come, or {@code Long.MAX_VALUE}. */
  public long oldest() {
    long[] oldest = {Math.min(oldestUnread(), backlogs.oldest())};
    queues.accept((_, from) -> oldest[0] = Math.min(oldest[0], ifLagging(from)));
    return oldest[0];
  }

  /** Whether input or connections may have been waiting long. */
  public boolean isLagging() {
    return oldestUnread() != Long.MAX_VALUE;
  }

  private long oldestUnread() {
    return Math.min(unreadInput.oldest(), unaccepted.oldest());
  }

  /** Call every few tens of milliseconds. A longer silence is taken for a stall. */
  public void tick() {
    unreadInput.tick();
    unaccepted.tick();
    holds.stream()
        .filter(hold -> hold.turnedAway && hold.movesEnds())
        .toList()
        .forEach(Hold::keepSaleOpen);
    holds.removeIf(hold -> !hold.isInForce());
  }

  /** Call when a ledger's clock shows that the loop's has just stood still for so long. */
  void wasSuspended(long millis) {
    unreadInput.wasSuspended(millis);
    unaccepted.wasSuspended(millis);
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
