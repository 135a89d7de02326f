# A bid was sent away after its lane had the lease back

**Found by** the outside checker, in [three answers of one run](../checking-0.5.0.md#the-last-run).

**How it showed.** A 503 said that the gateway had lost its lease, and had no `Reconnect: true`.

**Cause.** The refusal is queued when the loss is seen, and the header is decided when the answer is written. A heartbeat between the two restored the lease. That this caused the three is likely, and was not shown.

**Fix.** The lane looks again before it refuses. The bid has been passed on anyway, so its bidder now gets the real answer. That costs nothing.

**Test.** `WatermarksTest.noBidIsSentAwayOnceTheLeaseIsBack`.
