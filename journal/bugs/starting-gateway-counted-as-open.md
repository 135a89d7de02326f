# Lots closed while no gateway listened, because one was starting

**Found by.** A third separately run test of the record.

**How it showed.** With one follower silent, a gateway was started and the other stopped in good order. Nothing listened for 1.6 s,
and seven lots closed with no gap.

**Cause.** A lane said that it took clients from its first watermark. The gateway binds its port only after it has tried every node
and checked its providers, which can take 8 s.

**Fix.** A lane reports `leaving` until the port is bound. It is still on the roll before it reads a bid.

**Also.** A review of the same test pointed out that every gateway could be standing down at once, or that the only other could die
within that minute. A node that has heard no serving lane for 1.5 s now calls the others back.

**Cost.** None in a healthy cluster.

**Test.** `BidDatesTest.aGatewayIsNoWayInUntilItListens`; `WayInTest`.
