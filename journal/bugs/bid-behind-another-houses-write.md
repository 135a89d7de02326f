# A bid lost behind another house's write

**Found by** a separately run test of [pipelined bids](waiting-bids-lost-their-turn.md).

**How it showed.** One connection carried a write by one house's staff, and then bids in another house's sale. A bid that was read in time got `closed`.

**Cause.** The bid waited its turn in case it depended on the write. It could not keep its date, since the other house would then choose how long the sale stays open.

**Fix.** It cannot depend on that write, so it goes ahead. The same holds if the write's token is for another sale.

**Cost.** Two more checks of tokens for each write that a pipelined bid finds ahead of it.

**A wrong test.** The test that had pinned this gave the bidder and the clerk one house, and the sale another. The ledger refuses such a bid anyway.

**Test.** `BidDatesTest.aBidOvertakesAnotherHousesWrites`.
