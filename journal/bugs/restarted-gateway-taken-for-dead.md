# A gateway that had just restarted was taken for dead

**Found by** a separately run test of [the fix for crashing gateways](closes-waited-for-dead-runs.md).

**How it showed.** A gateway was stopped and started, and then its links to the ledgers were reset and cut. The cut ended 0.3 s after a lot's end, within the sale's wait, yet a timely bid's retry got `closed`.

**Cause.** A closed link counted as a death if the node knew any other run of that gateway, even the earlier one, which it remembers for 10 s.

**Fix.** An earlier run that said that it was stopping no longer counts.

**Cost.** If a gateway dies just after an orderly restart, its bidders' sales wait 1.3 s, as after any first death.

**Still open.** An earlier run that crashed still counts, so a bid can lose at a gateway whose links are reset within 10 s of a crash. Until it is heard again, the ledger sees the same as of a gateway that has crashed twice.

**Tests.** `LaneLinksTest`, which also pins the open case.
