# A survey skipped a member whose removal has not committed

**Found by** the model of [a logged absence](../logged-absence.md), in a run that used none of that rule.

**How it shows.** D is replacing C, and all four vote.

1. A logs C's removal, and reaches nobody.
2. C stands in term 2, and gets B's vote. Its request to D is delayed.
3. B loses its disk. Its survey finds A's log the newest, and so asks only A and D. Neither knows of term 2.
4. A and B are a quorum of the new voters. They elect a leader in term 2, and commit.
5. D gets the request. C has three votes of four, and leads term 2 as well.

**Cause.** `Recovering` waited for the members of the newest log. A forgotten promise may have been made to a member of the membership before it, which can still win while the change is uncommitted.

**Why it lasted.** The model's searches with changes of members let only replicas 0 and 3 stand, and ask everyone in one order, which reaches C before A.

**Evidence.** `raft 4 3 2 3 FAULTS=1 STANDERS=5 VICTIMS=2 CHANGES` is unsafe in the unchanged model, after 11,439,965 states.
`UncommittedRemovalTest` failed with "two leaders in one term". It was not tried on real processes, where D's link must hold the request for as long as B takes to start.

| Option | Verdict |
|---|---|
| Also ask the former voters, unless the change is known to be committed | Safe, but the commit index is not stored. After a power cut a long-committed removal can look uncommitted, and the shard would wait for a node that was drained and switched off |
| A candidate drops the vote of a node of which it learns a later generation | It adds no wait, but rests on [a link's order](../lives.md), and was not modelled |
| **Ask them unless the change is known to be committed, or nobody would vote without it** | Chosen |

**Fix.** A reply names the members from before a change that its sender does not know to be committed, and the survey waits for those voters too. It does without them in three cases:

- The directory lists the new members.
- A vouch has raised the term above any that a forgotten vote can win.
- Every other former voter that answers holds the change, and its last entry is of the surveyor's term. None of them will then vote for a log without the change, and an earlier vote would show as a later term.
  The former voters must be an even number, as they are in every move, so that the removed one and a damaged minority are no quorum.

The last entry's term matters as in Figure 8 of Raft's paper: a log that holds the change can still be older than that of a later leader who lacked it. That is by reasoning, since it takes more terms than the model has.

**A wrong guess.** I expected a laggard to mend things by itself, since its own survey passes and it then holds the change. But the others kept its first answer for as long as their round waited for the dead voter. A round that awaits only removed voters now begins again.

A separately run review found no hole in that. It did find a needless wait, since only the newest log's holder was asked whether the change had committed. Now any log of the same last term may show it.

**What it costs.** A shard that has no proven quorum can wait for a dead voter that it has removed, or for a vouch that names it, if no disk and no directory shows the commit. It also takes one of these:

- One survivor lacks the change while another has lost its disk. That cannot be told from the failure above.
- The term rose without an entry, or only a new leader synced its first. The review reproduced both.
- The shard shrank from an odd number of voters.

The commit is [now synced at once](../waits-beside-an-absence.md#other-leads), so that window is one sync.
Replies of 0.6.0 name no former voters, so the fix holds once the ledgers are upgraded.

**Tests.** `UncommittedRemovalTest` has the failure and two power cuts that must not wait. The model asks in a second order, which is safe in 8,175,662 states, and unsafe after 2,771,190 with `SKIP_REMOVED`.
