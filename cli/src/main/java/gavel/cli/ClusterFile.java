package gavel.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param archive a URL, or a path from the folder; "" for none, and null until that is decided
 */
public record ClusterFile(
    List<String> gateways,
    String staffToken,
    String accounts,
    List<Node> nodes,
    int port,
    boolean formed,
    int replicas,
    boolean demo,
    @Nullable String archive) {

  /** What a process does. In lower case it is also the command that runs it. */
  public enum Role {
    @JsonProperty("ledger")
    LEDGER,
    @JsonProperty("gateway")
    GATEWAY,
    @JsonProperty("broadcaster")
    BROADCASTER,
    @JsonProperty("accounts")
    ACCOUNTS;

    public boolean servesBidders() {
      return this == GATEWAY || this == BROADCASTER;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One process of the cluster.
   *
   * @param pid its latest process, which may have ended; null before the first start
   * @param address where it listens, as host:port
   * @param cell null for the receiver, and in a cluster without cells
   * @param witness the folder of a ledger's witness
   */
  public record Node(
      String name,
      Role role,
      @Nullable Long pid,
      String dataDir,
      String address,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String witness) {
    Node withPid(long started) {
      return new Node(name, role, started, dataDir, address, cell, witness);
    }

    Node withCell(String given) {
      return new Node(name, role, pid, dataDir, address, given, witness);
    }

    /** This node as part of the folder, which may have been moved or copied since it last ran. */
    Node in(ClusterFolder folder) {
      String memory = role == Role.LEDGER ? folder.witnessDir(name).toString() : null;
      return new Node(name, role, pid, folder.dataDir(name).toString(), address, cell, memory);
    }

    String url() {
      return "http://" + address;
    }

    String monitorAddress() {
      return Addresses.LOOPBACK + ":" + Ports.monitoring(Addresses.parse(address).getPort());
    }
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Node node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new CommandFailure(
                    "this cluster has no node '%s', only %s"
                        .formatted(name, nodes.stream().map(Node::name).toList())));
  }

  ClusterFile withNodes(List<Node> changed) {
    return new ClusterFile(
        gateways, staffToken, accounts, changed, port, formed, replicas, demo, archive);
  }

  ClusterFile withStaffToken(String token) {
    return new ClusterFile(gateways, token, accounts, nodes, port, formed, replicas, demo, archive);
  }

  ClusterFile withArchive(@Nullable String url) {
    return new ClusterFile(
        gateways, staffToken, accounts, nodes, port, formed, replicas, demo, url);
  }

  ClusterFile asFormed() {
    return new ClusterFile(
        gateways, staffToken, accounts, nodes, port, true, replicas, demo, archive);
  }
}
