# Timing every feature

**Problem.** Only bids, imports and exports had been timed. `bench/features` now times each operation through each interface, on
sales of 500 and 50,000 lots, while it bids in another sale. The current figures are in
[docs/performance.md](../docs/performance.md#every-feature). The timings from before each fix were not kept.

| Gap | Cause | Change |
|---|---|---|
| The bidder's page on a large sale | It read the whole catalogue to find the first open lot | Lists take filters, which the owner applies in bounded steps |
| Staff could reach a late lot or a waiting bidder only by paging | The same | A search on those pages |
| `gavel import` took 1.6 to 2.1 s for 10,000 lots, against an aim of 2 | Loading classes was half of what the command added | The launcher makes a class archive in the background, since one fits only one JDK |
| A new cluster's first import | A scan sorted every unwritten key, and the first real work faulted in 120 MB of heap | It sorts one table's keys, and the heap is collected after the rehearsal |
| `gavel backup` | Compression at the default level, with the ledger idle meanwhile | Quicker compression, beside the reading |

Two of these brought faults of their own, which [a later reading](review.md#a-fourth-reading) found. A search that matched nothing
escaped the owner's budget for reads, and could depose it. And a class archive with a hole in it crashed the JVM.

## Left as it is

- The clerk's console takes 1.4 s to open on 50,000 lots. No auctioneer sells that many at a sitting.
- `gavel down` takes 5.5 s whatever the size. It was not profiled.
