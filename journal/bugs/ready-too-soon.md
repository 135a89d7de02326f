# A ledger was ready before it could take the place of another

**Found by** a separately run test.

**How it showed.** One passed `/readyz` with 9 of 7,555 entries applied, and the next restart gave bids 503. Another passed while a spent absence was being replaced, and its fellow's crash then needed a vouch.

**Cause.** Readiness asked only that each replica was proven and knew a leader.

**Fix.** It now asks that no replica [awaits anything](../what-a-replica-awaits.md).

**Cost.** A ledger fails `/readyz` for a few round trips at each change of owner, and whenever an absence is named or ended.

**Tests.** `ServingQuorumTest.aNodeIsNotReadyUntilItHasCaughtUp` and `onceARebootedNodeIsReadyItsFellowMayCrash` failed before. `nodesStayReadyUnderBids` guards the other side.

**What remains.** A crash does not wait for `/readyz`. See [the window](../what-a-replica-awaits.md#what-is-left).
