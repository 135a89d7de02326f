# An idle ledger settled for 30 s after the store had lost objects

**Found by** reading the fix for gaps in the archive.

**How it showed.** A store went back to an older copy while a close waited for its receiver. The close was then delivered, though no restore could have reached it.

**Cause.** A node with nothing to write looked for its newest object only every 30 s.

**Fix.** While it has anything to settle, it looks whenever it polls for a seal, every 2 s. Doing so always was tried first, and broke the limit on an idle node's requests. No interval can be zero: a store may lose an object just after any look, or just after the booking, which is why a recovery compares the archive with the books.

**Cost.** Such a node makes one more request every 2 s.

**Test.** `ArchiveRollbackTest.anIdleNodeSoonSeesThatTheStoreHasLostAPendingClose`.
