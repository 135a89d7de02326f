# A file's later rows overtook a bid that had stopped waiting

**Found by** a separately run test.

**How it showed.** Row 3 freed Ada's waiting bid, and row 4 tied with it and won. Sent a row at a time, the same bids gave her the lot.

**Cause.** Waiting bids were placed only at the end of an entry.

**Fix.** They are also placed after each row, from the entry's one budget.

**Cost.** A file that uses up that budget leaves the rest to the next entry, as before.

**Tests.** `StandingsTest.aBidThatARowFreesComesBeforeTheNextRow`. `TwinTest` finds it too, but only in about one seed of a few hundred.
