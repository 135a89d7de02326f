# One slow clock set a shard's time after a restart with one node down

**Found by.** A second separately run test of the record.

**How it showed.** One clock of three was an hour slow, another node was down, and the two restarted. The shard's time lagged
by as long as it had been idle, and a lot took a bid 12 s after its end.

**Cause.** From two readings a clock starts at the lower, and then any time between them is left alone.

**Fix.** While the readings that set it are 2 s or more apart, a new owner passes over those that are behind the log's last
stamp, and starts from the lowest that is not.

**Cost.** If the shard was idle for longer than the clock is wrong, nothing shows which of the two is right. It then runs
late, never early, until the third returns, and its bidders count down by that same time.

**Test.** `ShardClockTest.aClockThatIsBehindTheLogDoesNotSetTheTimeWhileOneReplicaIsDown` and `aFastClockDoesNotSetItEither`.

**What remained.** Two clocks read T and T plus an hour, and the log is older than both. That is one slow clock at the later time, or one fast clock
at the earlier, and the two replicas see the same. Choosing the later would close lots early, which cannot be undone. Waiting for the third would let one
dead node stop the shard. Since 0.5.0 the gateways' clocks [dispute the wrong choice](../disputed-time.md), and no lot closes by it.
