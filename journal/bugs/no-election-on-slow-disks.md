# On slow disks, no owner was ever elected

**Found by** a separately run test that hung an owner's disk while the other two took 700 ms a sync.

**How it showed.** On three real ledgers, with `strace` delaying syncs, no bid got a receipt in the 30 s after the owner was killed
or its disk hung. With one node down and the others at 1.1 s, the owner resigned and nobody followed it.

**Causes.** Each is enough for some disks.

| Cause | Fix |
|---|---|
| A candidate timed out before a voter had synced, and then ignored that vote | It counts that term's votes while it canvasses again. The model's candidates always did |
| A voter's backing ran out before its vote had left, so it helped the next candidate | Its timers stop until the vote is synced |
| A voter saved its vote again for each repeated request. Its answers to heartbeats waited for that, so the winner resigned | It saves the vote once |
| The weaker of two candidates waited 300 ms for the stronger, which was still syncing. Among a bare quorum every vote was split | After the wait it must win the pre-vote again |
| A node that was 1 s into a sync resigned, did not stand and refused pre-votes, even if no quorum could do without it | It does so only if a quorum of the others is heard to be twice as fast |

With the fixes, the first receipt came 4.2 s after the kill and 5.9 s after the hang. With a node down, no owner changed and 14 bids of 14 got receipts.

**Wrong guess.** The first three and the last looked complete. The simulator found the fourth, with five replicas of which three could vote.
A timeout that doubles was not built: each failed round costs three syncs.

**Cost.** A candidate that has waited for a rival in vain needs one more round trip.

**A regression,** found by a separately run test of the fix. The last row kept a hung owner that could not hear one follower, though both followers were sound, and its heartbeats
stopped their election. An owner now takes voters that it cannot hear to be fast: `aHungOwnerIsReplacedThoughItCannotHearSomeFollowers`.

**A gap,** found by a separate reading and shown on real processes. Of five, one was down and one unproven, and the longest log was on a slow disk. That node left the election to a faster quorum
that needed the unproven node, so nobody won. A follower cannot know who is proven, so it now stands anyway after 5 s with no owner: `theLongestLogOnASlowDiskWinsIfAFasterQuorumNeedsAnUnprovenNode`.
That reading also found that no test noticed a vote of the term before, which `aLateVoteDoesNotCountInTheNextTerm` now does.

**Tests.** `SlowDiskTest.slowDisksElectASuccessorAndKeepIt` and `nobodyIsReplacedWhenABareQuorumTakesOverASecond`, and four in `SlowVoteTest` from
`aVoteWhoseSyncOutlastsTheTimeoutStillCounts` on. `ElectionTest`'s split votes were set up by the fourth cause, and now begin with two hand-overs.
The storms do not notice a pre-vote that is counted as a late vote, so `aLateVoteAndAPreVoteMakeNoQuorum` does.

**What remains.** A bid may wait for two syncs, so from about 1.15 s a sync many get 503 and must be retried.
With one of three nodes dead, a later test saw a failover take 17 s at 1.2 s a sync, and no receipt in 25 s with one disk at 2.5 s. The simulator then ran both, with 12 seeds each and 50 bids a second.
The election is not the cause: it took about four syncs, which is 4.3 to 5.5 s and 9.6 s. No bid was then answered in 40 s. A gateway waits 2.3 s, which is less than two syncs of 1.2 s or one of 2.5 s,
and a retry also waited for an entry to commit. While an entry has been in flight for 0.5 s, a known answer is now confirmed by a round of heartbeats, as a read is.
In `retriesAreAnsweredThoughEveryCommitOutlastsThem`, bids that were retried had their answers in 5.3 s at 1.2 s a sync, and in 7.7 and 8.1 s at 2.5 s. Before, they were still waiting after 60 s. This was not run on real processes.
Always doing so would take a storm's retries out of its batches and its credit. The election's four syncs remain.

**A second gap,** found when new messages shifted that test's seeds. The slow node won, and resigned a second later because three other disks were fast, though it knew that one of those nodes was unproven.
Nobody else could win without it, and it stood again between two syncs, so the shard could go without an owner for minutes. That happened in 2 of 40 seeds, and in 1 of 240 on an earlier build. A leader now leaves out the
voters that it knows to be unproven, and so stays until it has readmitted them. All of 320 seeds then had their owners in under 7 s, where most had taken 10.
A separate reading asked whether a hung leader would now stay for ever, since it cannot readmit anyone. It does not: its guess about voters still counts the unproven one, at once or after 5 s, and
that voter then proves itself by a survey. `aHungOwnerIsReplacedThoughTheOthersNeedAnUnprovenVoter` holds it to that.
If the disk hung before it had synced that voter's new generation, its node may not answer the survey, and the shard waits for the disk. That is two faults among three replicas, and no resignation can help.

**A third gap: terms that were won and thrown away.** With four of five left, a second node stands while the first is silently syncing its vote. The loser and the quicker voter then make a quorum of pre-votes
before the slower voter's vote is synced, so the winner starts the next term, and it all happens again. A trace that counted such terms found 568 in 100 simulated failovers. A candidate also dropped its term if its own vote's sync made its disk count as stalled.

A voter that is syncing is as silent as a dead one, so no rule at the candidate alone can tell whom to wait for. A voter now answers a repeated request with a *pledge*, which states no term and so need not wait for the disk.
A candidate whose votes and pledges make a quorum keeps its term and refuses pre-votes. Pledges move only timeouts. They stop when the disk counts as stalled or after 20 timeouts, so a hung voter blocks nobody for good.
An election on sound disks sends none. A pledge is the existing `busy_ticks` message, which a candidate of 0.4.0 ignores.

Simulated seconds from the owner's death until every shard has one, as the mean, the p90 and the longest of 100 seeds. A run was stopped at 60.

| Replicas left | Syncs | Before | After |
|---|---|---|---|
| 4 of 5 | All 1.2 s | 18.4, 46.0, 60 | 4.8, 6.8, 7.4 |
| 4 of 5 | Each 0, 0.4, 1.2 or 2.5 s | 9.7, 19.3, 60 | 6.9, 12.8, 32.3 |
| 3 of 5 | The same mixture | 8.7, 13.4, 28.2 | 8.6, 13.4, 28.2 |
| 2 of 3 | The same mixture | 7.1, 12.7, 13.5 | 7.1, 12.6, 13.5 |
| 2 of 3 | All 1.2 s | 4.5, 5.0, 5.2 | 4.5, 5.0, 5.1 |

The two runs of about 30 s were not traced.
