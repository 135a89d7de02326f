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

## The features of 0.5.0

The benchmark now also covers drafts, previews, commission bids, watch lists, closing groups, strikes, after-sales, the feed, lists of sales, a house's bidders and revocation.
It had stopped working unnoticed, because its workbook lacked a part that the reader had come to need.

A gap is time that grows with the sale although the answer does not. None of the new commands had one. The worst was an old one that had grown.
"Before" is one run on 50,000 lots, and "after" three in a later sitting, in which most other rows were somewhat slower.

| Gap | Cause | Change | Before, ms | After |
|---|---|---|---|---|
| Opening the clerk's console | It read the whole catalogue to show the next few lots, and copied that list at each draw | It opens on the first 1,000 lots, and reads the rest meanwhile | 2,477 | 381, 381, 361 |
| A lot's audit trail of 1,000 rows | A fifth of a profile went on making a format of times for each row | The format is kept | 828 | 718, 680, 689 |

Asking the ledger for just the next lots would also have spared the reading, but needed a new filter. Until the list is whole, the console never wraps round to a skipped lot, and says so if it cannot yet know the next.

## The features of 0.7.0

The benchmark gained charges, deletion, the Java client and a stranger's way from a link to a first bid. [Measuring 0.7.0](measuring-0.7.0.md#features) has the runs.
**It could not run whole,** since each new part had only been run alone. One part barred a bidder whom two later ones used, and another began while a restore still held the sales.

**The worst gap was a regression.** For a dealer who had won 4,500 lots, the bidder's page opened in 5.4 s where 0.6.0's took 1.3, and a search then took 4.0 s where it took 0.26.
To announce prices that staff had changed, the page read the entry of every won lot. In a profile, those requests were 18 of its 20 s of drawing.
A bidder's list of bids now has `adjusted_hammer` for a won lot, and the page reads that list after every adjustment anyway. The page now opens in 1.3 s, and the search takes 0.31. Reading only the entries that an edition names would have missed changes made while the page was shut.

**One client that repeats the same public read now waits 20 ms for each,** where 0.6.0 took 3 to 13. That is [the pacing of common reads](common-reads.md), which begins at the fifth in a row.
It stays, since it is what bounds an owner's work under a crowd. `bench/search` now rests between its searches, so that it times them and not the pacing.

## Left as it is

- A search for a bidder takes 0.5 s among 20,000, since bidders have no index as lots do. Only staff search them.
- The page of a dealer with bids on 5,000 lots takes 1.3 s. In a profile, the largest parts were layout, and noting each lead in the browser's storage.
- A change to a house takes about 0.2 s, because a node reads the directory every 125 ms. Changes that are sent together share that wait.
- `gavel down` takes 5.5 s whatever the size, and under 2 s with no client connected. That fits the 5 s of notice that a gateway gives its clients.
