package gavel.ledger;

import gavel.directory.Agent;
import gavel.ports.Affiliations;
import gavel.ports.Canvass;
import gavel.ports.Link;
import gavel.ports.OwnCluster;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Policy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds the only node of a cluster when a ledger of another calls it. That ledger expects a fellow
 * at this address, so this node has probably lost its disk and been given {@code --found} again. A
 * restore or a pin shows that an operator wants this cluster, and overrules that.
 */
public final class LoneFounder {
  private final OwnCluster own;
  private final Agent agent;
  private final Joining joining;
  private final Set<Link> links = new LinkedHashSet<>();

  public LoneFounder(OwnCluster own, Agent agent, Joining joining) {
    this.own = own;
    this.agent = agent;
    this.joining = joining;
  }

  /** Takes note of a process that has dialled this member. */
  public void greeted(Link link, Affiliation theirs) {
    if (link.peerRole() == Link.Role.LEDGER
        && Affiliations.isMember(theirs)
        && !Affiliations.mayLink(Link.Role.LEDGER, theirs, own.get())
        && own.pin().isEmpty()
        && isAloneSinceItsFounding()) {
      joining.hold(
          "this node founded a cluster alone, and is held because its caller %s; to join that, start this node on an empty folder without --found and restart the gateways, or to go on alone, stop the caller and restart this node"
              .formatted(new Canvass.Reply(link.peer(), link.peerAddress(), theirs)));
      List.copyOf(links).forEach(Link::close);
    }
  }

  private boolean isAloneSinceItsFounding() {
    Policy policy = agent.policy();
    return policy != null
        && policy.getRestoredIn() == 0
        && agent.nodes().size() == 1
        && agent.status().getReplicasList().stream().allMatch(it -> it.getVotersCount() == 1);
  }

  public void opened(Link link) {
    links.add(link);
  }

  public void closed(Link link) {
    links.remove(link);
  }
}
