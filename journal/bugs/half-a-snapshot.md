# A damaged manifest left half a snapshot, which was served

**Found by** a separately run test that followed up leads from reading the code.

**How it showed.** A replica had received a shard of 50 MB. RocksDB's `MANIFEST` then lost its end, or one bit of a record's length. The
node started, was proven, and answered 404 for the sale. Replacing the other disks in turn spread the loss to all three.

**Cause.** Each 32 MB file of a snapshot was ingested as a step of its own, and the applied index is in the first. RocksDB takes a short
last record for a torn write.

**Fix.** All the files go in with one call, which is one record. Without it the space is empty, the log does not fit it, and the folder
is set aside. Every other write reaches the manifest by a flush, which holds whole entries with their applied index, so a
cut leaves an earlier state and not a part of one. That includes a restore, whose last write sets the index that its log demands.

**Cost.** None found. A snapshot that 0.3.0 loaded stays in several records until RocksDB next rewrites its manifest, at the next start.

**Test.** `KeyspacesOnRocksTest.aManifestThatLosesItsEndLeavesNoPartOfALoad`.
