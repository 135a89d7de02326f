# An unquoted 1,200 was read as 1 when the header ended with a comma

**Found by** a separately run test of imports.

**How it showed.** `£1,200.00` became an opening of £1 if unknown columns were skipped.

**Cause.** Once a last column could lack a heading, the row looked full.

**Fix.** In a row that reaches such a column, two cells that could be one amount are refused.

**Tests.** `NothingDroppedTest`.
