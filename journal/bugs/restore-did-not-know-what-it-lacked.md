# A restore from the archive did not know what it lacked

**Found by** separately run tests of the archive, of suspected bugs and of operations.

| How it showed | Cause |
|---|---|
| New nodes could not reach the store. `--check` said "with no bookings", the restore said "Restored 13 shards", and 6 of 12 sales were gone | Shards that were newer than the archive's policy were taken to have settled nothing, and so to be no loss |
| `--until`, with a time in an outage that had outgrown the log, gave a shard as it was when the outage began | Any run with an early enough snapshot would do, wherever it ended |
| `--until` dropped shards whose first snapshot was later | The bookings, which it needs anyway, counted as consent |
| A lagging copy of the bucket passed the check, and a lot that had been charged for was sold again | The last listed object was taken for the end |
| With `--ledger`, no "Booked but not restored" was printed | The lines went to the nodes' logs |
| Books that lacked settled lots were accepted | Only a restore from a file compared them |

**Fix.** `ArchiveJudgement` serves both the check and the restore, before the seal. It refuses each loss by name unless an option accepts it, and then prints it. Nodes leave their remarks in the store before they join.

Nothing inside an archive can show that its end is gone, so the command asks the bundled receiver for the time of each shard's latest booking, and compares it with the stamp of that shard's last archived command. It asks first and reads afterwards, so a check of a running cluster raises no false alarm. The URL comes from the ledger nodes, since one in the archive would be stale after the loss of a site.

Loading every shard to look each booking up would be exact, but would move a whole restore onto one machine. Holding the restored cluster until the receiver confirms would let the check pass on an archive that the restore then finds short.

**What went wrong first.** A renewal looked like a gap in the directory, which can be still for days: its run ends with its last command, and the next begins with a snapshot. A run that follows no other now has the stamps of its last few commands, and an empty part in a later segment shows the same.

**Cost.** A restore needs the receiver to answer, or an option. One that takes bookings first loads every shard on the command's machine, as a check does.

**Limits.** Another receiver cannot be asked, and the command says so. Lost objects that hold only receipts leave no trace anywhere. A lost close passes if its time is no later than the stamp of the last archived command, as when both fall in one millisecond.

**Tests.** `ArchiveRefusalTest` has one for each of the first five rows, `LatestBookingsTest` the question, and `ArchiveIT` the command on a lagging copy.
