# A bid that was told "not recorded" was recorded a moment later

**Found by** a separately run test of the ledger, by reading. Only the simulator has shown it.

**How it showed.** A bid for a lot that did not exist yet stuck on a link. The gateway sent it again on a new link, and answered 404 `no_such_lot`.
Staff then made the lot, the first copy arrived, and the bid led.

**Cause.** A key makes copies harmless only if the first answer is stored, and a 404 is not. A new owner's token fences copies that went to the old one,
but nothing fenced two links to the same owner.

**Fix.** A lane numbers each way by which it sends a shard's requests. A node refuses a request that arrives after a higher number from that lane.
Everything that was unanswered has been sent again by then, so nobody waits for the one that is refused.

**Cost.** Two or three bytes and a map lookup for each request. Gateways and ledgers of 0.3.0 have no such number, and behave as before.

**Rejected.** Closing a lane's old link when a new one reports: two addresses can lead to one node, so a lane may keep two links for good. Answering
`outcome_unknown` in place of the 404: one dropped link would then give an error.

**Test.** `OvertakenCopyTest`.
