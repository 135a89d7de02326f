# Strangers could take all of a sale's room for watches

**Found by** reading.

**How it showed.** Once streams with no token had filled a sale's 120 MiB at its owner, a bidder's watch of any lot that her lane did not yet follow was refused, and stayed stale.

**Cause.** A lane asks once for all who watch a lot, so the owner could not tell whose a watch was.

**Fix.** A lane marks a watch that no client with a token has wanted. The owner keeps those out of the last 20 MiB, of the sale's room and of the node's. While the owner refuses, a bidder's watch also passes the refused ones that queue in its lane.
An older gateway's watches count as bidders'.

**Cost.** Onlookers alone have a sixth less room in a sale.

**Tests.** `WatchesTest.strangersLeaveSomeOfASalesRoomForBidders` and `StreamInputTest.aBiddersWatchGetsRoomThatAStrangersDoesNot`. It was not run with a real flood.
