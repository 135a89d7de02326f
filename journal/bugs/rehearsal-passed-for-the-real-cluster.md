# A rehearsed backup passed for the real cluster

**Found by** separately run tests of the archive and of suspected bugs.

**How it showed.** A rehearsal kept the usual `--archive`. Every later restore took its copy, even with `--cluster` and the real id, so receipts were lost and a booked lot was on offer again. And a rehearsal with the real secrets file had a practice sale booked by a house's own receiver, which then refused the real cluster.

**Cause.** Every restore from a backup announced itself as its parent's heir, though it seals nothing. The same `cluster` secret passed for proof that it was real.

**Fix.** Only the operator knows, so `gavel restore FILE --take-over` says it. Without that, the copy names no parent and calls no house. A local cluster that is restored onto its own addresses cannot run beside the original, and is treated as before. `--cluster` follows only restores from the archive, so it also reaches a cluster that a backup has replaced. Where two could be meant, the command lists them.

**Cost.** A real restore that forgets the option calls no house until its ledgers get `--call-houses`. The command and each house's record say so.

**Tests.** `RehearsalGuardTest.aBackupsCopyCallsOnlyOnItsOperatorsWordEvenWithTheSameSecret` and `ArchiveRefusalTest.aClusterThatIsNamedIsNotMistakenForACopyOfItsBackup`.
