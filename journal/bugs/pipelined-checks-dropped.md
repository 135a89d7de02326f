# Three pipelined checks closed a monitor port's connection

**Found by** a separately run test of the gateway's and monitor's fixes.

**How it showed.** Three requests in one write to a ledger's monitor port or the receiver got no answer. The monitor port of 0.3.0 answered them.

**Cause.** `HttpPort` bounded a connection's memory by allowing two unanswered requests, as if each were the largest.

**Fix.** It counts their size, and takes a request behind up to 64 KiB of others. That is some fifty checks, in the memory that two large requests took.

**Tests.** `HttpPortTest.pipelinedChecksAreAllAnswered` and `aPipelineThatWouldHoldTooMuchIsClosed`.
