# The archive's expiry killed the ledgers in turn

**Found by** a separately run test of the archive.

**How it showed.** At 32 bids a second, three nodes wrote 4.5 million segments in under four days. The directory's owner then died of `OutOfMemoryError` at its next expiry, and so did its successor, which was overdue for one.

**Cause.** `ObjectStore.list` returned every name under a prefix. Expiry listed all segments at once, and a reader of a run listed the rest of its stream.

**Fix.** A listing takes a limit, and whatever grows with the archive is read a page at a time. A stream's segments expire in order, so a page that ends on one that stays ends that stream. Only runs are still held whole, and they number a few a day for each shard.

**Cost.** A folder has no order, so each page scans the stream's whole directory. Pages are of 50,000 names for that reason: with 10,000, finding the end of a day-old run would have taken over 40 scans.

**Test.** `ArchiveUpkeepTest.noListingGrowsWithTheArchive`.
