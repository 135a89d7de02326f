# A heading said what an amount included, and was ignored

**Found by** a separately run test of imports.

**How it showed.** `Max Bid (incl. premium and VAT)` of 1,300 was invoiced at 1,690. `(total for the lot)` of 600 bought twelve chairs for 1,320. `Reserve (each)` sold twelve for the price of one.

**Cause.** Remarks were judged word by word, and the list of harmless words held "incl", "total", "each" and "per".

**Fix.** The list is shorter. A charge may be named only after a word that excludes it. "Each" and "per lot", in a heading or a cell's format, go to the ledger, which knows how each lot is priced and refuses a mismatch.

**Rejected.** Converting. A quotient is seldom on the ladder, and a client's premium may differ from the sale's.

**Cost.** A bare "total", "net", "gross" or "all in" now refuses a file.

**Tests.** `NothingDroppedTest.anAmountThatMayHoldChargesIsRefused`, `FilesAndEditsApiTest.amountsAreForWhatTheirHeadingSays`.
