# Uploads that waited for the store filled a gateway's heap

**Found by** a separately run test of the connectors.

**How it showed.** The store stopped answering. One admin sent photographs of 8 MiB, and gave each up after half a second. After about 290
the gateway exited with `OutOfMemoryError`, in two runs of three.

**Cause.** A body's room was given back when its client left, but its job still held the body, in a queue of 256.

**Fix.** [A call's reservation](../call-reservations.md) lasts until its job ends, and a job that nobody awaits is skipped. Staff's bodies in
transit are now shared by house too, since uploads whose clients did wait could take all of that room.

**Cost.** An upload whose client has hung up may not be kept.

**Tests.** `EveryRouteUnderStallsTest.aFloodOfAbandonedPhotographCallsIsRefusedBeyondItsRoom`, and
`GatewayLimitsTest.oneHousesUnfinishedBodiesLeaveRoomForAnothers`.
