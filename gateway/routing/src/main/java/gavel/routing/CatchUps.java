package gavel.routing;

import com.google.protobuf.ByteString;
import gavel.ports.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Confirms many of a sale's subscribed topics with one round, as for a page that joins. The owner
 * sends every update that it owes ahead of its answer, so all that it follows are then current.
 */
final class CatchUps {
  /** Fewer gain little, and would lose a round trip at an owner that cannot do it. */
  private static final int FEWEST = 4;

  private final Loop loop;
  private final Calls calls;
  private final Consumer<Subscription> confirmed;
  private final Consumer<Subscription> needsOwnRound;
  private final Map<String, List<Subscription>> gathered = new HashMap<>();

  CatchUps(
      Loop loop,
      Calls calls,
      Consumer<Subscription> confirmed,
      Consumer<Subscription> needsOwnRound) {
    this.loop = loop;
    this.calls = calls;
    this.confirmed = confirmed;
    this.needsOwnRound = needsOwnRound;
  }

  /** Passes it to one of the two callbacks. The round serves all who come in this turn. */
  void add(Subscription subscription) {
    if (!subscription.canCatchUp()) {
      needsOwnRound.accept(subscription);
      return;
    }
    String sale = subscription.topic.getSale();
    List<Subscription> others = gathered.get(sale);
    if (others == null) {
      others = new ArrayList<>();
      gathered.put(sale, others);
      loop.execute(() -> start(sale));
    }
    others.add(subscription);
  }

  private void start(String sale) {
    List<Subscription> all = new ArrayList<>();
    for (Subscription subscription : gathered.getOrDefault(sale, List.of())) {
      if (subscription.canCatchUp()) {
        all.add(subscription);
      } else {
        needsOwnRound.accept(subscription);
      }
    }
    gathered.remove(sale);
    if (all.size() < FEWEST) {
      all.forEach(needsOwnRound);
      return;
    }
    all.forEach(subscription -> subscription.rounds++);
    var round = new Call(all.getFirst().topic, (call, outcome) -> ended(all, call, outcome));
    round.asksToCatchUp = true;
    calls.start(round);
  }

  private void ended(List<Subscription> all, Call call, Outcome<ByteString> outcome) {
    boolean caughtUp =
        call.caughtUp
            && outcome instanceof Outcome.Done<ByteString>(ByteString view)
            && !view.isEmpty()
            && call.shard != null
            && !call.shard.stale;
    for (Subscription subscription : all) {
      boolean isCurrent = caughtUp && subscription.isFollowedByOwnerOf(call);
      (isCurrent ? confirmed : needsOwnRound).accept(subscription);
    }
  }
}
