# A backup that was altered and packed again restored as altered

**Found by** the fuzz tests.

**Cause.** Its only check was gzip's, which packing renews.

**Fix.** Format 2 ends with a SHA-256 of its content, and both commands print it. Format 1 still restores.

A keyed signature would also stop a forger, but a restore has no secrets: a rehearsal uses new ones, and the old may be lost with the cluster or replaced since. A forger could also
relabel the file as format 1. So against intent, the operator compares the printed digests.

**Cost.** 0.3.0 refuses the new files, whose shards it could not read anyway.

**Tests.** `OperationsIT.aRestoreOutranksTheLostClusterAndBooksNothingTwice`; `FileFuzzTest` restores a file of format 1.
