package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands that an owner has yet to log. It is bounded in time as well as in size: a command
 * that is applied after its gateway gave up on it comes back as a retry, and an owner that works
 * through such commands answers nobody. {@link Credits} keep it short, so it refuses only after a
 * stall, or for lanes that take no notice of credit.
 */
public final class CommandQueue {
  /** Small enough that applying one entry keeps nothing else waiting for long. */
  static final int BATCH_COMMANDS = 512;

  private static final int BATCH_BYTES = 128 << 10;
  private static final int MAX_COMMANDS = 50_000;

  /** What waits with a command, such as the way back to its sender. */
  private static final int WAITING_BYTES = 256;

  /** It counts as full for this long after a refusal, or after a whole batch had to wait. */
  private static final long RECENT_MILLIS = 1000;

  /**
   * Where a command came from.
   *
   * @param mayQueue for how many milliseconds it is worth keeping
   * @param barred whether its lane has lost the lease, so that its delays earn no gap
   */
  public record Sender(Credits.@Nullable Account account, long mayQueue, boolean barred) {
    static final Sender UNKNOWN = new Sender(null, Deadlines.QUEUE);
    public static final Sender OWNER = new Sender(null, Long.MAX_VALUE);

    Sender(Credits.@Nullable Account account, long mayQueue) {
      this(account, mayQueue, false);
    }
  }

  /**
   * A command in the queue.
   *
   * @param since when it joined the queue
   * @param readAt when a gateway read it, if that is known and was earlier
   */
  public record Waiting(
      ByteString command, Completion answer, long since, long readAt, Sender sender) {}

  private final Loop loop;
  private final QueueRoom room;
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private long bytes;
  private int gatherable;
  private long heldUntil = Long.MIN_VALUE;
  private long overloadedUntil = Long.MIN_VALUE;

  CommandQueue(Loop loop, QueueRoom room) {
    this.loop = loop;
    this.room = room;
  }

  public void offer(ByteString command, long readAt, Completion answer) {
    offer(command, readAt, Sender.UNKNOWN, answer);
  }

  /** Queues a client's command, or refuses it. */
  public void offer(ByteString command, long readAt, Sender sender, Completion answer) {
    long now = loop.millis();
    if (queue.size() >= MAX_COMMANDS || room.bytes >= QueueRoom.MAX_BYTES) {
      refuse(answer, now);
    } else if (!QueueRoom.isBulk(command)) {
      add(new Waiting(command, answer, now, Math.min(readAt, now), sender));
    } else if (room.hasRoomForBulk()) {
      add(new Waiting(command, room.holdBulk(command, answer), now, Math.min(readAt, now), sender));
    } else {
      answer.fail(Status.OVERLOADED);
    }
  }

  /** Takes room for a command that must wait long outside the queue, unless it returns false. */
  public boolean setAside(String sale, Waiting command) {
    return room.setAside.take(sale, command.command().size() + WAITING_BYTES);
  }

  /** Call once for each that has been set aside. */
  public void takeUp(String sale, Waiting command) {
    room.setAside.giveBack(sale, command.command().size() + WAITING_BYTES);
  }

  void addOwn(ByteString command, Completion answer) {
    long now = loop.millis();
    add(new Waiting(command, answer, now, now, Sender.OWNER));
  }

  /** Notes that nothing may be logged just now, as in a hand-over, which is no sign of overload. */
  void hold() {
    heldUntil = loop.millis();
  }

  /** Call once the owner has logged all that it can for now. */
  void turnEnded() {
    long now = loop.millis();
    if (queue.size() >= BATCH_COMMANDS && now > heldUntil) {
      overloadedUntil = now + RECENT_MILLIS;
    }
  }

  /** Whether it has lately refused commands, or had lanes keep them back. */
  boolean isFull() {
    return loop.millis() < overloadedUntil;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /**
   * Whether it holds nothing but bids and other short commands from lanes, and has room in the
   * batch for more.
   */
  boolean mayGather() {
    return gatherable == queue.size() && !hasFullBatch();
  }

  boolean hasFullBatch() {
    return queue.size() >= BATCH_COMMANDS || bytes >= BATCH_BYTES;
  }

  /** Takes the commands for one batch, and refuses those that have waited too long. */
  List<Waiting> takeBatch() {
    long now = loop.millis();
    List<Waiting> batch = new ArrayList<>(Math.min(queue.size(), BATCH_COMMANDS));
    long taken = 0;
    while (!queue.isEmpty() && batch.size() < BATCH_COMMANDS && taken < BATCH_BYTES) {
      boolean late = isOldestLate(now);
      Waiting next = queue.remove();
      count(next, -1);
      if (late) {
        refuse(next.answer(), now);
      } else {
        batch.add(next);
        taken += next.command().size();
      }
    }
    return batch;
  }

  void abandon() {
    queue.forEach(unlogged -> unlogged.answer().fail(Status.NOT_OWNER));
    queue.forEach(unlogged -> count(unlogged, -1));
    queue.clear();
  }

  private void refuse(Completion answer, long now) {
    overloadedUntil = now + RECENT_MILLIS;
    answer.fail(Status.OVERLOADED);
  }

  private void add(Waiting waiting) {
    queue.add(waiting);
    count(waiting, 1);
  }

  private void count(Waiting waiting, int sign) {
    long more = (long) sign * waiting.command().size();
    bytes += more;
    room.bytes += more;
    Credits.Account account = waiting.sender().account();
    gatherable += account != null || FlatBid.is(waiting.command()) ? sign : 0;
    if (account != null) {
      account.queued(sign);
    }
  }

  /** Less than a batch waits only for the log, and so for a quorum, however long that takes. */
  private boolean isOldestLate(long now) {
    Waiting oldest = queue.element();
    return queue.size() >= BATCH_COMMANDS
        && now - Math.max(oldest.since(), heldUntil) >= oldest.sender().mayQueue();
  }
}
