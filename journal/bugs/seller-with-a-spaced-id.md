# A seller whose id began or ended with a space could bid on their own lot

**Found by** reading, during a separately run test of the clients.

**How it showed.** It was not seen in a run before its test was written.

**Cause.** The consignor was stripped of spaces before it was compared with the id.

**Fix.** In format 3 an exact match counts too.

**Cost.** One more comparison for each bid.

**Tests.** `EligibilityTest.aSellerWhoseIdEndsInASpaceCannotBid`.
