# One refused delete stopped the archive's expiry

**Found by** a separately run test.

**How it showed.** The store refused one delete in 15. Ten days after an erasure, every snapshot from before it remained.

**Cause.** The first failure ended the expiry, and the next began six hours later.

**Fix.** A delete is tried three times, and one that still fails stops no other. A run that stays keeps its data. After any failure the expiry is repeated within ten minutes, and two never overlap.

**Cost.** A store that refuses every delete is listed every ten minutes. The status still does not show an expiry that is behind.

**Test.** `ArchiveUpkeepTest.anObjectThatCannotBeDeletedHoldsUpNoOther`.
