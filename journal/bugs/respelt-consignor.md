# A respelt consignor let the seller bid on their own lot

**Found by** a separately run test of imports.

**How it showed.** After a trip through a spreadsheet, consignor `00123` was overwritten with `123`. By reading, a row for lot `1.10`
that had become `1.1` overwrote lot `1.1`.

**Cause.** A consignor was read as plain text and never compared with the stored one. An id that the sale had was never suspected.

**Fix.** A consignor is cleaned and refused as an id is. In rule format 3 the sale refuses one that is the stored one without its
zeros, and a row whose title is that of its twin.

**Cost.** To change `00123` to `123` takes an edit by hand. A shard in an older format makes neither check.

**Test.** `ReimportApiTest.aConsignorThatHasLostItsZerosIsRefused` and `aRespeltLotDoesNotOverwriteItsTwin`;
`TwoReadingsTest.aConsignorIsReadAsAnIdIs`.

**Not done.** Keeping the stored one would silently drop a true correction. A new lot has no stored consignor to compare with, so [its seller is recognised at the bid](respelt-seller-bids.md).
