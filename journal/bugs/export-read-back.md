# A sale's own export, imported again, changed titles and made new lots

**Found by** a separately run test of imports.

**How it showed.** `-20% on a vase` became `'-20% on a vase`, and lot `2100` appeared beside `2 100`.

**Cause.** The export's guard against formulas was kept as text, and ids were cleaned of number formats.

**Fix.** A file with the export's `settlement_status` column has its guards removed and its ids taken as written.

**Cost.** A title that itself began with `'-` loses its `'` on such a trip.

**Test.** `TwoReadingsTest.anExportOfResultsIsReadAsItWasWritten`.

**Not done.** Removing the guard from all files would change an ordinary title such as `'+' brooch`.
