package gavel.transport;

import gavel.ports.Link;
import java.util.List;

/**
 * Who a process is to its peers.
 *
 * @param address the host:port at which others reach a ledger node; empty for other roles
 * @param secrets the cluster's secrets: the first is used and any is accepted, so that one can be
 *     replaced a node at a time
 */
public record Identity(String name, Link.Role role, String address, List<String> secrets) {
  public Identity {
    if (secrets.isEmpty() || secrets.stream().anyMatch(String::isEmpty)) {
      throw new IllegalArgumentException("The cluster secret is missing or empty");
    }
    secrets = List.copyOf(secrets);
  }

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return name;
  }
}
