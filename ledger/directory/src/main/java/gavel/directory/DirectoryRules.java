package gavel.directory;

import gavel.ports.Region;

/** The features of the format that the cluster has agreed on. */
record DirectoryRules(int format) {
  /** The log says when every shard's sales have been listed again after a recovery. */
  boolean logsReconciliations() {
    return format >= 4;
  }

  /** An epoch begins without rewriting the facts. See {@link Renewal}. */
  boolean liftsEpochs() {
    return format >= 4;
  }

  /** A claim fails if its new prefix covers ids that a recorded one can give. */
  boolean guardsClaims() {
    return format >= 4;
  }

  /** A node's record names its cell. */
  boolean hasCells() {
    return format >= 4;
  }

  /** A sale's record says whether it is finished, and public. */
  boolean relistsSales() {
    return format >= 4;
  }

  /** A node's record says whether it has no archive. */
  boolean knowsArchives() {
    return format >= 5;
  }

  /** A copy of a later epoch is recalled through a {@link StagedCopy}. */
  boolean stagesRecalls() {
    return format >= 5;
  }

  /** The directory may leave its cell, to have replicas in several. */
  boolean spreadsDirectory() {
    return format >= 6;
  }

  /** A house can revoke everyone, so its other revocations may be refused. */
  boolean capsRevocations() {
    return format >= 6;
  }

  /** A shard that is bound to a home takes sales by that, as well as by where its replicas are. */
  boolean placesByBinding() {
    return format >= 7;
  }

  /** Records say which of the ids that were placed are profiles, or drafts that were deleted. */
  boolean tellsWhatIsNoSale() {
    return format >= 7;
  }

  /** A node's record names its region, and a sale is placed only in its home. */
  boolean hasRegions() {
    return format >= Region.FORMAT;
  }

  /** A house gets a salt with its first sale. */
  boolean keepsSalts() {
    return format >= 7;
  }

  /** A house's home is recorded with the keys of its changes. */
  boolean keepsHomesKeys() {
    return format >= 7;
  }

  /** A revocation of everyone keeps the keys of those that it supersedes. */
  boolean keepsSupersededKeys() {
    return format >= 7;
  }

  /** A revocation of everyone can leave bidders' revocations in force. */
  boolean keepsRevokedBidders() {
    return format >= 7;
  }
}
