# Past sales that a ledger had copied were only in its memory

**Found by** a separately run test, on real processes. 0.7.0 has it too.

**How it showed.** The ledgers restarted without `--cold-store`, passed `/readyz`, and were then started with no archive, as the manual says. Every past sale gave 503 on all three. Only the old store still had them.

**Cause.** The database has no log of its own, and the shard's log does not cover a copied pack. A quiet ledger flushes seldom, and a stop flushes nothing. The replica said that it had every pack as soon as the last was written to memory. The simulator's test of that procedure rested between its restarts, and passed.

**Fix.** A pass that has found every pack has the database flushed before it says so. It does not ask whether it copied any, since reads and the archive add packs too.

**Cost.** One flush for each pass, which a replica makes only after a repair, a restore or a change of store.

**Test.** `ColdStoreTest.aNodeHasThePastOnItsDiskAsSoonAsItSaysSo`.
