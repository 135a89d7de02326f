# After a strike, N skipped lots 1-A and 1-B

**Found by.** A separately run test of the pages.

**How it showed.** With lots 1, 1-A, 1-B and 2, a bid on 1 was struck and the lot sold. N opened lot 2, and the other two moved to the end of the sale.

**Cause.** The strike continues the lot as 1-R, which sorts after 1-B, and N goes on from the current lot's place.

**Fix.** The console puts a re-offer in its first offering's place, unless staff gave it a number of its own. Changing the id would have changed stored keys and other programs' expectations.

**Test.** `test/running-order.test.js`.
