# A seller whose id or code was spelt another way could bid on their own lot

**Found by** two separately run tests of imports.

**How it showed.** 0.5.0 had stored a seller's code as `'100`. After the upgrade the reader took the apostrophe off a new lot's consignor, and the seller bid on that lot.
So did bidder `042` on a lot of consignor `42`, if the catalogue came before the list of bidders.

**Cause.** Spellings were reconciled as files came in, and only against what the sale had by then. Lots are not filed by consignor, so a list of bidders could not look for its own.

**Fix.** In format 5 the comparison is made where it matters, at the bid. It ignores a leading apostrophe, and a whole number's leading zeros, on both sides. That needs no index,
does not depend on the order of the files, and covers bidders who register themselves. An id with other zeros is somebody else's if the sale also has a bidder with the consignor's exact id.

**Cost.** Bidder `042` is refused on the lots of an unrelated, unregistered seller `42`, until staff give the bidder a consignor's code of their own. A bid on a lot that has a consignor compares two more pairs of strings.

**Tests.** `FilesAfterUpgradeTest.aSellerIsKnownWithOrWithoutAnApostropheOrZeros`, and `FilesAndEditsApiTest.aLaterBidderWhoseIdALotHasRespeltIsItsSeller`.

## The fix passed an innocent bidder's lot

A separately run attempt to break it had `042` lead a lot of an unrelated `42` under 0.5.0. After the upgrade the lot was passed, as one led by its seller is.
Other zeros in an id are only a suspicion. It now refuses a new bid, in `Eligibility.checkNew`, and neither passes a lot, cuts a maximum nor drops a bid from a replay.
`aBidThatWasAcceptedStandsThoughItsBidderMayBeTheSeller` shows it.
