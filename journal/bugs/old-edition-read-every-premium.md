# A bid that named an old edition read every change of premium since

**Found by** a separately run test of heavy requests, by reading.

**How it showed.** After 1,000 changes of a sale's premium, three bids that named an early edition read over 2,000 records, on the thread that orders every house's bids.

**Cause.** `Charges.numberAt` walked back through the changes one at a time.

**Fix.** It walks the last 16, and bisects the rest. The walk stays because changes in a draft, or from before format 4, need not be in order.

**Cost.** None. It holds from format 5.

**Test.** `ConsentTest.aBidThatNamesAnOldEditionReadsFewOfTheChangesSince`.
