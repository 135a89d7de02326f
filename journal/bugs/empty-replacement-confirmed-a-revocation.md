# Empty replacements confirmed a revocation for a cell that was only cut off

**Found by** a separately run test of 0.7.0.

**How it showed.** A revocation got 503 while a cell was silent, and 200 once empty replacements ran under its names. The revoked token bid in the old cell 10 s later, and that bid was archived and kept.

**Cause.** `RevocationSpread` counted any process under a voter's name that had saved the revision.

**Fix.** A node's answer lists the shards of which it has a proven replica, and it counts only for those.

**Cost.** A house with sales in a lost cell gets 503 for revocations until the vouch, and no longer only until the replacements start. They are in force everywhere else meanwhile. After a power cut, a confirmation waits until the house's shards are proven.

**Test.** `RevokingTest.aProcessWithNoReplicaConfirmsNothingForItsShard`.
