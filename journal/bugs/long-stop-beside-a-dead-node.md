# A stop of 10 s beside a dead ledger needed a vouch

**Found by** a separately run test of [the rule about absences](../absences.md), which brought it.

**How it showed.** One ledger of three was dead. Another was paused, or restarted slowly. It came back unproven, and its shards waited for the dead one.

**Cause.** The rule asked nobody. An absent node may have missed a vouch, but a fellow that ran all along has not: a vouch needs every member that it does not name as lost, and those must be powered off.

**Fix.** After an absence a node closes its links, and takes no part until the first messages of new ones have come. In those, a fellow gives the node's own clock as of its last heartbeat before the silence, provided that the fellow has run ever since.
If that is within 1 s of when the node left, and such fellows make a quorum with it in each of its shards, it goes on in the same generation. Otherwise, or after 3 s, it becomes unproven as before.

Becoming unproven first, and being let back in afterwards, would have been simpler. But the new generation would have outranked the peers' evidence that the node had run elsewhere, or gone back.

**A wrong first version** took any heartbeat for an answer. One that had waited in a link through the pause said nothing of an absence, and counted as a no.

A separately run test then paused a node for 4 s more, just after it had woken. That used up the 3 s, which now count only while the node runs. `AbsenceTest.aSecondPauseDoesNotUseUpTheTimeForAnswers` shows it.

**Cost.** A lost node that was stopped can rejoin another that was named as lost and never stopped. That is the [running lost majority](lost-majority-returns.md) again, by one more road.

**Tests.** `AbsenceTest.aLongStopOrPauseBesideADeadNodeNeedsNoVouch`, and `twoNodesWhoseLongPausesOverlapWaitForTheThird` for the other side.
