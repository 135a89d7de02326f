# A backup failed when its source died, though two sound replicas were left

**Found by** a separately run test of the operator's tools.

**How it showed.** Five backups failed in one run of disk faults. A replica with a bad sector would have been read first, and failed, every time.

**Cause.** Pieces from two replicas are of different moments, so the command gave up once a shard was begun.

**Fix.** It starts the file again, without that node.

**Cost.** The time already spent.

**Tests.** `BackupCommandTest`. It was also checked on real processes, by killing the source part-way.
