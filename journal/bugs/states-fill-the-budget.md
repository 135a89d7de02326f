# Strangers who join at once took a bidder's room for watches

**Found by** a separately run test of the gateway's budget for clients' memory.

**How it showed.** 1,500 streams with no token each joined 1,800 of 18,000 lots with long titles. For about 4.5 s a signed-in bidder's join got `overloaded` for every lot. Bids held, and the gateway lived.

**Cause.** Watches are let in before their lots' states come and are charged. Each lane then closes one stream in 50 ms, which frees little while other strangers share its feeds.

**Fix.** A feed is charged for a large state from the moment that it is made, until its own comes or its lot proves missing.

**Cost.** A gateway takes some 60,000 unconfirmed feeds from strangers, where it took ten times as many.

**Test.** `ScreenTest.strangersWhoAllJoinAtOnceLeaveABidderRoom`. The flood was not repeated on real processes.
