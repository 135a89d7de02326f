# An owner resigned as a slow spell ended

**Found by** `SlowDiskTest.nobodyIsReplacedWhenABareQuorumTakesOverASecond`, whose seed 0 began to fail.

**How it showed.** One of three ledgers was dead, and each sync took 1.1 s for 20 s. Two shards changed owner 1.1 s after the disks had recovered. Nothing was lost.

**Cause.** A leader that is 1 s into a sync assumes that the voters it cannot hear are well, and resigns unless one that it hears is about as slow. It looked only at each peer's last report. When the spell ended, the peer finished a quick sync while the leader was still in its last slow one, so the peer and the dead node passed for a faster quorum.

**Wrong guess.** The test had passed in 0.7.0, so the new work on absences and flushes was suspected. But 0.7.0 fails 12 of seeds 0 to 59, none of them among the test's six. Later changes only moved the syncs of seed 0 into that window.

**Fix.** `DiskHealth.mayBeAloneStalled` goes by the longest sync that each peer has reported since the leader's own began. Once that has taken 5 s, only the last reports count, so a peer's long stall cannot excuse a hung disk for twice as long. Before, 6 of seeds 0 to 30 failed. Now seeds 0 to 59 pass.

| Option | Verdict |
|---|---|
| Remember a peer's slow report for 1 s | The leader's last slow sync can outlast that. Not built |
| **Compare both disks over the same time** | Chosen |

**Cost.** An owner whose disk hangs, while it cannot hear some voters and the others have just been slow, resigns after twice their slowest sync and within 5 s. That was 1 s. An owner that hears a whole faster quorum resigns as before, even at the end of a spell.

**Tests.** That test is unchanged. `DiskHealthTest.aSyncIsNoStallBesideAPeerThatWasAsSlowDuringIt` and `aPeersPastStallExcusesNoSyncOfFiveSeconds` failed before.
