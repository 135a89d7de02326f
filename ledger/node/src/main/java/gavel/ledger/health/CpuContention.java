package gavel.ledger.health;

import gavel.ports.Deadlines;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The extra silence that a node asks its peers to allow while other programs fill its machine. Its
 * loop then shares a fraction of a core with the collector and compaction, and one turn can outlast
 * the usual timeout with no shorter stall as a warning.
 *
 * <p>Nodes that have restarted together allow each other the same for a while. Their first turns as
 * owners run code that is not yet compiled, and a successor would only stall in its turn.
 */
public final class CpuContention {
  /** So that a burst changes nothing. */
  private static final int IGNORED_SECONDS = 4;

  private static final int MILLIS_A_SECOND = 125;

  private static final int MOST_SECONDS =
      IGNORED_SECONDS + (int) Deadlines.CPU_GRACE / MILLIS_A_SECOND;

  private static final int RECOVERY_MULTIPLE = 4;

  /** After a restart: enough for the election, and the first seconds as an owner. */
  static final int COLD_SECONDS = 8;

  private final String self;
  private final Function<String, @Nullable PeerHeartbeat> lastPeerHeartbeat;
  private final Set<String> asking = new HashSet<>();
  private final Set<String> restartedTogether = new HashSet<>();
  private int seconds;
  private int coldSecondsLeft;

  public CpuContention(String self, Function<String, @Nullable PeerHeartbeat> lastPeerHeartbeat) {
    this.self = self;
    this.lastPeerHeartbeat = lastPeerHeartbeat;
  }

  /** Call as a node starts, if it has a log. */
  public void restarted() {
    coldSecondsLeft = COLD_SECONDS;
  }

  public void secondPassed(boolean crowded) {
    if (coldSecondsLeft > 0 && --coldSecondsLeft == 0) {
      restartedTogether.clear();
    }
    seconds = Math.clamp(seconds + (crowded ? 1 : -RECOVERY_MULTIPLE), 0, MOST_SECONDS);
  }

  public void heard(String peer, PeerHeartbeat heartbeat) {
    if (coldSecondsLeft > 0 && heartbeat.getCold()) {
      restartedTogether.add(peer);
    }
    if (heartbeat.getGraceMillis() > 0) {
      asking.add(peer);
    } else {
      asking.remove(peer);
    }
  }

  /** If not, {@link #graceFor} is 0 in every shard. */
  public boolean isAnyAsked() {
    return graceMillis() > 0 || !asking.isEmpty() || !restartedTogether.isEmpty();
  }

  /** What this node asks for. */
  public int graceMillis() {
    return Math.max(0, seconds - IGNORED_SECONDS) * MILLIS_A_SECOND;
  }

  /**
   * What this node allows in one shard. A follower waits only for its leader, so a crowded node
   * does not slow the replacement of any other.
   */
  public int graceFor(@Nullable String leader, List<String> voters) {
    if (self.equals(leader)) {
      return voters.stream().mapToInt(this::askedBy).max().orElse(0);
    }
    return leader == null ? 0 : askedBy(leader);
  }

  private int askedBy(String node) {
    if (node.equals(self)) {
      return graceMillis();
    }
    if (restartedTogether.contains(node)) {
      return (int) Deadlines.CPU_GRACE;
    }
    PeerHeartbeat heartbeat = lastPeerHeartbeat.apply(node);
    return heartbeat == null ? 0 : heartbeat.getGraceMillis();
  }
}
