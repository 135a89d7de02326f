package gavel.ports;

import gavel.protocol.cluster.Affiliation;
import gavel.protocol.cluster.Affiliation.Stage;
import gavel.protocol.cluster.Origin;
import java.time.Instant;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** The rule that keeps clusters apart, even if they share their secrets, names and addresses. */
public final class Affiliations {
  /** The first format in which a cluster has an id. */
  public static final int FORMAT = 4;

  public static final Affiliation NONE = Affiliation.getDefaultInstance();

  /** A member of a cluster that has no id yet. Every process of 0.4.0 counts as one. */
  public static final Affiliation WITHOUT_ID = memberOf("");

  private Affiliations() {}

  public static String drawId(RandomGenerator random) {
    return HexFormat.of().toHexDigits(random.nextLong());
  }

  public static Affiliation memberOf(String id) {
    return Affiliation.newBuilder().setStage(Stage.MEMBER).setId(id).build();
  }

  public static boolean isMember(Affiliation affiliation) {
    return affiliation.getStage() == Stage.MEMBER;
  }

  /**
   * Whether a link may open. Both ends ask, and get the same answer. Only members of one cluster
   * link, except that a command may ask a ledger that is a member of none what it waits for.
   */
  public static boolean mayLink(
      Link.Role dialerRole, Affiliation dialer, Affiliation listeningLedger) {
    return isMember(listeningLedger)
        ? isMember(dialer) && areOneCluster(dialer, listeningLedger)
        : dialerRole == Link.Role.TOOL;
  }

  /** A process with no id can belong only to a cluster that once had none. */
  static boolean areOneCluster(Affiliation one, Affiliation other) {
    if (one.hasOrigin() && other.hasOrigin() && !one.getOrigin().equals(other.getOrigin())) {
      return false;
    }
    return one.getId().equals(other.getId())
        || (one.getId().isEmpty() && other.hasOrigin())
        || (other.getId().isEmpty() && one.hasOrigin());
  }

  private static String describeOrigin(Affiliation affiliation) {
    Origin origin = affiliation.getOrigin();
    long began = Math.max(origin.getFoundedAt(), origin.getRestoredAt());
    return began == 0 ? "" : ", founded or restored at " + Instant.ofEpochMilli(began);
  }

  /** For operators, to follow a node's name. */
  public static String describe(Affiliation affiliation) {
    String cluster =
        affiliation.getId().isEmpty()
            ? "a cluster that has no id yet" + describeOrigin(affiliation)
            : "cluster " + affiliation.getId();
    return switch (affiliation.getStage()) {
      case MEMBER -> "is in " + cluster;
      case HELD -> "is waiting to begin " + cluster;
      case NONE, UNRECOGNIZED -> "is in no cluster";
    };
  }
}
