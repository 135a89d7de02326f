# Strangers who join at once take a bidder's room for watches

**Open. Found by** a separately run test of the gateway's budget for clients' memory.

**How it showed.** 1,500 streams with no token each joined 1,800 of 18,000 lots with long titles. For about 4.5 s a signed-in bidder's join got `overloaded` for every lot. Bids held, and the gateway lived.

**Cause.** Watches are let in before their lots' states come and are charged. Each lane then closes one stream in 50 ms, which frees little while other strangers share its feeds.

**Fix.** None was tried. Charging a feed for a likely state when it is made is a lead.

**Tests.** `ScreenTest.strangersWhoAllJoinAtOnceStillTakeABiddersRoom` pins it.
