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
 * Keeps a rehearsed restore from calling the houses, whose URLs and secrets it has from the backup.
 * The directory records which cluster calls them. A restored one takes that over if its operator
 * names it, or if it has the same cluster secret and is known to replace the original.
 */
public final class RehearsalGuard implements HouseCalls {
  private final HouseCalls calls;
  private final Supplier<@Nullable Policy> policy;

  public RehearsalGuard(HouseCalls calls, Supplier<@Nullable Policy> policy) {
    this.calls = calls;
    this.policy = policy;
  }

  /** A backup's fact, for a restore that is neither the original's heir nor shares its right. */
  public static Fact ofACopy(Fact fact) {
    return fact.hasPolicy()
        ? fact.toBuilder()
            .setPolicy(
                fact.getPolicy().toBuilder()
                    .clearClusterId()
                    .setHouseCaller(HouseCaller.getDefaultInstance()))
            .build()
        : fact;
  }

  /** A backup's fact, for a restore that its operator says is real. */
  public static Fact callingAs(String cluster, Fact fact) {
    HouseCaller.Builder caller = HouseCaller.newBuilder().setClusterId(cluster);
    return fact.hasPolicy()
        ? fact.toBuilder().setPolicy(fact.getPolicy().toBuilder().setHouseCaller(caller)).build()
        : fact;
  }

  /** What the directory should record and does not, or null. It follows a change of secret. */
  @Nullable HouseCaller unrecorded() {
    Policy now = policy.get();
    if (now == null || now.getClusterId().isEmpty() || !mayCall(now)) {
      return null;
    }
    return credentials().fingerprints().stream()
        .limit(1)
        .map(own -> HouseCaller.newBuilder().setClusterId(now.getClusterId()).setFingerprint(own))
        .map(HouseCaller.Builder::build)
        .filter(caller -> !caller.equals(now.getHouseCaller()))
        .findFirst()
        .orElse(null);
  }

  private boolean mayCall(Policy now) {
    HouseCaller caller = now.getHouseCaller();
    return !now.hasHouseCaller()
        || caller.getClusterId().equals(now.getClusterId())
        || credentials().fingerprints().contains(caller.getFingerprint())
        || credentials().namedCluster().equals(now.getClusterId());
  }

  /** Why no house is called, or null. */
  private @Nullable String obstacle() {
    Policy now = policy.get();
    if (now == null) {
      return "not called until this ledger has its copy of the directory";
    }
    return mayCall(now)
        ? null
        : "not called, since this restored cluster may be a rehearsal; if it"
            + " is none, start the ledgers with --call-houses "
            + now.getClusterId();
  }

  @Override
  public Credentials credentials() {
    return calls.credentials();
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
