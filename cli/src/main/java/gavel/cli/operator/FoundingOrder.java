package gavel.cli.operator;

import gavel.cli.Secrets;
import gavel.ports.Affiliations;
import gavel.ports.Canvass;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Init;
import gavel.protocol.directory.NodeRecord;
import java.util.List;
import java.util.Optional;

/**
 * Tells empty ledger nodes to found a cluster. A node forgets the order when its link closes, so
 * unlike an option it cannot be left for a later start on a new disk.
 */
public final class FoundingOrder implements AutoCloseable {
  private final List<String> addresses;
  private final Ledgers ledgers;
  private final Ask init;

  public FoundingOrder(List<NodeRecord> founders, Secrets secrets) {
    this(founders, founders.stream().map(NodeRecord::getAddress).toList(), secrets);
  }

  /** The command may reach the founders at other addresses than they do each other. */
  FoundingOrder(List<NodeRecord> founders, List<String> addresses, Secrets secrets) {
    this.addresses = addresses;
    ledgers = Ledgers.ofNoCluster(addresses, secrets.cluster());
    init = Ask.newBuilder().setInit(Init.newBuilder().addAllFounders(founders)).build();
  }

  public static NodeRecord founder(String name, String address) {
    return NodeRecord.newBuilder().setName(name).setAddress(address).build();
  }

  /** Gives the order once more, and returns the cluster's id if all have joined it. */
  public Optional<String> repeat() {
    addresses.forEach(address -> ledgers.ask(address, init).join());
    Canvass now = ledgers.canvass();
    boolean allJoined =
        now.silent().isEmpty()
            && now.replies().stream().allMatch(it -> Affiliations.isMember(it.affiliation()));
    return now.agreed().filter(_ -> allJoined).map(Affiliation::getId);
  }

  @Override
  public void close() {
    ledgers.close();
  }
}
