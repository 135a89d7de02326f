package gavel.ledger.archive;

import gavel.consensus.Raft;
import gavel.protocol.archive.ArchiveNote;
import gavel.protocol.archive.ArchiveNote.Tenure;
import gavel.protocol.archive.Run;
import java.util.ArrayList;
import java.util.List;

/**
 * The owners in a shard's history who may have written its last run, oldest first. Old disks use
 * the terms and indexes of the history that they lack, but never its streams' random ids.
 */
record Tenures(List<Tenure> all) {
  /** Beyond this, those in the middle of a long outage are forgotten. */
  private static final int MOST = 64;

  /** So many outlast a new run, for a store that comes back without it. */
  private static final int KEPT = 16;

  /** Those in the note, and the new owner's. */
  static Tenures after(ArchiveNote logged, Raft raft, long token, String stream) {
    List<Tenure> all = new ArrayList<>(logged.getTenuresList());
    if (!all.isEmpty()) {
      Tenure last = all.removeLast();
      long end = raft.commitIndex();
      while (end > raft.baseIndex() && raft.positionAt(end).getTerm() > last.getToken()) {
        end--;
      }
      all.add(last.toBuilder().setLastIndex(end).build());
    }
    if (all.size() >= MOST) {
      all.remove(MOST / 2);
    }
    all.add(Tenure.newBuilder().setToken(token).setStream(stream).build());
    return new Tenures(List.copyOf(all));
  }

  Tenure own() {
    return all.getLast();
  }

  /** Those to remember once the new owner has a run. */
  List<Tenure> latest() {
    return all.subList(Math.max(0, all.size() - KEPT), all.size());
  }

  /** Whether the run's writer came before all that are remembered. */
  boolean beginAfter(Run run) {
    return run.getToken() < all.getFirst().getToken();
  }

  /** Whether this history has the run's writer, for as far as that entry. */
  boolean cover(Run run, long index) {
    return all.stream()
        .anyMatch(
            it ->
                it.getToken() == run.getToken()
                    && it.getStream().equals(run.getStream())
                    && it.getLastIndex() >= index);
  }
}
