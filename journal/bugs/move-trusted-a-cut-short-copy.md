# A move trusted a copy that was cut short

**Found by** a separately run test.

**How it showed.** An interrupted copy left one short file. Every ledger was ready, the renewal passed, and the sale was lost with the old store.

**Cause.** A replica took any pack that the new store listed as safe.

**Fix.** A mark for another store or secret now counts as a doubt, which only reading the pack ends.

**Cost.** Each ledger reads the cold past once after a move or a new secret.

**Test.** `ColdStoreTest.aCopyThatWasCutShortLeavesEveryNodeUnready`.
