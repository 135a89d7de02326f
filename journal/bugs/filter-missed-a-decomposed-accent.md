# A filter missed an accent that was written apart

**Found by** a separately run test.

**How it showed.** A composed and a decomposed "Dürer" were two values.

**Cause.** The index compared code points.

**Fix.** The index and the filter compose both.

**Cost.** None that was measured.

**Tests.** `CatalogueApiTest.aFilterFindsAnAccentHoweverItIsWritten`.
