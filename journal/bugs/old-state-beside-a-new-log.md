# An old state database gave shards each other's data

**Found by** reading the code, and then by a separately run test that put a node's `state/` back from before a wipe, beside its current `log/`.

**How it showed.** In four runs on real ledgers, one node came back healthy and then answered a bid's retry with 404 `no_such_sale`. Another
stopped at every start with "time goes back". Two were unharmed.

**Cause.** The log names each shard's space in the database by a number. Every folder counted from 1, in the order in which its shards came,
so the same number meant another shard in the old database. Only the applied index was checked, and it lay within the log.

**Fix.** Each start and each restore numbers new spaces from its time. A database from another folder then has none that the log names. The node
replays a log that begins at the first entry, and otherwise sets the folder aside as damaged.

Naming the shard beside the applied index was not built. It would change bytes that snapshots and backups carry, and miss the same shard of another cluster.

**Cost.** Seven more bytes in each save. No format changes.

**Test.** `OldStateTest`.

**What remains.** Spaces keep their numbers, so a log and a database that earlier builds both began can still be mixed up.

**In 0.5.0.** The log and the state [share a random number](../cluster-id.md#the-folder), which ends this for any pair that was whole when 0.5.0 first opened it.

**In 0.6.0.** An older pair has a shared number after all. Each shard's state records the stamp of the last batch that it applied, to the millisecond, and its own log has that stamp at that index.
A folder with no number is checked by that before it is given one. `RecoveredTest.anUnnumberedLogIsNotOpenedBesideAStateThatAppliedOtherEntries` shows it, and a real ledger now refuses the log of 0.3.0 beside the state of 0.2.0.
A shard whose log has no command up to that index gives no evidence, but any other shard's is enough. A mixed pair that 0.5.0 has already opened and numbered is not examined again: its stamps agree as soon as it has applied one more entry.
