# After a restore by 0.5.0, a lot could be booked in two systems

**Found by** a separately run test of houses' recoveries.

**How it showed.** After a backup under system A, a lot settled in B, and the house returned to A. 0.5.0 restored the backup, and the admin gave A's URL again. After the upgrade, `gavel resend --house` booked that lot in A too.
Such a lot's adjustments also went to A. A restore of the same backup by 0.6.0 is right.

**Cause.** 0.5.0 merged the exports, so its log does not say which system booked a recovered close, and it took the next URL for the lost one. [The check by marks](unused-system-taken-for-the-lost-one.md) runs only while a recovery holds the house.

**Fix.** When a shard takes a house's earlier moves at the step to format 5, the URL after a lost address counts as a move. The lost address is then a former system: charges of the lots that closed under it wait, and `failure` gives the name for `replaces`.

**Cost.** One more `PUT` before those lots' adjustments or resends go, even if the URL was right.

**What remained in 0.6.0.** Both cases need a recovery by 0.5.0 that waived the house's marks.
If the admin gives no URL until after the upgrade, it is still taken for the lost one. And a lot that closed between that recovery and the `PUT` counts among the lost system's, though the new URL booked it.
From format 6 these lots are in doubt, and [the admin is asked](move-before-the-upgrade-charged-twice.md).

**Tests.** `ReceiverSwitchTest.aUrlThatWasTakenForALostOneBeforeFormat5GetsItsLotsOnlyOnAnAdminsWord` failed before the fix. `aUrlIsNotTakenForAnAddressThatStayedLostUntilFormat5` and the test after it have the other two.
