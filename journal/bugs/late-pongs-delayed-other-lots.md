# A crowd that answered pings late delayed the watchers of other lots

**Found by** a separately run stress test.

**How it showed.** 6,000 anonymous streams that answered pings after 0.3 s made a watcher of another lot see each bid a second
late.

**Cause.** The sweep waits up to 50 ms for each window of overdue pings, and all lots shared its one queue.

**Fix.** Audiences of 32 or fewer have a queue of their own, which takes turns with the other. Both are still paced.

**Cost.** A crowd's lap is longer while small audiences are busy, by at most as much again. A second large audience on the lane
still waits behind the slow one.

**Tests.** `ScreenTest.aSmallAudienceTakesTurnsWithACrowdThatWasQueuedFirst`.

**What did not work.** Distrusting clients that answer late was rejected: in real congestion all are late, and pacing would stop
when it is most needed.
