package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Link;
import gavel.protocol.wire.Topic;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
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

  /** That of the owner who last confirmed it. */
  long fencingToken;

  /** What that owner found. It need not follow a lot that it did not find. */
  ByteString confirmedView = ByteString.EMPTY;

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

  /** Whether its watcher has had all that its owner has sent, and no read needs the view itself. */
  boolean canCatchUp() {
    return subscribed && !stale && watcher != null && reads == 0 && !confirmedView.isEmpty();
  }

  /** Whether the owner who answered a call sends its updates on that call's link. */
  boolean isFollowedByOwnerOf(Call call) {
    return subscribed
        && !stale
        && watcher != null
        && !confirmedView.isEmpty()
        && fencingToken == call.fencingToken
        && Objects.equals(shard, call.shard)
        && Objects.equals(link, call.link);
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
