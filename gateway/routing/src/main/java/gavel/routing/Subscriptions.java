package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Topic;
import gavel.protocol.wire.Unwatch;
import gavel.protocol.wire.Update;
import gavel.routing.Subscription.Waiter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps topics subscribed at their owners. One request both subscribes and confirms, and a topic
 * has one such round in flight at a time, however many clients wait.
 */
final class Subscriptions {
  /** Of reads, and as many again of watches. */
  static final int MAX_WAITERS = 131_072;

  /**
   * Subscriptions that may end in one tick, so that a crowd that leaves cannot hold an owner up.
   */
  private static final int ENDS_A_TICK = 128;

  private final Loop loop;
  private final ShardRoutes shards;
  private final Calls calls;
  private final Rounds rounds;
  private final CatchUps catchUps;
  private final Map<Topic, Subscription> byTopic = new HashMap<>();

  /** In the order of their deadlines. */
  private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();

  private int reads;

  /** Watched topics whose last round failed. */
  private final Set<Subscription> toRetry = new LinkedHashSet<>();

  /** Unwanted, but their owners have yet to be told. One that is asked for again stays. */
  private final SequencedSet<Subscription> leaving = new LinkedHashSet<>();

  /** Each round that ends adds one, so those that are leaving cannot pile up. */
  private int endsLeft = ENDS_A_TICK;

  Subscriptions(Loop loop, ShardRoutes shards, Calls calls) {
    this.loop = loop;
    this.shards = shards;
    this.calls = calls;
    rounds = new Rounds(loop, this::start);
    catchUps = new CatchUps(loop, calls, this::caughtUp, this::needsOwnRound);
  }

  void watch(Topic topic, Watcher watcher) {
    Subscription subscription = byTopic.computeIfAbsent(topic, Subscription::new);
    subscription.watcher = watcher;
    // This watcher has missed any updates so far.
    subscription.confirmedView = ByteString.EMPTY;
    subscription.stale = false;
    ask(subscription);
  }

  void unwatch(Topic topic) {
    Subscription subscription = byTopic.get(topic);
    if (subscription != null) {
      subscription.watcher = null;
      endIfUnwanted(subscription);
    }
  }

  void confirm(Topic topic, boolean isRead, Consumer<Outcome<ByteString>> done) {
    if ((isRead ? reads : waiters.size() - reads) >= MAX_WAITERS) {
      loop.execute(() -> done.accept(new Outcome.Failed<>(Failure.OVERLOADED)));
      return;
    }
    Subscription subscription = byTopic.computeIfAbsent(topic, Subscription::new);
    Waiter waiter = new Waiter(subscription, done, loop.millis() + Deadlines.CALL, isRead);
    subscription.waiters.add(waiter);
    waiters.add(waiter);
    if (isRead) {
      reads++;
      subscription.reads++;
      rounds.hurry(subscription);
    }
    ask(subscription);
    if (!subscription.isForStrangers()) {
      rounds.hurryPastRefusals(subscription);
    }
  }

  void updated(Link link, Update update) {
    if (!shards.admit(shards.get(update.getShard()), link, update.getFencingToken())) {
      return;
    }
    Subscription subscription = byTopic.get(update.getTopic());
    if (subscription == null) {
      sendUnwatch(link, update.getShard(), update.getTopic());
    } else {
      subscription.updatedAt = loop.millis();
      show(subscription, update.getView());
    }
  }

  /** A subscription ends with its link or its owner's token, so each is made again. */
  void owned(ShardRoute shard) {
    for (Subscription subscription : shard.subscriptions) {
      subscription.subscribed = false;
      if (!leaving.contains(subscription)) {
        ask(subscription);
      }
    }
  }

  void silent(ShardRoute shard) {
    List.copyOf(shard.subscriptions).forEach(Subscription::goStale);
  }

  void tick() {
    endsLeft = ENDS_A_TICK;
    endSome();
    rounds.tick();
    while (!waiters.isEmpty() && waiters.getFirst().deadline <= loop.millis()) {
      Subscription subscription = waiters.getFirst().subscription;
      Failure why = rounds.isCrowdedOut(subscription) ? Failure.OVERLOADED : Failure.NO_QUORUM;
      answerFirst(subscription, new Outcome.Failed<>(why));
      endIfUnwanted(subscription);
    }
  }

  void sweep() {
    toRetry.forEach(this::ask);
    toRetry.clear();
  }

  private void ask(Subscription subscription) {
    leaving.remove(subscription);
    if (!subscription.asking) {
      subscription.asking = true;
      catchUps.add(subscription);
    }
  }

