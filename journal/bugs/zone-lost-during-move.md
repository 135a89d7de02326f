# Losing one zone of three during a move stopped a shard

**Found by** a separately run test of replication.

**How it showed.** Six ledgers stood in three zones. `c1` was being drained to `c2` when zone c failed. One shard answered `no_quorum` until the zone returned, though zones a and b were whole.

**Cause.** A move promoted the newcomer, and removed the leaver on a later order. In between there were four voters, two of them in one zone, and a majority was three.
That usually lasts 125 ms, but as long as the directory has no owner, or the archive's store is down.

**Fix.** Joint consensus, for just this case. The promotion names the newcomer and the leaver. Until one of them is removed, a quorum is a majority of the voters without the one, and also of those without the other. Zones a and b are both.
Every count of votes, acknowledgements and reads already went through one function, so the core changed little.

| Other way | Why not |
|---|---|
| Remove first, then promote | Two voters in between, and the loss of either's zone stops the shard |
| Swap them in one entry | `{b, c1}` and `{a, c2}` would be two quorums with nobody in common |
| Have the leader remove the leaver at once | That shortens the window and leaves it open. And the removal waits for the archive on purpose |

Two details. From a joint membership only its halves, or a plain majority of all four, have quorums that meet its own, so any other change goes through that majority first.
And a shard's clock is set by a quorum of its voters' clocks, which now leaves the newcomer out. Otherwise two zones could have elected an owner that never learnt the time.

A node of 0.5.0 would read four plain voters, and might as leader take a step that is not safe from here. So it needs format 5.

**What is left.** [A move of two voters](move-of-two-voters.md) was fixed later. The model in `testing/model` has no joint step.

**Tests.** Three cases in `MembershipTest`. The seeded storms of `StormTest` now name a voter to be replaced in their promotions, so their runs differ from before.

With 20,000 seeds in place of the gate's 1,000, one storm failed: seed 2318 of five replicas that grew from one. Its trace has no joint membership. The founder went back to a disk that named only one learner, that learner was wiped,
and no other member reached either before they had formed a group. That is the open bug of [old disks that name none of today's nodes](old-disks-of-moved-shard.md).

The script that found it failed again after the fix, in its second round, which it had never reached before. Its first round had drained a node while the rest of that zone was down, so some shards had two replicas in one zone, and it did not wait for them to spread again.
With that wait it fails in the first round on 0.5.0, and passes all three now.
