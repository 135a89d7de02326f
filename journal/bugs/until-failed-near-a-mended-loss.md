# `--until` failed near a loss that had been mended

**Found by** a separately run test of the archive.

**How it showed.** The store lost 3 s, and the shards took new snapshots. A restore to a time within the loss, or seconds before it, failed as damaged even with `--accept-gaps`.

**Cause.** The write that reveals a loss lands behind the hole, so the old run seemed to go on. The reader threw at the hole without handing over the entries that it had just read, so the loader never saw that the time had passed.

**Fix.** Where a later snapshot follows, a run ends before its first missing entries. A time after that is an ordinary gap, which is named and can be accepted. The reader hands over what it has before it reports a hole.

**Test.** `ArchiveRollbackTest.aTimeBeforeAMendedLossIsWholeAndOneWithinItIsAGap`.
