# A seller whose id differed in its zeros bought their own lot after the sale

**Found by** a separately run test of [a fix](respelt-seller-bids.md). Bidder `042` was refused on seller `42`'s lot, but an adjustment could sell it to them.

**Cause.** That fix moved the doubt about zeros out of the common check, so that it would refuse new bids and undo no old one. An adjustment makes a new buyer too, and still used only the common check.

**Fix.** It uses both.

**Test.** `FilesAfterUpgradeTest.oneWhoMayBeTheSellerCannotBuyInAnAfterSale`.
