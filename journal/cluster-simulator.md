# The cluster simulator, and what it found

**Problem.** The Raft core has its own simulator, but the promises also rest on what surrounds it: the
shared sync, the witness, snapshots, timers, settlement, the directory and the router. Their bugs need
several faults at once, which real processes meet too slowly and never repeat.

## Choices

**Judge from outside.** The checks use only what clients were told, what the receiver booked, and the
histories read back through the router. The exception is the last step, which compares replicas' bytes.
Checks on internal state would catch a bug sooner after its cause, but would share the code's
assumptions and break with each refactoring.

**A few kinds of fault in each run.** A seed enables a fifth, a half or all of the kinds. With all of
them always on, the cluster would spend most of a run unable to do anything worth checking.

**Patches, not switches.** A planted bug is a patch compiled ahead of the real class, so production
code has no way to turn a rule off. The price is that a patch goes stale when its line changes.

**Minorities that move.** Disks are lost on a minority of machines, but once every replica is proven
and level, it may be another minority's turn. One run can so wipe every disk in turn.

## Passing proved little

The first 2,000 seeds all passed, which said more about the simulator than about the code. Planted bugs
measured it. These are the first failing seeds; each is one sample, and moves with any change:

| Planted bug | Faults at random times | With a fault aimed at it |
|---|---|---|
| Answer before the sync | 846 | 20, 66, 4 |
| A follower acknowledges before its sync | 3,659 | 63, 715, 307 |
| Reads skip the quorum | 52, then none in 5,000 | 92 |

The first two need a crash in the millisecond or so between an answer and its sync, so one fault now
stops every node at the moment that a bid is answered. The third needs a replaced owner that has not
noticed, and a gateway that has not either; seed 52 was luck, which showed only when an unrelated
change reshuffled the seeds. One fault now builds just that.

Line coverage over 1,500 seeds, measured once with JaCoCo, was 95% of `consensus`, 94% of `ledger`, 86%
of `directory`, 85% of `routing` and 67% of `auction`. It showed that no request ever raced a sale's
creation, and that nothing read server time; both were added.

## The bug that it found in the product

**A shard could hang for good after losing one disk.** The directory marked a new shard as formed, and
ready for sales, once it had an owner. One founder's disk had stalled, and it lost power having synced
nothing of the shard. Another founder's disk was then rolled back. Recovery rightly refuses to go on
when most voters are blank, and the directory no longer told anyone to found the shard. No receipt was
lost, but the shard never had an owner again. A shard now counts as formed only when every founder is
proven and holds its log.

It turned up by accident, as the "catch" of a planted bug that could not have caused it. A planted bug
that trips an unexpected check is worth reading.

## Failures that were the simulator's own

Each was traced to its cause before the model was changed.

| Seed's symptom | Cause | Change |
|---|---|---|
| A recorded refusal was lost | Just after a blackout no replica knows a commit, which was mistaken for "all level", so both copies were rolled back | A shard that has ever had a term must have an owner to count as whole |
| A cluster never formed | Likewise before the first election: every founder lost its disk and its founding flag | The directory must have an owner |
| A stamp lagged true time by 2 s | Two of three nodes were up and one had a slow clock. Shard time takes the slower, by design | Stamps may lag (by under 1 s when no clock is stepped) but never lead; wrong clocks now stay wrong in half the cases, and lots must still close |
| A screen stayed behind | A late update vanished in a cut while its link lived on. TCP cannot do that, and the protocol does not repair it | It arrives after the cut, or the link breaks |
| An error with one bad machine | The owner rebooted in 150 ms and was re-elected, while the gateway waited 2.5 s on the old connection. A real machine answers with a reset | The model resets after a second |
| A healthy disk looked damaged | A deletion outlived one power cut and was undone by the next, after the node had reused the space's number | What outlives a crash is durable, as with RocksDB and no log of its own |

The last two mark real assumptions. A single connection that is silently dropped, with its owner
healthy, takes up to 2.5 s to notice, which is now longer than the router's 2.3 s of patience, so a
bid can get an error for it. And the ledger needs whatever it reads from the state
database at start-up to be durable.

The run of 100,000 seeds was started four times: three ended on rows of this table, and the fourth is
the one in [docs/testing.md](../docs/testing.md).
