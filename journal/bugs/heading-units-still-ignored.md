# Some multiples and currencies in a heading are still ignored

**Found by** a separately run test of the importer's fixes. **Still open; no fix has been tried.**

**How it shows.** `Reserve ('000 GBP)` of 80 is saved as £80. So are `(kGBP)`, `(TEUR)` and `(₹ lakhs)`, and `(RMB)` passes in a sale in pounds.

**Cause.** `Currencies` lists the words to refuse, and any unknown word passes.

**Test.** `known-issues/heading_unit_ignored.py`.
