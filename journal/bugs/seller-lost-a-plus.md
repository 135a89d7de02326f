# A seller whose number had lost its plus bought their own lot

**Found by** a separately run test of imports.

**How it showed.** A spreadsheet saved the consignor `+447700900123` without its plus. The bidders were imported after the catalogue, and that bidder bought the lot.

**Cause.** Files knew that a number loses its plus, but look only at the bidders whom the sale already has. The check at each bid knew only of apostrophes and zeros.

**Fix.** That check drops a number's plus too, in ids and in sellers' codes.

**Cost.** One more comparison for a bid on a lot that has a consignor.

**Test.** `FilesAfterUpgradeTest.aSellerIsKnownWithOrWithoutAnApostropheOrZeros`.
