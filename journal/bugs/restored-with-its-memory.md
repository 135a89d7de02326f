# A node whose witness went back with its disk was believed

**Found by** the design of [the witness](../witness.md), which left it out. **Mostly fixed.**

**How it showed.** A was put back to a snapshot, memory and all. C had missed the last bid and B was down. A and C elected an owner, and a bid of 20 got a receipt on a lot that stood at 1000.

**Cause.** The witness went back too, and the life was the same, so nothing said that A had forgotten anything.

**A wrong argument.** This was said to have no fix, since A and C would hold the same bytes if A had only been paused. A separate review saw that this is true only if C last heard from A
before the snapshot. In the script, as with any snapshot that is hours old, C had heard from it since.

**Fix.** Each batch of the log counts the batches with saves so far, and pulses give the synced count. A peer keeps the highest for each life, and states it in the first message of
every link. A trusted disk never has fewer, so a node that does begins a new life, unproven, before it reads anything else from that peer.

**Cost.** A few bytes in each batch and pulse, and an entry for each fellow member in at most ten batches a second. There is no extra sync.

**Test.** `RestoredMemoryTest.aNodeWhoseWitnessWentBackTooIsFoundOutByAnyPeerThatHeardItSince`.

**What remains.** No fix exists if C was already away at the snapshot. Take two runs in which B then falls silent. In one, A was paused. In the other, A and B committed a bid and A was
put back to just before it. A and C hold the same bytes in both. They must go on in the first, so they lose the receipt in the second. `testing/known-issues/restored_with_its_memory.py` shows it.

A third reader found no gap in that. A witness could note its own file's identity, but that would catch only the script's copying, and no real snapshot. A hypervisor's generation id would tell the runs
apart, but not every machine has one, and it was not tried.

One narrower gap is closed. Only the restored node compared the counts, so a restored owner could send entries in the round trip before it was told. A peer now ignores a link until a pulse on it gives a count that is
high enough, or a new life. Only a link's first pulses are judged, since two links can deliver theirs out of order; at worst a sound node's new link is ignored until its next pulse, within 100 ms.
`TwinTest.oneThatHasSyncedLessThanItOnceSaidIsNotHeard` shows it. The race itself was found by reading, and was not run on real processes.

Two narrower gaps could be closed, at a price. A peer that restarts knows the count only as of its own last sync. A restored node that makes up the difference before it meets a peer passes.
`RestoredMemoryTest.itsClockShowsItToAPeerThatForgot` shows the first, with a peer whose disk has stalled since the snapshot. No test shows the second.

## A second attempt: wait in both runs

The argument above says that A and C must go on if A was only paused. They need not. They already wait if A has rebooted, and a wait costs only time.

- **A node that finds a gap of 10 s in its own running, on either clock, begins a new generation.** It looks at each tick and before each peer's message, so before it can vote or count an acknowledgement.
  With an owner about, it is readmitted within a round trip. `AbsenceTest.aNodeThatHasSleptLongFormsNoQuorumWithOneThatWasAwayAllAlong` shows the wait.
- **A witness notes its inode.** That catches a witness folder that was restored from a copy of files, as with a container's volumes. The script did just that, and no longer showed the bug. It now puts the bytes back in place.

**Cost.** If one ledger of three is lost and another is frozen for 10 s, or has its clock stepped forward by that much, the shard waits for the third or for a vouch.

**A regression,** found by a separately run attempt to break this. A cluster's only ledger, with the default of three replicas, never served again after a pause of 12 s, since nobody could prove it.
A node that is the only voter of all its shards is now exempt. `AbsenceTest.aLedgerThatIsAloneGoesOnAfterALongSleep` shows it.

**Still open.** A guest's clocks may carry on from the snapshot until something corrects them, and a ledger that was not running sees no gap.

| Also considered | Why not |
|---|---|
| Distrust the disk when a peer's clock is far ahead | That is how an uncorrected guest would know. But for its first 100 ms it takes its dead links for live ones that agree with it, and an owner commits in that time. And one wrong clock would make every sound node unproven |
| Distrust it after any long time down | Two crashed ledgers of three would then wait for the third, which is what the witness is for |
| The hypervisor's generation id | No virtual machine was at hand to try it on |

## A third attempt: let the peer notice

The bug needs a peer that has not heard A since the snapshot. That peer's clock is sound, so [its own absence](../absences.md) now makes it unproven, and the two wait for B. This needs nothing from A's clocks, and covers a ledger that was not running in the snapshot.
On real processes, the script with 8 s more before the return no longer got a receipt.

**Still open.** The script as it stands does everything in a few seconds, and still shows the bug on a fast machine, so it is played by hand. So would a peer that kept running behind a cut,
or one whose disk stalled and that then restarted. Closing those too would make every restart, or every lost link, beside a dead node wait for an operator.

## A fourth attempt: the machine's clock

Every argument above compares bytes, and forgets that the two runs differ in time. A machine's monotonic clock runs on while a process is stopped or paused, but it is part of what a snapshot saves. After a restore it is behind by all the time that was undone.

- Heartbeats give that clock. A peer logs one reading beside its own clock, and opens each link by saying the least that the other's can now read. A node that is over 500 ms behind that begins a new generation.
  An old reading is as good as a new one, so this works for a peer that was cut off, was down, or had a stalled disk.
- A node sends no entries on a link before it has read that message.
- Each start replaces an empty file beside the witness, which notes its inode. That catches folders that are put back in place, as the script did, where no clock goes back.

| Also considered | Why not |
|---|---|
| The restored node compares a peer's clock with its own old reading | A reading that was delayed looks like lost time, so a busy machine would raise false alarms. In the peer's direction, a delay only weakens the bound |
| Wall clocks | They are stepped and corrected |
| Replace the witness itself at each start | A second process, started by mistake, would leave the first writing to a deleted file, and a stale mark in force |

**Cost.** About 30 bytes for each fellow in at most ten batches a second. A machine that is suspended with its clock stopped looks restored, so beside a dead ledger it needs a vouch. So may one whose clock is slewed by over 0.1% and 500 ms while it is out of touch.

**Tests.** `RestoredMemoryTest`, of which seven cases failed before. `RestoredMemoryIT` replaces the script, and puts a real ledger's clock back with a time namespace. No real hypervisor was at hand.

**What is left** is a restore that no clock shows: the hypervisor moves the monotonic clock on, or the time undone is under 500 ms plus 0.1% of the time for which the peer was out of touch. [No rule can tell that from a crash](../what-waiting-cannot-fix.md).