  private void needsOwnRound(Subscription subscription) {
    rounds.add(subscription);
    endIfUnwanted(subscription);
  }

  private void caughtUp(Subscription subscription) {
    endRound(subscription, new Outcome.Done<>(subscription.confirmedView));
  }

  private void start(Subscription subscription) {
    subscription.rounds++;
    var round =
        new Call(subscription.topic, (call, outcome) -> answered(subscription, call, outcome));
    round.isForStrangers = subscription.isForStrangers();
    calls.start(round);
  }

  private void answered(Subscription subscription, Call call, Outcome<ByteString> outcome) {
    rounds.ended(subscription, outcome);
    endsLeft++;
    endSome();
    subscription.subscribed = outcome instanceof Outcome.Done;
    ShardRoute shard = call.shard;
    if (shard != null) {
      if (subscription.shard != null && !shard.equals(subscription.shard)) {
        subscription.shard.subscriptions.remove(subscription);
      }
      subscription.shard = shard;
      subscription.link = call.link == null ? subscription.link : call.link;
      shard.subscriptions.add(subscription);
    }
    switch (outcome) {
      case Outcome.Done<ByteString>(ByteString view) -> {
        subscription.fencingToken = call.fencingToken;
        subscription.confirmedView = subscription.watcher == null ? ByteString.EMPTY : view;
        show(subscription, view);
        if (shard != null && shard.stale) {
          subscription.goStale();
        } else if (subscription.stale && subscription.watcher != null) {
          subscription.stale = false;
          subscription.watcher.fresh();
        }
      }
      case Outcome.Failed<ByteString>(Failure why) -> {
        toRetry.add(subscription);
        if (why != Failure.NO_SUCH_SALE) {
          subscription.goStale();
        } else {
          show(subscription, ByteString.EMPTY);
        }
      }
    }
    endRound(subscription, outcome);
  }

  private void endRound(Subscription subscription, Outcome<ByteString> outcome) {
    while (!subscription.waiters.isEmpty()
        && subscription.waiters.getFirst().round <= subscription.rounds) {
      answerFirst(subscription, outcome);
    }
    subscription.asking = false;
    if (subscription.waiters.isEmpty()) {
      endIfUnwanted(subscription);
    } else {
      ask(subscription);
    }
  }

  private static void show(Subscription subscription, ByteString view) {
    if (subscription.watcher == null) {
      return;
    }
    if (view.isEmpty()) {
      subscription.watcher.missing();
    } else {
      subscription.watcher.updated(view);
    }
  }

  private void answerFirst(Subscription subscription, Outcome<ByteString> outcome) {
    Waiter waiter = subscription.waiters.removeFirst();
    waiters.remove(waiter);
    if (waiter.isRead) {
      reads--;
      subscription.reads--;
    }
    waiter.done.accept(outcome);
  }

  private void endIfUnwanted(Subscription subscription) {
    if (subscription.watcher != null || !subscription.waiters.isEmpty()) {
      return;
    }
    // The end of a round in flight leads back here.
    if (subscription.asking && !rounds.cancel(subscription)) {
      return;
    }
    subscription.asking = false;
    subscription.subscribed = false;
    toRetry.remove(subscription);
    if (subscription.link == null) {
      end(subscription);
    } else {
      leaving.add(subscription);
      endSome();
    }
  }

  private void endSome() {
    while (endsLeft > 0 && !leaving.isEmpty() && !hasLateOwner(leaving.getFirst())) {
      endsLeft--;
      end(leaving.removeFirst());
    }
  }

  /** An owner that is behind would read all that its lanes had sent meanwhile in one turn. */
  private boolean hasLateOwner(Subscription subscription) {
    ShardRoute shard = subscription.shard;
    return shard != null
        && shard.owner != null
        && loop.millis() - shard.claimedAt > Deadlines.LATE_HEARTBEAT;
  }

  private void end(Subscription subscription) {
    byTopic.remove(subscription.topic);
    if (subscription.shard != null) {
      subscription.shard.subscriptions.remove(subscription);
      if (subscription.link != null) {
        sendUnwatch(subscription.link, subscription.shard.id, subscription.topic);
      }
    }
  }

  private static void sendUnwatch(Link link, int shard, Topic topic) {
    Unwatch.Builder unwatch = Unwatch.newBuilder().setShard(shard).setTopic(topic);
    link.send(Message.newBuilder().setUnwatch(unwatch).build());
  }
}
