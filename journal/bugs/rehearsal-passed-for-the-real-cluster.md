# A rehearsed backup passed for the real cluster

**Found by** separately run tests of the archive and of suspected bugs.

**How it showed.** A rehearsal kept the usual `--archive`. Every later restore took its copy, even with `--cluster` and the real id, so receipts were lost and a booked lot was on offer again. And a rehearsal with the real secrets file had a practice sale booked by a house's own receiver, which then refused the real cluster.

**Cause.** Every restore from a backup announced itself as its parent's heir, though it seals nothing. The same `cluster` secret passed for proof that it was real.

**Fix.** Only the operator knows, so `gavel restore FILE --take-over` says it. Without that, the copy names no parent and calls no house. A local cluster that is restored onto its own addresses cannot run beside the original, and is treated as before. `--cluster` follows only restores from the archive, so it also reaches a cluster that a backup has replaced. Where two could be meant, the command lists them.

**Cost.** A real restore that forgets the option calls no house until its ledgers get `--call-houses`. The command and each house's record say so.

**The archive had the same hole.** Its restore seals the store that it reads, so it was trusted if it had the original's `cluster` secret, of which the directory kept a fingerprint. But a copy's seal shuts nobody out, and a rehearsal with the real secrets file charged buyers.
Now it too needs the operator's word, `--call-houses`, which goes into the restore's plan. The fingerprint is neither written nor read.

| Option | Why not |
|---|---|
| Let `--take-over` be the word, as for a backup | With an archive it overrides two refusals. Every real restore would then switch those off, and a second rehearsal on one copy is told to add it |
| Trust a local cluster's own archive, at its own addresses | Every `gavel up` has the same ports, so a copy on another machine looks the same |
| Ask for the word for a local cluster's own backup too | Its signature and addresses show that the folder is the cluster's own, or a whole copy of it, which plain `gavel up` would run anyway |

The fingerprint also let a restore skip asking, through the store, whether the old cluster still runs. It now always asks, which adds 6 s, and finds a cluster that it cannot reach.

**Tests.** `HouseIT.staffGetPastARefusedEventAndARehearsalCallsNoHouse`, which now keeps the real secret, `RehearsalGuardTest` and `ArchiveRefusalTest.aClusterThatIsNamedIsNotMistakenForACopyOfItsBackup`.
