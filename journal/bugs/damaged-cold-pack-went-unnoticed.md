# A damaged cold pack went unnoticed

**Found by** reading.

**How it showed.** The status stayed healthy until somebody read the sale.

**Cause.** The rounds only listed the store.

**Fix.** Each round also reads one random pack in every 256, and `--lost-sales` reads them all.

**Cost.** Each ledger reads 0.4% of its cold past an hour. Finding one damaged pack still takes days.

**Test.** `ColdStoreTest.damageThatNobodyReadsIsNoticed`.
