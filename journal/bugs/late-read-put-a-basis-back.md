# A late answer made the console's next correction stale

**Found by** the gate's browser tests, on a busy machine.

**How it showed.** A clerk voided a lot, and at once voided its re-offer. The second dialog stayed open. With the answers to the console's reads delayed at random it did so again, saying that another request had saved the lot. None had.

**Cause.** The console reads the new lot twice: when the stream names it, and after its own correction, with the sale's new revision. If the first answer came last, it replaced the second, and the next correction was based on the older revision. The ledger rightly refused that.

**Fix.** An entry is not replaced by one that was asked for at an older revision of the sale. Lists and single reads share that code.

**Wrong guess.** I first took it for a test that types too fast, since all the browser tests had just passed under `stall.py`. That freezes every process together, and so reorders nothing.

**Test.** `clients/web/test/catalogue.test.js`. With the random delays, the browser test failed in 2 runs of 6 before the fix, and in none of 25 after it.
