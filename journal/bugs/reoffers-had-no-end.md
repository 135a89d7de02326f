# A chain of re-offers had no bound

**Found by** a separately run test of heavy requests, by reading. No node was seen to stop.

**Cause.** A watch list holds every offering of a lot's goods in memory, and a viewer's feed walks them for each event. Staff who name each new lot could make that chain as long as the sale.

**Fix.** From format 5, goods are offered at most 200 times in a sale. One limit bounds every walk, where trimming the cache in each would have left their time unbounded.

**Cost.** The 200th offering cannot be struck or offered again. It can still be withdrawn, or sold and adjusted.

**Test.** `LongStrikeTest.goodsAreOfferedOnlySoManyTimes`.
