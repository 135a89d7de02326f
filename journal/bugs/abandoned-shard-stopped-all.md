# One shard with no quorum made a stopped node unproven in all

**Found by** a separately run test of [the rule about absences](../absences.md), which brought it.

**How it showed.** A fourth ledger died while its shards were being formed, and was drained. Later a second died, and a third was stopped for 12 s. Every shard then waited for a vouch, though the last ledger had run all along.

**Cause.** The node still held a replica of an abandoned shard, whose other voters were both dead. An absence had to be excused in every shard, or it was in none. Two dead nodes of five did the same.

**Fix.** The node gives up only the shards in which too few fellows speak for it. It keeps its generation, so silent peers' evidence against it still counts. The witness does not note that it has run until those replicas are unproven on disk.

Removing abandoned replicas would have mended only the case that was found.

**Cost.** A node now waits its 3 s for a silent fellow even if another has already said no.

**Test.** `AbsenceTest.aShardWhoseOtherMembersAreDeadCostsTheRestNoProof`, which failed before.
