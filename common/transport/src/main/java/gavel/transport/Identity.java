package gavel.transport;

import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import java.util.List;

/**
 * Who a process is to its peers.
 *
 * @param address the host:port at which others reach a ledger node; empty for other roles
 * @param secrets the cluster's secrets: the first is used and any is accepted, so that one can be
 *     replaced a node at a time
 * @param cluster shared by all of the process's links
 */
public record Identity(
    String name, Link.Role role, String address, List<String> secrets, OwnCluster cluster) {
  public Identity {
    if (secrets.isEmpty() || secrets.stream().anyMatch(String::isEmpty)) {
      throw new IllegalArgumentException("The cluster secret is missing or empty");
    }
    secrets = List.copyOf(secrets);
  }

  /** For a private pair of processes that have a secret of their own, and so need no id. */
  public Identity(String name, Link.Role role, String address, List<String> secrets) {
    this(name, role, address, secrets, OwnCluster.of(Affiliations.WITHOUT_ID));
  }

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return name;
  }
}
