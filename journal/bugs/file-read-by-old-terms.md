# A file was saved under terms that it had not been read by

**Found by** a separately run test of imports.

**How it showed.** A file waited behind another import while the currency changed, and £100 became ¥10,000.

**Cause.** The gateway read the terms before parsing, but the ledger noted them only at the first step, and never for bidders.

**Fix.** The gateway sends [the revision](../revisions.md) that it read, also with single lots, JSON lists of lots and re-offers. A change
of currency, kind or zone since then is `sale_changed`.

**Cost.** None seen.

**Tests.** `EditsDuringImportTest.whatWasReadByOtherTermsIsRefused`.
