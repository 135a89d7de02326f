package gavel.ledger.houses;

import com.google.protobuf.ByteString;
import gavel.ports.HouseCalls;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.HouseCaller;
import gavel.protocol.directory.Policy;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a rehearsed restore from calling the houses, whose URLs and secrets it has from the backup
 * or the archive. The directory records which cluster calls them, and a restored one takes that
 * over only on its operator's word.
 */
public final class RehearsalGuard implements HouseCalls {
  private final HouseCalls calls;
  private final Supplier<@Nullable Policy> policy;

  public RehearsalGuard(HouseCalls calls, Supplier<@Nullable Policy> policy) {
    this.calls = calls;
    this.policy = policy;
  }

  /** A backup's fact, for a restore that is not the original's heir. */
  public static Fact ofACopy(Fact fact) {
    return fact.hasPolicy()
        ? fact.toBuilder().setPolicy(fact.getPolicy().toBuilder().clearClusterId()).build()
        : fact;
  }

  /**
   * A fact as a restore takes it. {@code cluster} is the restored one if it is real, or else "".
   */
  public static Fact callingAs(String cluster, Fact fact) {
    HouseCaller.Builder caller = HouseCaller.newBuilder().setClusterId(cluster);
    return fact.hasPolicy()
        ? fact.toBuilder().setPolicy(fact.getPolicy().toBuilder().setHouseCaller(caller)).build()
        : fact;
  }

  /** The word that this node was started with, unless the directory has it. */
  @Nullable HouseCaller unrecorded() {
    Policy now = policy.get();
    return now != null && !isCaller(now) && isNamed(now)
        ? HouseCaller.newBuilder().setClusterId(now.getClusterId()).build()
        : null;
  }

  private static boolean isCaller(Policy now) {
    return !now.hasHouseCaller() || now.getHouseCaller().getClusterId().equals(now.getClusterId());
  }

  private boolean isNamed(Policy now) {
    return namedCluster().equals(now.getClusterId());
  }

  /** Why no house is called, or null. */
  private @Nullable String obstacle() {
    Policy now = policy.get();
    if (now == null) {
      return "not called until this ledger has its copy of the directory";
    }
    return isCaller(now) || isNamed(now)
        ? null
        : "not called, since this restored cluster may be a rehearsal; if it"
            + " is none, start the ledgers with --call-houses "
            + now.getClusterId();
  }

  @Override
  public String namedCluster() {
    return calls.namedCluster();
  }

  @Override
  public @Nullable String refusal(String url) {
    return calls.refusal(url);
  }

  @Override
  public String idOf(FeedEvent event) {
    return calls.idOf(event);
  }

  @Override
  public SettlementSink accounts(String house, Target target) {
    String obstacle = obstacle();
    return obstacle == null ? calls.accounts(house, target) : new Uncalled(obstacle);
  }

  @Override
  public EventSink webhook(String house, String id, Target target) {
    String obstacle = obstacle();
    return obstacle == null
        ? calls.webhook(house, id, target)
        : (_, _, done) -> done.accept(new Delivery(obstacle, 0));
  }

  private record Uncalled(String lastFailure) implements SettlementSink {
    @Override
    public void deliver(int shard, long token, long time, ByteString body, Consumer<Outcome> done) {
      done.accept(Outcome.FAILED);
    }
  }
}
