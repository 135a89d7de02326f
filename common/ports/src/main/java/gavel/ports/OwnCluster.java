package gavel.ports;

import gavel.protocol.cluster.Affiliation;

/** What this process says of its cluster on every link. One thread sets it, and any may read it. */
public final class OwnCluster {
  private final String pin;
  private final String toJoin;
  private volatile Affiliation affiliation = Affiliations.NONE;

  /**
   * Of a process that has yet to learn its cluster.
   *
   * @param pin the only id that an operator allows it, or "" for any
   */
  public OwnCluster(String pin) {
    this(pin, "");
  }

  /** Of a ledger that, if its folder is empty and it has no pin, joins only {@code toJoin}. */
  public OwnCluster(String pin, String toJoin) {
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
