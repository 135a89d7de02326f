# A local restore accepted an archive that ended before the books

**Found by** reading, in a separately run test of the archive.

**How it showed.** With `--dir`, `--check` refused such an archive, but the restore sealed it and went on. It was then too late to put the newest objects back.

**Cause.** A local restore can read the books by itself, and that was taken for the operator's acceptance. The books bring back closes, but no receipts.

**Fix.** The exception is gone: it takes `--bookings`, as anywhere else.

**Test.** `ArchiveIT`.

**A related lead** was that `--until` beyond the archive's end names no gap. It cannot: an idle shard writes nothing, so a quiet hour and an hour with the store down leave the same objects. Every restore now prints the time of its last entry, which the operator can compare with the time of the loss.
