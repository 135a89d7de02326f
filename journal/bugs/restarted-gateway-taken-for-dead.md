# A gateway that had just restarted was taken for dead

**Found by** a separately run test of [the fix for crashing gateways](closes-waited-for-dead-runs.md).

**How it showed.** A gateway was stopped and started, and then its links to the ledgers were reset and cut. The cut ended 0.3 s after a lot's end, within the sale's wait, yet a timely bid's retry got `closed`.

**Cause.** A closed link counted as a death if the node knew any other run of that gateway, even the earlier one, which it remembers for 10 s.

**Fix.** An earlier run that said that it was stopping no longer counts. One that crashed counts only if the lane's last word was that it had no lease, as on the probation that follows a crash.
So a gateway that has said that it is ready, and taken bids, is waited for like any other. One in a crash loop never gets that far, and still delays no close.

**Cost.** If a gateway dies again after it has regained its lease, its bidders' sales wait 1.3 s, as after any first death.

**What remains, and why.** A gateway is not waited for if its links are reset within 10 s of a crash, while it is still on probation. It has then been failing `/readyz` and answering bids with 503 and `Reconnect`.
Until it is heard again, the ledger sees exactly what it does of a gateway that has crashed twice, beside which closes must be [on time](closes-waited-for-dead-runs.md).

**Tests.** `FinalEndTest.soDoesOneAtAGatewayThatHasRecoveredFromACrashAndWhoseLinksAreReset`, and `LaneLinksTest`, which also pins what remains.
