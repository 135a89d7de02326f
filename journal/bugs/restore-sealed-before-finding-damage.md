# A restore sealed the old cluster and then found damage

**Found by** a separately run test of the operator's tools.

**How it showed.** A snapshot had one wrong bit. The restore sealed the cluster and failed, and the old disks, which were the last good copy, would no longer start.

**Cause.** A restore with no bookings loaded only the directory before the seal.

**Fix.** It first loads every shard into a temporary folder, as the check does.

**Cost.** A restore takes as much longer as a check takes, all on the command's machine. That was not timed on a large archive.

**Test.** `ArchiveIT`, in `refusesDamageBeforeItSeals`.
