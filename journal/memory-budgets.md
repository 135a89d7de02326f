# Budgeting memory in bytes, for the whole process

**Problem.** Each shard kept up to 65,536 bidders and 8,192 lots, whatever their size. That suits one shard, and a node
has twelve or more in a heap of 640 MB. `experiments/full-heap/run caches` imports twelve sales of 70,000 bidders and
10,000 lots. Two ledgers ran out of memory at the twelfth, and the third had 604 MB live.

All runs were on a 32-core machine that other builds held at a load of 15 to 130, so the times say little.

## A ledger's cache

| Option | Why not |
|---|---|
| Smaller counts | A storm needs all its bidders in memory, and a count says nothing of 1,000-character titles |
| An equal share of bytes for each shard | The one hot sale would get a twelfth, or less as the cluster grows |
| Caffeine, or a `LinkedHashMap` in order of use | Not tried. A look-up must [touch no other record](bid-hot-path.md), and nothing may be evicted in the middle of an entry |
| **One queue of records for the node, with estimated weights** | Chosen |

A sale holds its own lots and bidders, which also took a map and an allocation out of each bid. A record is weighed when it
is read and whenever it is saved, from its stored length and a constant. The weights err high: with a full budget of
128 MB, each ledger had 160 MB live in all, and 64 MB of that is the budget for the log.

My first policy was the old one, a mark at each use that spares a record once. A test with an import beside a busy sale
failed: an import uses every record more than once, so all were marked, the queue went all the way round, and the first to go
was the oldest, the hot lot's leader. A record now notes when it was last used, and is spared only if that was in the
later half of its time in the queue.

`experiments/rules-speed` gave these microseconds of CPU for a bid, in three alternating runs. Only the second row is beyond the noise.

| | Before | After |
|---|---|---|
| 20,000 bidders, third round | 5.5, 5.4, 6.0 | 6.1, 5.8, 4.7 |
| 300,000 bidders | 15.7, 14.5, 16.1 | 11.9, 11.8, 12.1 |

## A gateway's imports

I expected eight catalogues of 30 MiB to kill the ledgers, as they did before imports were [staged](staged-imports.md).
They no longer do: as JSON, as 10,000 long rows and as 199,000 rows, all 24 were saved and no shard changed owner.

The gateway was the weak one, and small files were worse than large. Bodies had a budget of 256 MB, but a file is held as
cells, lots and steps until its sale has taken it all, and short rows grow the most. Forty files of 2 MB filled the 2 GB
heap. The gateway did not even exit: three minutes in, it had 2,094,346 of its 2,097,152 KB in use, and I stopped the run.

Each list now reserves a hundred times its body, or 2,000 times if it is zipped, up to 512 MB, out of 1,152 MB. The factors
are judgements, from the sizes of the objects and the limits on rows and cells. A list that does not fit waits, and small ones
may overtake it. Refusing was simpler, but the staff page tries only three times, and the ledgers set the pace either way.
All forty were then saved, in 838 s. The machine was at a load of about 100, and shards changed owner 35 times meanwhile.

## Still counted for each shard

Commands that wait for the log may take 64 MB in each shard that a node owns, and a follower may hold 128 MB of unapplied
log for each. I could not fill a heap through them: 5,600 lots of 88 KB sent in one moment to twelve sales got 629 saved
and the rest a 503.
