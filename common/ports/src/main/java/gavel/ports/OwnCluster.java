package gavel.ports;

import gavel.protocol.cluster.Affiliation;
import gavel.protocol.wire.Node;
import java.util.List;

/** What this process says of its cluster on every link. One thread sets it, and any may read it. */
public final class OwnCluster {
  /**
   * What a ledger has noted outside its data folder, where an old disk does not undo it.
   *
   * @param clusters the ids under which it has run, the latest last
   * @param peers some other nodes of the latest
   */
  public record Past(List<String> clusters, List<Node> peers) {
    public static final Past NONE = new Past(List.of(), List.of());
  }

  private final Past past;
  private final String pin;
  private final String toJoin;
  private volatile Affiliation affiliation = Affiliations.NONE;

  /**
   * Of a process that has yet to learn its cluster.
   *
   * @param pin the only id that an operator allows it, or "" for any
   */
  public OwnCluster(String pin) {
    this(pin, "", Past.NONE);
  }

  /** Of a ledger that, if its folder is empty and it has no pin, joins only {@code toJoin}. */
  public OwnCluster(String pin, String toJoin, Past past) {
    this.past = past;
    this.pin = pin;
    this.toJoin = pin.isEmpty() ? toJoin : pin;
  }

  public static OwnCluster of(Affiliation affiliation) {
    var cluster = new OwnCluster("");
    cluster.set(affiliation);
    return cluster;
  }

  public String pin() {
    return pin;
  }

  /** The only id that an empty ledger may take, or "" for any. */
  public String toJoin() {
    return toJoin;
  }

  /** Whether this ledger has run in another cluster since it last ran in its folder's. */
  public boolean isSuperseded() {
    return past.clusters().contains(affiliation.getId()) && !isLatest();
  }

  /** Nodes that this ledger has known in its folder's cluster. */
  public List<Node> notedPeers() {
    return isLatest() ? past.peers() : List.of();
  }

  /** Nodes that this ledger has known in the last cluster that it ran in, whatever its folder. */
  public List<Node> lastPeers() {
    return past.peers();
  }

  private boolean isLatest() {
    return !past.clusters().isEmpty() && past.clusters().getLast().equals(affiliation.getId());
  }

  public Affiliation get() {
    return affiliation;
  }

  public boolean isMember() {
    return Affiliations.isMember(affiliation);
  }

  /** An id, once it has been set, stays until the process stops. */
  public void set(Affiliation next) {
    String id = next.getId();
    if (!affiliation.getId().isEmpty() && !affiliation.getId().equals(id)) {
      throw new IllegalStateException("cluster " + affiliation.getId() + " cannot become " + id);
    }
    if (!pin.isEmpty() && !id.isEmpty() && !pin.equals(id)) {
      throw new IllegalArgumentException(
          "the data folder belongs to cluster %s, but the secrets file has cluster_id=%s"
              .formatted(id, pin));
    }
    affiliation = next;
  }
}
