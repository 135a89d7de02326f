# A gateway that could not reach one owner lost its bidders the lot

**Found by.** The simulator, whose check was then loosened. A separately run test showed it on real processes.

**How it showed.** With one gateway's link to the owner dead for 5 s, and `/readyz` at 200, a bid read 0.3 s early was
`closed`. In seed 33630, a dropped link and two failed dials showed a bidder `outcome_unknown` for one bad machine.

**Cause.** After one gap the owner stopped waiting for the lane, which had no other way to it.

**Fix.** After 1 s of silence a lane also opens a `RelayedLink` through a node that does answer. Bids, watermarks and updates
all pass over it, so nothing else knows the difference. The simulator's check is as it was before it was loosened.

**Cost.** Relayed traffic shares the links that carry the log. A gateway that reaches no ledger node at all still looks dead.

**Test.** `FinalEndTest.gatewaysThatCannotReachTheOwnerBidByWayOfAnotherNode` and
`aBidGetsNoErrorThoughItsLinkDiesAndEveryDialFails`. `DefeatedDialsTest` scripts the chain of seed 33630, and four of its seven
timings fail on 0.3.0.

**Wrong turns.** Relaying only watermarks, and handing over to a node that gateways hear, was the first plan. It keeps lots
open, but the bids still fail, and no owner suits two gateways with different dead links.
