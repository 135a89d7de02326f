# A broadcaster was given pages for a speed that it no longer had

**Found by** reading the counters of a full-size storm.

**How it showed.** Four of 22 broadcasters had a fifth more pages than the mean, though they were no faster.

**Cause.** They had measured themselves with 3,200 pages, which flattered them by up to half, and could not measure again while the crowd arrived.

**Fix.** [An outgrown speed can lower a share but not raise it](../a-receipts-wait.md#speeds-that-had-been-outgrown).

**Cost.** A machine that really is fast gets its larger share only once the crowd is in.

**Tests.** `SharesTest`, and `DrillTest.forgetsWhatItMeasuredWithAFewPages`.
