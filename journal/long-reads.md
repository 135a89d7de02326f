# Long pages leave the thread that orders bids

**Problem.** A page of 1,000 lots or events was read on the node's one thread, and every shard's bids waited meanwhile. Lists had 3 ms in each turn, and one page could overrun that by as long as its disk reads took.
A feed's reader had [seemed to add 2 to 8 ms](cost-of-a-bid.md#the-storm-with-pages) to the receipts' p99.

| Design | Verdict |
|---|---|
| Copy the unwritten changes, and read them and RocksDB on another thread | Not built. The copy, and the rows that it forces out, would be made on the node's thread in one go |
| Read a page in slices, between turns | Not built. A page would no longer show one moment, and a cold disk would still stop bids |
| Read on a follower | Not built. Every node orders some shard's bids |
| **Hurry the next write to RocksDB, and read its snapshot with a new state machine** | Chosen. That write is already made in small steps, and a new machine is what every restart uses |

Most who ask for 1,000 items get a few, and must not cause a write. So the node's thread first tries for 50, and answers if that is all. Searches stay on it, since their index is in its memory.
Invoices stay too, being read 100 lines at a time, and so do webhooks' pages and backups' pieces.

**Measured** on the cluster of `bench/bids`, at 6,667 bids a second on one lot, with two readers that each rested 20 ms between pages of 1,000. A switch alternated the two ways in one warm cluster, 3 s at a time.
All the processes shared four cores of a busy machine, so these are hints.

| Pages of | Read | Receipt p99, ms | Its p50 | Pages in a run |
|---|---|---|---|---|
| The hot lot's history | On the node's thread | 7, 10, 11, 17, 11 | 2.0 to 2.5 | 263 to 289 |
| | Off it | 11, 8, 6, 9, 10 | 1.9 to 2.3 | 185 to 192 |
| Another sale's 10,000 lots | On the node's thread | 10, 10, 10, 9, 10 | 1.9 to 2.1 | 215 to 223 |
| | Off it | 9, 11, 10, 12, 34 | 1.9 to 2.1 | 205 to 210 |

**No gain in receipts is shown.** The wrong guess was that a page took the thread 3 to 15 ms. By the counts, a whole request for a history that is in memory took about 3 ms.
The cost does show: a page of the storm's own shard takes about 11 ms longer, and the replicas use about 6% more CPU with these readers.

It is kept because a long page now holds bids up for only 50 items, however cold the disk is. That case was not timed, nor were many readers at once. If neither gains, it should go.
