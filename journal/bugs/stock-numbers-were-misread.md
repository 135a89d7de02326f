# Stock numbers and attributes were saved unlike their cells

**Found by** a separately run test.

**How it showed.** S-00481 was saved as 00481, a barcode as 5.01235E+12, and 40 cm as 40.

**Cause.** These columns had none of the checks that ids have.

**Fix.** Such a cell is refused. So is a date under metadata.

**Cost.** The column must be formatted as text, also for a date that is meant.

**Tests.** `OtherGoodsApiTest.aStockNumberThatTheSpreadsheetChangedIsRefused`.
