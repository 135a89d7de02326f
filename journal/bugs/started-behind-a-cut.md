# A ledger that started behind a cut, beside a dead one, needed a vouch

**Found by** a separately run test of [the rule about absences](../absences.md).

**How it showed.** C was dead. A was stopped for over 10 s, and started while it was cut off from B. It became unproven, and the shards stayed stopped when the cut was mended, though B had heard it go and had run ever since.

**Cause.** A node gave its fellows [3 s to excuse it](long-stop-beside-a-dead-node.md), whether or not it could reach any.

**Fix.** That time counts only while it has a link to another ledger, or once one has answered. Until then it takes no part and leaves its witness alone, so to every fellow it is a node that starts later. The same answers excuse it as before.

I had feared that the verdict would undo a vouch that came meanwhile. But a vouch needs most of a shard's replicas running. Their links start the 3 s, and the command repeats itself until the shard has an owner.

**Cost.** A lone survivor no longer becomes unproven by itself. If `gavel vouch` is run before the replacements are started, it finds no shard waiting, and says to start them.

**Tests.** `AbsenceTest.aNodeThatComesBackBehindACutWaitsForItsFellowsWord` failed before. `aWaitBehindACutExcusesNothing` and `aLoneSurvivorThatStillWaitsForItsFellowsCanBeVouchedFor` guard the other side.
On real processes, with packets dropped for 10 s after the start, the shards stopped without the fix and went on with it.

**What remains.** With more than three ledgers, a node that reaches some other ledger but not the fellow still gives up after 3 s, since waiting keeps it out of all its shards. `aNodeThatComesBackInReachOfTooFewFellowsWaitsForTheDead` shows that. Waiting shard by shard was not tried.
[A cut before the stop](cut-before-a-stop.md) has no fix.

**An attempt at the larger cluster, which was not kept.** The replica still became unproven after 3 s, so that no other shard waited, but a fellow's late word gave its proof back if it had taken no message or vouch since. The pinned case then passed on three seeds.
It did not help a node that restarted again, or that was excused in no shard. It also gave Raft a second way to become proven, which the model lacks and whose three guards had no test. A mistake there would lose receipts, where today a rare double fault only waits for an operator.
