# A restore lost a confirmed bar or erasure

**Found by** reading, beside [the same fault in revocations](restore-lost-a-confirmed-revocation.md).

**How it showed.** A house barred a bidder or erased a name while the archive's store was down, and was answered 200. The archive did not have it, so a restore would undo it.

**Cause.** The answer waited for the house's shards, but not for the archive.

**Fix.** It takes effect at once, and is confirmed only when it is archived, by the same wait as a revocation. So is the withdrawal of an approval. An approval does not wait: they come in long lists, and losing one lets nobody in.

**Cost.** The answer comes about a quarter of a second later, so a long list should be sent side by side. It is 503 `outcome_unknown` while the store is down.

**What no fix can mend.** A backup, as for revocations. [A single sale's declines](restore-lost-a-confirmed-decline.md) were mended later.

**Test.** `ArchiveRestoreTest.soIsABarOrAnErasure`.
