# A long history from before the upgrade refused a client's raise

**Found by** a separately run test of imports across the upgrade to 0.6.0. A first fix only raised the bound.

**How it showed.** On lots that had taken over 25,000 bids under 0.5.0, a row that raised a client's maximum got `edited_meanwhile`, though nobody had corrected anything.

**Cause.** Before format 5, only a lot's history says that staff lowered a maximum. One entry may read only so much of it, and what it had not read counted as a doubt.

**Fix.** A lot keeps how far it has been read, and whose maximums were found. A file that needs more places nothing and gets the answer for a sale that is busy with an import, which its gateway repeats by itself.
Each lot is now read once, and not once for each file.

**Cost.** One more entry for each 25,000 old bids, the first time.

**Test.** `FilesAfterUpgradeTest.aRaiseIsJudgedByAllOfAVeryLongHistory`, with and without a lowering at the far end.
