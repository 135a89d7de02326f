package gavel.routing;

import gavel.ports.Deadlines;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Keeps calls from their owners until their permits can be judged afresh. Their deadlines run
 * meanwhile, and bids keep their dates and hold the watermark.
 */
final class Rechecks {
  /** A directory that is down must not stop the bidding, so a ledger's copy will do after this. */
  static final long TIMEOUT_MILLIS = Deadlines.SILENCE;

  private final SequencedMap<Call, Permit> held = new LinkedHashMap<>();
  private final Consumer<Call> send;
  private final Consumer<Call> refuse;
  private long patientUntil = Long.MIN_VALUE;

  Rechecks(Consumer<Call> send, Consumer<Call> refuse) {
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

  /** Lets go of those that need wait no longer, oldest first. */
  void release(long now) {
    while (!held.isEmpty() && canJudge(held.firstEntry().getValue(), now)) {
      var oldest = held.pollFirstEntry();
      (oldest.getValue().isRevoked() ? refuse : send).accept(oldest.getKey());
    }
  }

  private boolean canJudge(Permit permit, long now) {
    return !permit.isStale() || (!isPatient(now) && !permit.isUnread());
  }
}
