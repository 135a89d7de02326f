# A gateway that reached no ledger kept its bidders waiting past their gap

**Found by.** A random run of a separately written record checker, after the other fixes.

**How it showed.** A gateway was cut from every ledger for 4 s. Its 503s came 2 to 2.3 s after each bid, by when the one gap
that it costs had nearly run out.

**Cause.** A lane waited for a new owner even when it heard no node at all.

**Fix.** After 1.5 s without a word from any node, which is when owners give it up, a lane fails its bids within 0.25 s. A
lane that has itself just been stalled reads its sockets first. Bids that still go to it after the gap are lost, as [evidence
for an end](../evidence-for-an-end.md) explains.

**Cost.** If every ledger node pauses for 1.5 s, bidders see a 503 half a second sooner.

**Test.** `CommandRoutingTest.aLaneThatReachesNoLedgerRefusesBidsPromptly`.
