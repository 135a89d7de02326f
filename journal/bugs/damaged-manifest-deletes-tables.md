# One flipped bit in the manifest deleted the state that should have been set aside

**Found by** a separately run test of replication, after a review had suspected it.

**How it showed.** A bit flipped in a record's length in `state/MANIFEST`. At the next start all five sound table files were gone, and `damaged/1/` held the emptied state. The runbook says that this folder may hold the only copy of some receipts.

**Cause.** RocksDB took the bad record for the end of the file, opened without an error, and deleted every file that the rest of the manifest did not name. The node's own check, that the state reaches the log, came afterwards.

**Fix.** Before RocksDB opens, the state's files are hard-linked into `state/as-found/`. That folder is deleted once the node has opened its replicas. Otherwise its files are put back before the state is set aside.
It first lay beside `state/`, and a separately run test showed that a node whose state was on another file system could then not start.

A read-only open first was the other way. The check needs the log and every replica, so the node would have had to read both twice at every start.

**Cost.** One link for each file, and two syncs, at each start. The data folder must be on a file system that has hard links.

**Tests.** `DataFolderTest.tablesThatADamagedManifestForgetsAreSetAsideToo`.
