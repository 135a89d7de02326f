package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The commands that an owner has yet to log. It is bounded in time as well as in size: a command
 * that is applied after its gateway gave up on it comes back as a retry, and an owner that works
 * through such commands answers nobody.
 */
final class Backlog {
  /** Small enough that applying one entry keeps nothing else waiting for long. */
  static final int BATCH_COMMANDS = 512;

  private static final int BATCH_BYTES = 128 << 10;
  private static final int MAX_COMMANDS = 50_000;

  /** A command that has waited this long is refused, with a second of its gateway's wait left. */
  static final long LONGEST_MILLIS = 1300;

  /** Under overload, new commands are refused while the oldest has waited this long. */
  private static final long FULL_MILLIS = 400;

  /** Overload is a recent refusal, or more waiting than a hiccup leaves in an evening's storm. */
  private static final long RECENT_MILLIS = 1000;

  private static final int HICCUP_COMMANDS = 16_384;

  /**
   * A command in the queue. The owner's own are never refused.
   *
   * @param since when it joined the queue
   * @param readAt when a gateway read it, if that is known and was earlier
   */
  record Waiting(ByteString command, Answer answer, long since, long readAt, boolean own) {}

  private final Loop loop;
  private final QueueRoom room;
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private long bytes;
  private long heldUntil = Long.MIN_VALUE;
  private long overloadedUntil = Long.MIN_VALUE;

  Backlog(Loop loop, QueueRoom room) {
    this.loop = loop;
    this.room = room;
  }

  /** Queues a client's command, or refuses it. */
  void offer(ByteString command, long readAt, Answer answer) {
    long now = loop.millis();
    boolean overloaded = now < overloadedUntil || queue.size() >= HICCUP_COMMANDS;
    if (queue.size() >= MAX_COMMANDS
        || room.bytes >= QueueRoom.MAX_BYTES
        || (overloaded && oldestWaited(FULL_MILLIS, now))) {
      refuse(answer, now);
    } else if (!QueueRoom.isBulk(command)) {
      add(new Waiting(command, answer, now, Math.min(readAt, now), false));
    } else if (room.hasRoomForBulk()) {
      add(new Waiting(command, room.holdBulk(command, answer), now, Math.min(readAt, now), false));
    } else {
      answer.fail(Status.OVERLOADED);
    }
  }

  void addOwn(ByteString command, Answer answer) {
    long now = loop.millis();
    add(new Waiting(command, answer, now, now, true));
  }

  /** Notes that nothing may be logged just now, as in a hand-over, which is no sign of overload. */
  void hold() {
    heldUntil = loop.millis();
  }

  /** Whether it has lately refused a command. */
  boolean isRefusing() {
    return loop.millis() < overloadedUntil;
  }

  boolean isEmpty() {
    return queue.isEmpty();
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
      boolean late = oldestWaited(LONGEST_MILLIS, now);
      Waiting next = queue.remove();
      count(-next.command().size());
      if (late && !next.own()) {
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
    queue.clear();
    count(-bytes);
  }

  private void refuse(Answer answer, long now) {
    overloadedUntil = now + RECENT_MILLIS;
    answer.fail(Status.OVERLOADED);
  }

  private void add(Waiting waiting) {
    queue.add(waiting);
    count(waiting.command().size());
  }

  private void count(long more) {
    bytes += more;
    room.bytes += more;
  }

  /** Less than a batch waits only for the log, and so for a quorum, however long that takes. */
  private boolean oldestWaited(long millis, long now) {
    return queue.size() >= BATCH_COMMANDS
        && now - Math.max(queue.element().since(), heldUntil) >= millis;
  }
}
