# A bid that lay in a stalled gateway lost if a crowd was ahead of it

**Found by.** A third separately run test of the record.

**How it showed.** A gateway was stopped for 1.2 s, over the end. 2,000 visitors connected, and then a bidder, 0.6 s before the end.
The bid was `closed`, and the end did not move.

**Cause.** A lane's catch-up ended after three ticks, whether or not the accept queue had drained. Reading the code also showed that
a second stall overwrote the start of the first.

**Fix.** The three ticks begin once `Admissions` has seen a turn that did not fill its batch. A flood cannot put that off for ever:
the queue is in order, so the wait also ends after one whole backlog of 16,384. Each stall has its own count, and the oldest dates the bids.

**Cost.** After a stall, closes wait for the crowd to be accepted: the bids were answered 0.1 to 0.3 s after the gateway woke, behind
2,000. A late bid in that time gets the short gap of any bid whose date is in doubt.

**Limits.** With TLS no bid can be sent before its connection is accepted, so nothing waits.

**It came back** in a separately run test that stopped only the listener's thread, for 1.2 s. A bid lay 0.9 s in the accept queue, was dealt to a lane that had not
stalled, and was dated late. That lane now tells the others of a stall before it deals them a connection.

**Test.** `AdmissionsTest.aTaskWaitsForAllWhoWereWaiting`; `WatermarksTest.aStallIsNotOverUntilItsCrowdHasBeenAccepted`, `aLaneThatIsToldOfAnothersStallHoldsItsWatermarkToo` and
`aSecondStallDoesNotHideTheFirstButStallsDoNotAddUpForEver`.
