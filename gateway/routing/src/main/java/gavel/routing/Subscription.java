package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Link;
import gavel.protocol.wire.Topic;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A topic that is watched, or awaits a confirmation, or both. */
final class Subscription {
  /** Someone who waits for a confirmation. */
  static final class Waiter {
    final Subscription subscription;
    final Consumer<Outcome<ByteString>> done;
    final long deadline;

    /** It is a client's read, not the start of a watch. */
    final boolean isRead;

    /** The first round to start after it came. An earlier one could show it an older view. */
    final long round;

    Waiter(
        Subscription subscription,
        Consumer<Outcome<ByteString>> done,
        long deadline,
        boolean isRead) {
      this.isRead = isRead;
      this.subscription = subscription;
      this.done = done;
      this.deadline = deadline;
      this.round = subscription.rounds + 1;
    }
  }

  final Topic topic;
  final Deque<Waiter> waiters = new ArrayDeque<>(2);
  @Nullable Watcher watcher;
  boolean stale;

  /** How many of the waiters are reads. */
  int reads;

  /** How many times an owner has been asked to confirm the topic. */
  long rounds;

  /** A round is about to start, or is in flight. */
  boolean asking;

  /** Whether the present owner sends its updates, as far as this lane knows. */
  boolean subscribed;

  long updatedAt = Long.MIN_VALUE;
  @Nullable ShardRoute shard;

  /** The link on which an owner was last asked. */
  @Nullable Link link;

  Subscription(Topic topic) {
    this.topic = topic;
  }

  boolean isForStrangers() {
    return watcher != null && watcher.isForStrangers();
  }

  /** Its round has been queued for long. */
  void overdue() {
    if (!subscribed) {
      goStale();
    }
  }

  void goStale() {
    if (watcher != null && !stale) {
      stale = true;
      watcher.stale();
    }
  }
}
