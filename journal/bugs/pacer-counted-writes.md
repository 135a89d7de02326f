# Pages with many busy lots overflowed a broadcaster's network

**Found by** a storm on 40 lots in the throttled rig.

**How it showed.** Up to a fifth of the packets were dropped, and prices and receipts waited for them to be sent again.

**Cause.** The sweep's window counted writes, and these took several packets each.

**Fix.** [A ping counts for the packets that went before it](../a-receipts-wait.md#writes-of-several-packets).

**Cost.** More pings during a lap of large writes.

**Test.** `PacerTest.soItDoesWithWritesOfSeveralPackets`.
