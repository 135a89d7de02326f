# A vouch on a restore that was still held left lost shards unfenced

**Found by** reading the recovery's code.

**How it would show.** A restored node's machine reboots before it starts, so it needs a vouch. A shard that the lost cluster made after the backup could then still book, unread.

**Cause.** A vouch discards the books that were given before it, and with them the fact that they were a restore's, which fences every shard.

**Fix.** The shard keeps the restore until its hold ends. Its owner has that confirmed first, and then the vouch.

**Cost.** A second call to the receiver.

**Test.** `LostHistoryTest.aRestoreIsStillToBeConfirmedAfterVouches`.
