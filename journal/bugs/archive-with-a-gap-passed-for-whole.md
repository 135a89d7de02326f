# Lots settled against an archive with a gap

**Found by** a separately run test of the archive.

**How it showed.** A store came back from a failover without its last seconds. The status said `Healthy` and 0.0 s behind, and lots settled, but no restore could pass the gap. Restarts did not mend it.

**Cause.** A writer never looked at an object again once it was stored, and a successor trusted the note in its log without checking that the segments reach it.

**Fix.** A write counts only once the objects that it rests on have been seen again after it, and from then on it stands for them. So a node watches only its newest segment, runs and snapshot parts. An idle node looks every 30 s. If one has gone, its shards begin again with a snapshot, and settle nothing until that is stored. A successor checks that the noted run has every segment up to the note.

Looking only after a failed call was rejected, since a failover between two calls fails none.

**What went wrong first.** A job starts afresh when any call fails, and jobs now had more calls. On a store that lost 40% of its replies, `eachCloseIsInTheArchiveAsItIsBooked` no longer settled within a minute. `RepeatedReads` tries each read three times.

**Cost.** One more request after each write, before a settlement is sent. Bids wait for none of it. An older object that vanishes is still found only by `gavel restore --check`.

**Test.** `ArchiveTest.aStoreThatLostItsNewestObjectsIsMendedBeforeMoreIsSettled`.
