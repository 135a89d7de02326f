# A real catalogue

**Problem.** An import dropped Artist, Category and Dimensions, so two lots could both be just "Untitled". Lots could not be filtered, sorted, or edited on a page, and an amendment appeared unmarked under a standing maximum. The target was a filtered page of a 50,000-lot sale in 50 ms.

## Storage

Attributes, metadata and the notice are fields of the lot's entry, so there is no new table and no new command. Imports, re-offers, packs and the feed carry them as they carry a description.

- **Each attribute is a line, "Artist: Gwen John", and not a message.** The merge of a file's cells with edits by hand hashes a value's text, and Protobuf does not promise a stable text for a message.
- **A sale is marked once it has any.** Only then does it keep their cells, read the entry at a close, or read entries for a search. So other sales store the same bytes, and search at the same cost.
- **All of a lot's attributes are one cell in that merge.** A file that changes one after staff have edited another is refused, with the usual remedy. A cell for each name would avoid that, and was not built.

The form sends only what changed, to `L/edit`, where the gateway reads the entry and saves it with `based_on`. A page cannot do that itself, since it is shown a lot's end as bids have extended it, and would save that as the given end.

## Filters

| Option | Verdict |
|---|---|
| In the page | It would download 50,000 entries |
| Stored indexes | More writes for every import, and a table to pack |
| **The [search index](search.md), with a set of rows for each value** | Built. A page is one pass over 200 blocks, into a heap of the page's size |

A sort needs the whole index, and building it takes far longer than a shard may pause. So each query builds one share, and answers an empty page with a cursor. The cursor counts the turns, which ends the list with an error if the index cannot stay in memory.

Sorting is by estimate and not by price. A price changes with every bid, so the index would be on the bid's path, and a cursor would skip or repeat lots.

`ONLY=Catalogue bench/features 50000`, with four attributes a lot. The whole cluster ran unprepared on three cores of a machine whose load was near 25, so these err high:

| | ms |
|---|---|
| A searched, filtered and sorted page of 100, median | 14 |
| The slowest of 100 such pages | 44 |
| The first request, which builds the index | 1,546 |
| Listing the attributes after that | 24 |

An earlier run, at a load near 90, had a median of 18 ms and a slowest page of 66.

The first version kept each value under its whole line. Listing the attributes then split 50,000 different sizes only to leave them out, and took 75 ms. Grouping by name skips them at once.

## The list of bids

Removing the names from the staff's list would leak three things: an amount that is a maximum, the time of a leader's raise, and the first price on the way through a sealed book, which is the secret reserve. So the list has only prices that a watcher saw, and a book or a replay is one line.
The page reads it on request, as it does the attributes, so a storm brings no new reads.
