package gavel.ledger.archive;

import static gavel.ledger.archive.ObjectNames.hex;

import com.google.protobuf.ByteString;
import gavel.consensus.ReleaseQuery;
import gavel.ports.ObjectStore;
import gavel.protocol.raft.Absence;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One node's reading and writing of the empty objects by which the store witnesses an absence. Each
 * side writes and then lists, so of a release and a claim, at least one sees the other. They are
 * never deleted, since a node may be cut off for any time. Every call blocks.
 *
 * <pre>
 * release-NODE            that node may have made a quorum with the absent
 * release-NODE-RENEWAL    likewise, after that renewal
 * claim-NODE-GENERATION   that generation may have been proven without them
 * probe-NODE              under the id 0, which no absence has: that node could write
 * </pre>
 */
record AbsenceRecords(ObjectStore store, ObjectNames names, String node) {
  /**
   * Writes the release, and returns the node's latest generation that has a claim, or 0.
   *
   * @param ifForgotten for a release that the store has had before: the present members. If it has
   *     lost this one, it may have lost theirs, so each is taken to have had one
   */
  long release(Absence absence, List<String> ifForgotten) throws IOException {
    if (!ifForgotten.isEmpty() && !hasOwnRelease(absence)) {
      // An empty mount point has forgotten nothing.
      requireOpen(absence.getStore());
      for (String member : ifForgotten) {
        if (!member.equals(node)) {
          store.create(
              new AbsenceRecords(store, names, member).ownRelease(absence), ByteString.EMPTY);
        }
      }
    }
    String claims = claims(absence);
    List<String> found = writeAndList(absence, ownRelease(absence));
    requireOpen(absence.getStore());
    return found.stream()
        .filter(name -> name.startsWith(claims))
        .mapToLong(name -> ObjectNames.parse(name.substring(claims.length())))
        .reduce(0, Math::max);
  }

  /** Whether the store has this node's release from the absence, as it was last renewed. */
  boolean hasOwnRelease(Absence absence) throws IOException {
    return store.list(names.absence(absence.getId())).contains(ownRelease(absence));
  }

  private String ownRelease(Absence absence) {
    String renewal = absence.getRenewals() == 0 ? "" : "-" + hex(absence.getRenewals());
    return releaseBy(node, absence) + renewal;
  }

  /** Writes the claim, and returns those of the members that have a release which counts. */
  Set<String> claim(int shard, ReleaseQuery query, long generation) throws IOException {
    Absence absence = query.absence();
    List<String> found = writeAndList(absence, claims(absence) + hex(generation));
    if (requireOpen(absence.getStore()).vouchedTokenOf(shard) > query.logTerm()) {
      throw new IOException("a vouch has gone on without this disk");
    }
    return released(query.present(), absence, found);
  }

  /** Fails unless a release could be written now. The object is the same each time. */
  Controls probe(String storeId) throws IOException {
    Controls controls = requireOpen(storeId);
    store.create(names.absence(0) + "probe-" + hex(node), ByteString.EMPTY);
    return controls;
  }

  /** An empty mount point answers too. */
  private Controls requireOpen(String storeId) throws IOException {
    Controls controls = Controls.read(store, names);
    if (!controls.hasPolicy(storeId) || controls.isSealed()) {
      throw new IOException("this node's --archive is sealed, or is not the cluster's");
    }
    return controls;
  }

  private List<String> writeAndList(Absence absence, String name) throws IOException {
    store.create(name, ByteString.EMPTY);
    List<String> found = store.list(names.absence(absence.getId()));
    if (!found.contains(name)) {
      throw new IOException("the store does not list " + name + ", which it has just taken");
    }
    return found;
  }

  private Set<String> released(Collection<String> members, Absence absence, List<String> found) {
    return members.stream()
        .filter(member -> hasRelease(member, absence, found))
        .collect(Collectors.toSet());
  }

  private boolean hasRelease(String member, Absence absence, List<String> found) {
    String first = releaseBy(member, absence);
    return (absence.getRenewalsConfirmed() == 0 && found.contains(first))
        || found.stream()
            .filter(name -> name.startsWith(first + "-"))
            .mapToLong(name -> ObjectNames.parse(name.substring(first.length() + 1)))
            .anyMatch(renewal -> renewal >= absence.getRenewalsConfirmed());
  }

  private String releaseBy(String member, Absence absence) {
    return names.absence(absence.getId()) + "release-" + hex(member);
  }

  private String claims(Absence absence) {
    return names.absence(absence.getId()) + "claim-" + hex(node) + "-";
  }
}
