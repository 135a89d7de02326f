# A catalogue that was being checked at the upgrade was laid out by two sets of rules

**Found by** a separately run test of imports across the upgrade to 0.6.0.

**How it showed.** Pairs in the first 200 rows got different ends, and later pairs one end each.

**Cause.** Each step checks its rows by the shard's format at that moment.

**Fix.** An import notes the rules under which it began, and is given up at its first step under others. Its gateway starts it again, as it does after an outage, so the sender sees only a delay.
Finishing it under the old rules would have needed a copy of the format at every place that asks for it, and would have given staggered ends after the upgrade.

**Test.** `FilesAfterUpgradeTest.aFileUnderWayAtTheUpgradeIsCheckedAgainFromItsStart`.
