# A lost ledger held up the first archive for ever

**Found by** a separately run test of the archive. It came with [the wait for every ledger](adding-an-archive-never-ended.md).

**How it showed.** One of five ledgers had died and been replaced. The other four were restarted with `--archive`. The status was healthy, lots settled, and nothing was archived.

**Cause.** The dead node's record still said that it lacked the option.

**Fix.** Only a node that votes in a shard, or is wanted in one, is waited for.

**Cost.** A running node with no replicas is not waited for either. If it comes to own a shard without the option, that shard settles nothing, and the status says why.

**Test.** `ArchivePolicyTest.aFirstArchiveDoesNotWaitForALedgerThatWasLostAndReplaced`.
