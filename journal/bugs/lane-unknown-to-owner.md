# An owner did not wait for a lane that had not yet linked to it

**Found by.** It was a known limit. A separately run test then showed it on real processes.

**How it showed.** A gateway's first request for a sale was a bid 250 ms before the end, while the owner paused for 290 ms.
It got `closed` in 8 of 8 tries.

**Cause.** Lanes linked to nodes on demand, and an owner waits only for lanes that it knows. A bid that failed before its
sale was located was reported to nobody.

**Fix.** Nodes name the cluster's nodes to every lane, which links to them all, and a gateway listens only once it has tried
each. Bids that fail unlocated are reported by sale. The simulator's check no longer excuses such a gateway.

**Cost.** Lanes times nodes links, each with five beats a second. A gateway starts up to 3 s later if a node drops packets.

**Test.** `InTimeEdgesTest.aGatewayIsWaitedForBeforeItHasAskedForTheSale`,
`FinalEndTest.aBidThatFailedBeforeItsSaleWasLocatedHasItsTimeGivenBack`.
