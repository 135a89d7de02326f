# A sealed cluster did not see its seal

**Found by** a separately run test of the archive.

**How it showed.** A refused rehearsal left a call and an answer among the controls, and the store then lost them. After a later restore with `--take-over`, the old cluster stayed healthy and charged for another lot.

**Cause.** Listings overtake each other, so a node ignored any that was shorter than its longest. That assumed that the store loses nothing.

**Fix.** A node keeps the seal and the highest fences of every listing, whatever its length. It costs nothing.

**Test.** `ArchiveRollbackTest.aSealIsSeenThoughTheStoreHasFewerControlsThanItHad`.
