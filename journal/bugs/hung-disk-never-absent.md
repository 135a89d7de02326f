# A ledger whose disk hung was never logged as absent

**Found by** a separately run test.

**How it showed.** C's syncs hung. A shut down cleanly 15 s later and came back, and every shard waited for C. The status named no node.

**Cause.** Absences went by peer heartbeats, which C still sent. C could not sync A's new generation, so it answered no survey. With no archive, its replies also kept B in office, though it could not help to readmit A.

**Fix.** `Silences.stalledFor` is the time since a node was last running with a disk that syncs. Absences, releases and leaves go by that. A node that keeps starting and never finishes a sync counts too. A leader that could readmit a voter only through a stalled one resigns, so that the voter surveys. The status names the node. On real processes, bids resumed 1.1 s after the reboot.

**Cost.** A disk whose syncs take over 5 s is logged as absent, and stays so until they take under 1 s.

**Tests.** `ServingQuorumTest.aNodeRebootsBesideOneWhoseDiskHangs`, `aNodeThatKeepsStartingAndNeverSyncsIsAbsent` and `aDiskThatSyncsAgainEndsItsAbsence` failed before.
