# A sale did not wait for a gateway whose bidders had only been watching

**Found by** reading the code behind the limit on [a sale's first request](../stragglers.md#what-remains-and-why) at a gateway with no lease.

**How it showed.** A bidder had watched a lot for over 10 s, and meant to bid at the last moment. The gateway's watermarks no longer named the sale. Had it lost its lease in a stall or a cut, the end would not have waited for its return.

**Cause.** A watch is counted afresh every 5 s, but only gateways with a cell did so. When that was written, only guests had a use for it.

**Fix.** Every gateway does it.

**Cost.** Each lane walks its streams once in 5 s. After a gateway dies, the sales that its bidders only watched also close 1.3 s late, for up to 10 s.

**Test.** The gateway's `BidDatesTest.soIsAWatchThatGoesOn`. `FinalEndTest` shows what an owner does for a sale that is in use.
