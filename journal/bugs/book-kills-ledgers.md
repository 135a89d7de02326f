# Reading the auctioneer's book stopped the owner, and then its successor

**Found by** a separately run test that recorded clients' requests under faults. It needed no fault.

**How it showed.** `GET /v1/sales/S/book`, which the clerk's console sends at every change of lot, made the owner exit with a `ConcurrentModificationException`.
The gateway repeated the read at the next owner, which exited too. With two of three ledgers gone, every sale answered `no_quorum`.

**Cause.** There were two.

- Changes that are not yet in the database were sorted lazily, a table at a time, into one map for all tables. The book scans the lots, and for each lot its trail.
  The inner scan was the first of its table, so it added rows to the map under the outer scan's iterator. It took a lot whose trail had just gained a row, which happens at every 128th event.
- Any exception on the ledger's loop stops the node. That is right for an entry, since replicas would differ if one skipped it. But a read changes nothing, and its sender repeats it at each successor.

**Fix.** `Unwritten` keeps one sorted map for each table, so sorting one disturbs no scan of another. That also covers `Houses.hasClosedALot`, which can nest a scan while an entry is applied.
`GuardedRead` turns a read that throws into 500 `internal`, and logs it. A damaged disk still stops the node, because that fault is the node's own, and a restart mends it.

| Other way | Why not |
|---|---|
| Copy the range before each scan | A scan that wants one row would copy a whole table |
| Sort every table always | Most tables are only written or looked up, and each bid writes to several |
| Only catch the exception | The book would fail whenever a busy lot was on it |

**Cost.** A write looks its table up in a small map, where it tested a bit.

**Tests.** `UnwrittenTest` nests scans. `ConfirmedReadsTest` has a read that throws, and one that meets a damaged disk.
