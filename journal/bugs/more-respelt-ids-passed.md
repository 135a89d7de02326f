# More ids that a spreadsheet had changed passed as new

**Found by** a separately run test of imports.

**How it showed.** Lot `5/1` came back as `05/01/27` and was listed twice. A declined `+447700900123` came back approved without the plus. `101,102` lost its comma. A new lot's consignor `42` did not bar bidder `042`.

**Cause.** Dates were known only with four-digit years, and numbers only as losing zeros. Any grouping was taken for thousands.

**Fix.** Dates with short years, points or dashes are refused, and so are grouped numbers of six digits or more, or any with points in a file whose amounts have those. One list of a bidder's other spellings serves lists of bidders, clients' bids and new consignors.

Bidders are not filed by consignor code, so no import could compare those. From format 5 a bid does: a code of digits is the same without its zeros
(`FilesAndEditsApiTest.aSellersCodeIsTheSameWithoutItsZeros`). Only a bidder who has a code pays for that check.

**Left.** Ids are not matched so, since bidders `7` and `007` are two people. A lot's `42` is therefore not compared with a bidder `042` who comes later.
That was [fixed later](respelt-seller-bids.md).

**Tests.** `NothingDroppedTest.anIdThatMayHaveBeenRespeltIsRefused`, `FilesAndEditsApiTest.aBidderOrSellerIsKnownWithoutTheirPlusOrZeros`.
