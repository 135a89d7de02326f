# Each owner let a gateway refuse bids for 10 s afresh

**Found by** a review, and left open by [an earlier fix](failover-forgot-sickness.md).

**How it showed.** With a hand-over every 8 s, a gateway that refused every bid kept its lease, and moved its sales' ends without limit.

**Cause.** A lane's sickness was only in its owner's memory.

**Fix.** From format 5 a lease records until when its lane's refusals count, and a new owner starts from that. A time, unlike an amount, needs no entry when the lane recovers.

**Cost.** The table is logged about once more for every 2 s of refusals, in an entry that a gap needs anyway. Refusals do not count while the owner is strained, so a strained one logs no more than before.

**What remains.** One unbroken bout is still borne for 10 s, and moves its sales by about 20 s. That time is owed, since those bids were refused. Revoking sooner would send a storm's crowd from gateway to gateway.

**Test.** `LeasesTest.aGatewayThatKeepsRefusingLosesItsLeaseThoughOwnersChange`.
