# A pipelined bid that waited over 2.3 s was dated late

**Found by.** A third separately run test of the record.

**How it showed.** With 0.65 s each way to the ledgers, two reads and a bid came in one segment, 0.5 s before the end. The bid was `closed`.

**Cause.** A hold lapses after 2.3 s, so that no client can delay a close for longer. It made no difference whose fault the wait was.

**Fix.** A hold's time stands still while the request ahead of it has taken over 0.25 s, which only a fault brings about. The bid's
token must be good. Waits that a client can cause still count: for its own socket, and for the key of a forged token.

**Also.** A gateway that was stopping or standing down made its next answer the last, and dropped a bid that it had read behind it.
It now answers up to the last bid that it had read by then. Later ones cannot keep the connection.

**Cost.** On a slow link a close can wait for each of up to nine slow requests. A bid behind more than that is still dated late.

**Rejected.** Reporting a lapsed hold as turned away would let one bidder extend a lot for ever, by leaving answers unread. Renewing
the hold at each answer would let them delay a close for minutes, by reading slowly.

**Test.** `BidDatesTest.aPipelinedBidKeepsItsDateBehindRequestsThatAFaultSlows` and
`aLaneThatSendsItsClientsAwayFirstPlacesThePipelinedBidsThatItHasRead`; `WatermarksTest.aHoldDoesNotRunOutWhileAFaultExcusesIt`.
