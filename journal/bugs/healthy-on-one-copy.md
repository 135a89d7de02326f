# One copy of three counted as healthy

**Found by** a separately run test of a restore.

**How it showed.** With three replicas wanted and only the restored node running, `gavel status --check` passed. The restore's own advice is to resume sales on
that word, and their receipts then rested on one disk.

**Cause.** The status took the smaller of the policy's replicas and the number of known nodes, and a restored directory knows one node.

**Fix.** Healthy means the policy's number. A restore also writes a quorum of that number into the policy, and an owner with fewer voters answers every command
with 503 `recovering`. Restored sales are paused, so nothing closes meanwhile. `gavel restore --replicas` is for a cluster that is meant to be smaller.

| Option for the hold | Verdict |
|---|---|
| Prolong the hold for bookings | Rejected on paper. It ends in three places, and a restore with incomplete bookings never has it |
| Refuse commands in any shard with too few voters | Rejected on paper. A sole founder wants three replicas by default, and is documented to work |
| The same, in any cluster that was ever restored | Rejected on paper. A single node that an earlier release restored would stop at its upgrade |
| A number that the restore writes into the policy | Chosen. It also covers shards that are made after the restore |

A vouch lifts the hold from the shards that it covers, since it is the operator's word to go on with the disks that there are.

**Wrong guess.** `gavel up --ledgers 1` was thought to want three replicas. It already chose one, and a test now says so.

**A mistake in the first fix.** An owner that had not yet read the directory gave the same 503. A simulator's seed met that in a cluster that had never been
restored: a vouch had raised the epoch, and a power cut then took the owner's copy of the directory. Such an owner now leaves the command with the gateway,
which sends it again. Only that seed showed it, and no script covers it.

**Cost.** A single node that was founded with the default of three is no longer called healthy. It serves as before.

**Tests.** `SurveyTest` and `RestoreTest.aRestoredShardTakesNoCommandUntilAQuorumOfItsReplicasHasIt`.
