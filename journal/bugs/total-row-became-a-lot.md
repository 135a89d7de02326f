# A catalogue's row of totals became a lot

**Found by** a separately run test of imports.

**How it showed.** A last row `Total lots,1,50` was imported as a lot, with no warning.

**Cause.** Only an id that was nothing but `Total`, `Subtotal` or `Grand total` was refused.

**Fix.** A lot's id is refused if `total` or `subtotal` is one of its words. So is a count such as `No. of lots` or `Total bidders`, in either kind of file. A bidder called `Total Antiques` is still read.

**Cost.** A file cannot name a real lot `Total 1`. A footer in other words, whose cells all make a valid lot, is still read as one.

**Test.** `CatalogueTest.aRowOfTotalsIsNoLot`, and `BidderListTest.aCountOfBiddersIsNoBidderButAFirmCalledTotalIs`.
