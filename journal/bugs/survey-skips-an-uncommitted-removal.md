# A survey skips a member whose removal has not committed

**Found by** the model of [a logged absence](../logged-absence.md), in a run that used none of that rule. **Not fixed.**

**How it shows.** D is replacing C, and all four vote.

1. A logs C's removal, and reaches nobody.
2. C stands in term 2, and gets B's vote. Its request to D is delayed.
3. B loses its disk. Its survey finds A's log the newest, and so asks only A and D. Neither knows of term 2.
4. A and B are a quorum of the new voters. They elect a leader in term 2, and commit.
5. D gets the request. C has three votes of four, and leads term 2 as well.

**Cause.** `Recovering` waits for the members of the newest log. A forgotten promise may have been made to a member of the membership before it, which can still win while the change is uncommitted.

**Why it lasted.** The model's searches with changes of members let only replicas 0 and 3 stand, and ask everyone in one order, which reaches C before A.

**Evidence.** `raft 4 3 2 3 FAULTS=1 STANDERS=5 VICTIMS=2 CHANGES` is unsafe in the unchanged model, after 11,439,965 states.
`experiments/logged-absence/UncommittedRemovalTest.java` fails on the unchanged core with "two leaders in one term". It was not tried in the simulator or on real processes, where D's link must hold the request for as long as B takes to start.

| Fix | State |
|---|---|
| Also ask the former members, unless the change is known to be committed | Safe in the model, as `ASK_REMOVED`, where a replica knows every commit. A reply would have to name them. After a power cut, a disk may not know that a dead node's removal committed, and would wait for it |
| A candidate drops the vote of a node of which it learns a later generation. D has heard of B's, and says so before its own vote | It adds no wait. Not modelled, and it rests on [a link's order](../lives.md) |
