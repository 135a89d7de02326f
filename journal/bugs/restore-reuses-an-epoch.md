# A restore from a backup reused the epoch of one from the archive

**Found by** a separately run test of the operator's tools.

**How it showed.** A cluster was restored from the archive, booked nothing, and was restored from a backup within a minute. Both printed the same epoch, so versions could repeat.

**Cause.** Epochs follow the clock in steps of five minutes. A restore from the archive leaves its epoch in the archive, and one from a backup leaves it in the books. Neither read the other's, so the opposite order had the fault too.

**Fix.** A restore from the archive now reads the receiver's highest token and the epochs of every cluster in the store, and takes `--after-epoch`.
A restore from a backup skips 12 epochs beyond all that it knows. A recovery from the archive takes one, so it would need 13 of them ahead of the clock, with nothing booked, to catch up.

| Option | Why not |
|---|---|
| Have a backup's restore read the archive | A backup does not say where that is, and is most needed when it is gone |
| Hold a cluster from the archive until the receiver has heard its epoch | Bids would wait for the receiver |
| Wait until the clock has passed the epoch | Up to ten minutes more of an outage |
| Finer steps | Stored data fixes 21 bits, which last twenty years |

The skip alone would have made the opposite order worse: an hour in which a restore from the archive is fenced, in place of five minutes in which it is equal.

**Cost.** 12 of two million epochs for each restore from a backup.

**Tests.** `ArchiveIT.restoresFromTheArchiveAndFromABackupEachOutrankTheOneBefore`, and `LatestBookingsTest`.
