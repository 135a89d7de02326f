# Jitter in retries, and a start's sync

**The problem.** A reading of the code against Standard Webhooks found that neither settlements nor events had jitter. After an outage, up to 256 calls from each shard returned in the same millisecond, every 2 s.

| Option | Verdict |
|---|---|
| Anywhere from 0 to the rest | It doubles the calls to a receiver that is down |
| From half the rest to all of it | A third more calls |
| A fifth either way | Chosen. The rate stays: `DeliveryWindowTest` and `CourierTest` keep their bounds on the number of calls |

It is drawn from the node's own seeded generator, so a simulated seed still replays exactly. `Retry-After` is kept as a floor, with no jitter.

**The receiver's start.** The same reading found that `SqliteDatabase.prepare` ignored the row in which SQLite says that a checkpoint was blocked. It is there to sync a commit that a crash left unsynced.
With a reader of older books open, as in a backup, it waited 3 s and gave up in silence. Failing the start would have tied the receiver to its backups. A commit syncs the same file and no reader can block it, so `prepare` now makes one.
Nothing was at risk in fact: `Runs` commits a row at each start, before any answer. `SqliteDatabaseTest` sees the commit, and not the sync itself.
