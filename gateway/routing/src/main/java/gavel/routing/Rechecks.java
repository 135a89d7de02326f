package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Keeps calls from their owners until their permits can be judged afresh. Their deadlines run
 * meanwhile, and bids keep their dates and hold the watermark.
 */
final class Rechecks {
  /** A directory that is down must not stop the bidding, so the owner's copy will do after this. */
  static final long TIMEOUT_MILLIS = Deadlines.SILENCE;

  final OwnersLists ownersLists;

  private final SequencedMap<Call, Permit> held = new LinkedHashMap<>();
  private final Consumer<Call> send;
  private final Consumer<Call> refuse;
  private long patientUntil = Long.MIN_VALUE;

  Rechecks(Loop loop, Questions questions, Consumer<Call> send, Consumer<Call> refuse) {
    ownersLists = new OwnersLists(loop, questions, () -> releaseAll(loop.millis()));
    this.send = send;
    this.refuse = refuse;
  }

  void hold(Call call, Permit permit) {
    held.put(call, permit);
  }

  boolean holds(Call call) {
    return !held.isEmpty() && held.containsKey(call);
  }

  void forget(Call call) {
    if (!held.isEmpty()) {
      held.remove(call);
    }
  }

  void disconnectedAt(long now) {
    patientUntil = now + TIMEOUT_MILLIS;
  }

  boolean isPatient(long now) {
    return now < patientUntil;
  }

  /** Lets go of the oldest, as far as the first that must still wait. */
  void release(long now) {
    while (!held.isEmpty() && canJudge(held.firstEntry(), now)) {
      judge(held.firstEntry().getKey());
    }
  }

  /** Lets go of all that need wait no longer, so that one shard's calls hold up no other's. */
  void releaseAll(long now) {
    release(now);
    if (!held.isEmpty() && copiesWillDo(held.firstEntry().getValue(), now)) {
      held.entrySet().stream()
          .filter(each -> canJudge(each, now))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::judge);
    }
  }

  private void judge(Call call) {
    Permit permit = held.remove(call);
    if (permit != null) {
      (permit.isRevoked() ? refuse : send).accept(call);
    }
  }

  private boolean canJudge(Map.Entry<Call, Permit> waiting, long now) {
    Permit permit = waiting.getValue();
    ShardRoute shard = waiting.getKey().shard;
    Link owner = shard == null ? null : shard.owner;
    return !permit.isStale()
        || (copiesWillDo(permit, now) && owner != null && ownersLists.hasRead(owner, permit, now));
  }

  private boolean copiesWillDo(Permit permit, long now) {
    return !isPatient(now) && !permit.isUnread();
  }
}
