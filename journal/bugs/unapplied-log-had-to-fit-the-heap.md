# The log that the database lacked had to fit the heap

**Found by** the work on [log safety](../log-safety.md), which left it.

**How it showed.** `ROUNDS=50 experiments/log-safety/overgrown` has 0.1.0 write a segment of 817 MiB. With a database that had none of it, 0.5.0 ran out of memory at every start.

**Cause.** A replay dropped the commands that the database had applied, but kept all the others.

**Fix.** Past 96 MiB, those commands are copied to mapped files that have no name. The Raft log keeps emptied entries, and reads a command back when it applies or sends it. No checkpoint is written until they have been applied, since it would repeat them all.
The segments themselves cannot serve, because they are overwritten once trimmed.

**A failed attempt** wrapped the mapped bytes as Protobuf strings, which needed no change to the log. Its test found that this version of Protobuf copies a direct buffer to the heap, and the real start ran out of memory as before.

**Cost.** Such a start needs as much free disk as it spills. Each entry still takes about 250 bytes of heap, so two million unapplied entries would not fit.

**Tests.** `RecoveredTest.whatTheDatabaseLacksIsKeptWholeButNotAllOnTheHeap` and `SpillTest`. The log of 817 MiB then opened in 45 s, with a heap of 640 MB.
