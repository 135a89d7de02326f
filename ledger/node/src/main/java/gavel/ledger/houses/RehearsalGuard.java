package gavel.ledger.houses;

import com.google.protobuf.ByteString;
import gavel.directory.Recoveries;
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
 * or the archive, and the real accounts system, which an operator may give it by a slip. The
 * directory records which cluster calls them, and a restored one takes that over only on its
 * operator's word.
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
   * A fact as a restore takes it.
   *
   * @param cluster the restored one if it is real, or else ""
   * @param spareAccounts the URL that it may charge even so, or ""
   */
  public static Fact callingAs(String cluster, String spareAccounts, Fact fact) {
    var caller = HouseCaller.newBuilder().setClusterId(cluster).setSpareAccounts(spareAccounts);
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

  /** The cluster's own receiver, behind this guard. */
  public SettlementSink guard(SettlementSink accounts) {
    return new GuardedAccounts(accounts, () -> obstacleTo(accounts));
  }

  /** A bundled receiver needs no guard, since it serves only one cluster. */
  private @Nullable String obstacleTo(SettlementSink accounts) {
    Policy now = policy.get();
    String spare = now == null ? "" : now.getHouseCaller().getSpareAccounts();
    boolean isReal = now != null && !Recoveries.mayBeRehearsal(now);
    boolean isSpare = !spare.isEmpty() && spare.equals(accounts.url());
    return isReal || isSpare || accounts.isBundled() ? null : obstacle();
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
