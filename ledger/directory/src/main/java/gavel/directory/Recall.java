package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Facts;

/** Chooses the entries by which a new owner, after a vouch, gives its replica what its copy has. */
final class Recall {
  private static final int STAGE_BYTES = 1 << 20;

  private final DirectoryRecords copy;

  /** How far this owner has staged its copy, or 0. If a page is lost, all is staged again. */
  private long staged;

  Recall(DirectoryRecords copy) {
    this.copy = copy;
  }

  /**
   * @param replica the replica's answer to the copy's pull
   * @param epoch that of the owner's token, which the last entry begins
   */
  Change next(Facts replica, long epoch) {
    Change.Builder change = Change.newBuilder();
    if (replica.getPartial()) {
      return change.setUnstage(true).build();
    }
    if (copy.rules().stagesRecalls() && copy.replaces(replica.getThrough()) && !copy.isPartial()) {
      long after = Epoch.of(staged) == Epoch.of(copy.revision()) ? staged : 0;
      Facts page = copy.pages(after, STAGE_BYTES);
      staged = page.getMore() ? page.getThrough() : 0;
      return change.setStage(Change.Stage.newBuilder().setAfter(after).setPage(page)).build();
    }
    Facts lost = copy.surplusOver(replica.getThrough());
    if (lost.getFactsCount() > 0) {
      return change.setRecall(lost).build();
    }
    return (copy.rules().liftsEpochs() ? change.setLift(epoch) : change.setRenew(epoch)).build();
  }
}
