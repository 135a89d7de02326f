# Strangers who join at once take a bidder's room for watches

**[Fixed](strangers-who-joined-at-once.md). Found by** a separately run test of the gateway's budget for clients' memory.

**How it showed.** 1,500 streams with no token each joined 1,800 of 18,000 lots with long titles. For about 4.5 s a signed-in bidder's join got `overloaded` for every lot. Bids held, and the gateway lived.

**Cause.** Watches are let in before their lots' states come and are charged. Each lane then closes one stream in 50 ms, which frees little while other strangers share its feeds.

**A failed attempt.** Charging each feed for a large state until its own came passed this test. But one join then had room for a quarter as many ordinary lots, which `ClientMemoryTest` rightly refused.
Such a watch would have to wait for the states ahead of it, and not be refused.

**Tests.** `ScreenTest.strangersWhoAllJoinAtOnceLeaveABiddersRoom`.
