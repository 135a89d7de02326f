# A second restore made the feed skip events

**Found by** a separately run test of the houses' connectors.

**How it showed.** Monday's backup was restored, and then Tuesday's. A reader that read in between never got two of Tuesday's bids.

**Cause.** The feed assumed that two histories share every event of an earlier epoch. The reader's had left that epoch on Monday.

**Fix.** From format 5 a position says where its epoch began. A history with no event of that epoch takes the reader back to there.
A list of each history's epochs would show that the cursor is foreign, but not where it branched off.

That was not enough for [two abandoned epochs](feed-skipped-after-two-recoveries.md).

**Test.** `EventFeedTest.aSecondRestoreFromANewerBackupPassesOverNoneOfItsEvents`.
