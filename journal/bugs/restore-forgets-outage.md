# A restore forgot an outage that was under way at the backup

**Found by** a separately run test of the operator's tools.

**How it showed.** A lot fell due while no gateway reached its owner, and a backup was taken. The cluster held the lot open; the restored one sold it at its old price.

**Cause.** Such a gap is logged when it ends. Until then it is only the time up to which the shard has heard, and the restore paused sales at the backup's stamp instead.

**Fix.** It pauses them at that time, as a vouch does. The step to format 3 shares the restore's entry, since an entry before it would have made those ends final.

The first version of the fix gave the time back twice if the restore's entry also recorded a gap: once for the gap, and once for a pause that began with it.
`GapsTest.aRestoreOutranksEveryVersionAndHoldsSalesUntilStaffResume` caught that. Such a pause now begins where the gap ends.
`gavel restore` could not reach it, since its entry has the backup's own stamp.

**Cost.** None.

**Tests.** `LostHistoryTest.aLotThatFellDueInAGapAtTheBackupGetsItsTimeBack`.
