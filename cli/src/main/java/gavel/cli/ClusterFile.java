package gavel.cli;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}, which describes a cluster on this machine.
 *
 * @param port the first of the cluster's ports
 * @param formed whether the cluster has ever served; only until then may empty ledgers found it
 * @param replicas how many replicas each shard has
 * @param demo whether gateways offer the demo's sign-in
 */
public record ClusterFile(
    List<String> gateways,
    String staffToken,
    String accounts,
    List<Node> nodes,
    int port,
    boolean formed,
    int replicas,
    boolean demo) {

  /** What a process does. In lower case it is also the command that runs it. */
  public enum Role {
    @JsonProperty("ledger")
    LEDGER,
    @JsonProperty("gateway")
    GATEWAY,
    @JsonProperty("accounts")
    ACCOUNTS;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * @param pid its latest process, which may have ended; null before the first start
   * @param address where it listens, as host:port
   */
  public record Node(String name, Role role, @Nullable Long pid, String dataDir, String address) {
    Node withPid(long started) {
      return new Node(name, role, started, dataDir, address);
    }
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }
}
