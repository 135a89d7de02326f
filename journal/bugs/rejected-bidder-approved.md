# A bidder whom the file called rejected was approved

**Found by** a separately run test of imports.

**How it showed.** A mark under `Rejected`, `Denied`, `Not Approved`, `Ban` or `Do Not Bid` approved the bidder. The summary named the column as unused.

**Cause.** The words that [make a column a bar](blocked-bidder-approved.md) lacked these, though `rejected` was already a status.

**Fix.** They count too, with `Refused` and `Unapproved`. `Ban` counts only as a word, so Bank and IBAN bar nobody.

**Cost.** Such a row must be corrected. A column such as `Rejected Bids` must be renamed if it holds more than zeros. It is still a list of English words: any other heading is only named as unused.

**Since 0.5.0** this list of words is gone: [any unknown column with data is asked about](../unknown-columns.md).

**Test.** `ColumnsTest.noUnknownColumnOfBiddersIsDropped`.
