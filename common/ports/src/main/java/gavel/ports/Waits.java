package gavel.ports;

import gavel.protocol.directory.ReplicaWait;

/** How the log and the status tell of a replica's wait. */
public final class Waits {
  private Waits() {}

  /** A shorter one comes with every change of owner. */
  public static boolean isLong(ReplicaWait wait) {
    return wait.getWaitedMs() >= Deadlines.STALE;
  }

  /** What follows "it waits". */
  public static String inWords(ReplicaWait wait) {
    String nodes = String.join(", ", wait.getNodesList());
    return switch (wait.getStage()) {
      case DISK -> "for its own disk to finish a sync";
      case SURVEY ->
          nodes.isEmpty()
              ? "to learn whether its disk is current"
              : "for " + nodes + " to say whether its disk is current";
      case FETCH, COPYING -> "to copy the log from " + nodes;
      case ELECTION -> nodes.isEmpty() ? "for an election" : "for an election with " + nodes;
      case QUORUM ->
          "for a quorum to hold its log" + (nodes.isEmpty() ? "" : " (behind: " + nodes + ")");
      case APPLYING -> "to apply its log";
      case READMISSION -> "for " + nodes + " to readmit it";
      case CLOCKS -> "to learn the time from a quorum";
      case ARCHIVE ->
          "for %s or the archive's store to show that its disk is current, or for gavel vouch --no-old-disks"
              .formatted(nodes);
      case SETTLING -> "for " + nodes + " to serve, and to log who is absent";
      case NONE, UNRECOGNIZED -> "for something that this version cannot name";
    };
  }
}
