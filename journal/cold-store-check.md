# A separate test of the cold store and of deleting

**Problem.** [The cold store and retention periods](cold-store.md) can destroy the only copy of a sale. Much of them had been reasoned about, or run only in the simulator.
The test read the code for ways to lose a sale, and then tried them on real processes. No sale was lost from the cold store, and no page was wrong.

## Two bugs

**A restore deleted sales at once under an old period.** A period's day of grace counted from when it was set. So a backup from before a house lengthened its period would delete the sales in between at the first walk, four minutes after the restore.
Likewise, `--until` a time just before a mistaken period took effect would have deleted the same sales again. A restore now starts the day afresh. `ColdStoreTest.aPeriodDeletesNothingJustAfterARestore` fails without that.

My first fix took the time from the restore's entry, and the test still failed. That entry has the stamp of the state that it restores, so the real time now comes in a command.

**`gavel notify` kept a deleted sale's notices for good.** It took only a 404 to mean that something is gone, and a deleted sale gets 410. By the code, each such notice would be tried every 30 s, pause a courier and move the service to another gateway. `ViewerApiTest` fails without the fix.

## On real processes

Each is one run of `testing/recovery-drills/cold_store_faults.py`, with rounds 2 s apart, on four cores of an overloaded machine. It compares 30 pages of each sale byte for byte, apart from the versions that a recovery lifts.

| Event | What it does | Result |
|---|---|---|
| `kills` | Six times, old keys revive the sales. 2 to 8 s later the store goes, and a node is killed or loses its disk. Then a restore. One sale has calls, an either/or group and a platform's buyer | The same pages, answers and feed. Meanwhile a page is right or a 503 |
| The same in SeaweedFS | The store stays up | The same |
| `erasure` | With the store down, then up. Restores `--until` before it and after it | It gets 503 and then goes through. Each restore gives its own time's pages |
| `bids-before-packs` | A restore with every pack hidden. Then a vouch from one disk, with the bookings of six cold sales | The running sale takes a bid while the ledgers are unready. The same pages and books |
| `rehearsal` | A backup runs beside the cluster with its very `--archive` and secrets, and erases a bidder | The cluster's packs are untouched |
| `upgrade-and-secret` | A roll from 0.6.0 gives two of three ledgers the option, then the third. The secret is replaced, and its folder deleted, while one is down | The same pages, and `restore --check` passes |
| `cell` | A cell is lost with its cold sales' replicas | The same pages |
| `periods` | libfaketime skips 3 days and then 21, with the receiver down and a webhook behind | Names, an email and a telephone leave the pages, old keys' answers and backups. The objects that had them expire. An unsettled sale stays until it is booked. The webhook gets only `events_deleted` and `sale_deleted` |

The first runs of `kills` reported two faults of the drill's own. It took `no_quorum`, just after an owner was killed, for a wrong refusal, and it misspelt the log line that shows packs being dropped.

**A restored cluster's readiness holds up no bid.** Only ledgers fail `/readyz`. Gateways are ready, and Kubernetes publishes unready ledgers' addresses and starts them side by side.

## Checks that had been changed

| Check | Verdict |
|---|---|
| The drill's 503 with the store lost, which had been removed | An owner does keep its last decoded packs, by digest, and forgets one when it is revived. The check is back for a sale that was never read. Every other page must be right or `recovering`, also after an erasure |
| Half of `RetirementPropertyTest`'s runs ended by deleting | That halved the runs which compare every row with the twin's. Each run now does both |
| The simulator's comparison of replicas takes cold packs from the store | As strict without a cold store, where a missing pack throws. With one, any shelf's copy counts, so it would miss a pack that is only on a former cluster's. `ColdStoreTest` covers that |

## Resident memory

`testing/soak` ran on one shared core, with the JVM's own account of its memory. One ledger grew from 205 MB at minute 2 to 247 at 16.
The heap's committed size stayed at 192 MB, of which 90 had been touched by minute 18, and compiled code grew by 9 MB. The other 33 MB are heap that was touched for the first time, or malloc's, which includes RocksDB. I did not tell those two apart.
The 44 MB of live objects were mostly log entries and decoded lots and bidders. Those have budgets, and [an earlier run](resident-memory.md#two-hours-with-counts) saw them level within the hour. **This run was too short to show that the process levels.**

## Two more, mended later

**A vouch did not start the day of grace afresh,** though old disks can bring back a shorter period. A restore had stamped each house's copy of its period, and doing the same at a vouch would have left two holes.
An old disk may have no copy yet, and then takes the period from the directory with its old date. And periods are kept in the directory, which may be the only shard that was vouched for.
So the shard now has one date for all houses, and moves it whenever it enters a new epoch, as every shard does after the directory's recovery. `aPeriodThatAVouchBringsBackDeletesNothingJustAfterIt` fails without that.

**`--give-up-lost-sales N` counted, and then deleted in a second pass,** so a sale that was found to be lost between the two went too. Each request of the second pass now names the sales that its page counted.

## What remains

- The kills fall at random moments of the rounds. Only the simulator covers every step, and S3 was never taken down.
- A restore and a vouch had a few cold sales, not thousands.
