# A list could put back an old limit of a bidder whom an earlier version had stored

**Found by** reading.

**How it showed.** Version 0.2.0 kept no record of what a file had said, so the first import after the upgrade undid any limit that staff
had changed by hand.

**Cause.** With no such record, every cell counted as news.

**Fix.** In format 3 a cell that differs from a limit of unknown origin is refused, with its row.

**Cost.** Staff correct the cell, or set that limit by hand, once.

**Tests.** `RefusalsTest.aFileDoesNotGuessWhetherItsLimitIsNewerThanOneFromAnEarlierVersion`.

**Left.** Such a list still replaces a name or an email once. Bidders give those themselves, so refusing would stop most first lists.
