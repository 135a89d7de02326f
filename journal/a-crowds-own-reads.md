# A crowd's own reads

**Problem.** An owner's writes [do not grow with its audience](steering-to-broadcasters.md#an-owner-under-many-broadcasters), but its reads did. Every signed-in page reads its own bids as it comes, and its registration once a minute.
A million pages that come at 50,000 a second make up to 67,000 such reads a second, and their joins 11,000 more, all on one thread. The modelled pages of `PoolTest` made none, so nothing had shown it.
I found it in the history of a run of 300,000: the owner's machine kept 1.5 to 1.8 cores busy at 6,400 arrivals a second.

A refused read made it worse. The page took it to a gateway of the sale's cell, with a new handshake and a preflight, and the same owner then refused it again.

**Limit.** A read needs one look-up in the store, about 3 µs here. 78,000 a second would take a quarter of a core.

**Decision.** Make the query cheap, send a broadcaster's in batches, and keep a refused read on its stream.

## What each change gained

`READS=true BROADCASTERS=true GAVEL_CORES=4 THREADS=1 TIER=4 experiments/many-links/run PORT 220:RATE:15` sends the reads of a million bidders whom the sale has not met, through 220 real routers.
Three ledgers and the routers shared four cores of a busy machine, and each row is one run, so only the processor times can be compared.

| Each row adds to the last | Offered a second | Answered | The owner's thread, µs a read | Its sockets' thread | Its collector, % of a core |
|---|---|---|---|---|---|
| At first | 15,000 | All | 40 | 22 | 5 |
| | 60,000 | 22,800 | 26 | 11 | 24 |
| No scan that must find nothing, and no reader in the cache | 60,000 | 56,500 | 11.3 | 6.6 | 12 |
| **Batches, 100 ms apart** | 78,000 | All | 7.2 | 2.3 | under 3 |
| | 17,000 | All | 14 | 7.7 | under 3 |

- **The query** made two scans of RocksDB, for own bids and for purchases, and kept a blank bidder in the cache. A million of those would have pushed out every real bidder in seconds.
  Own bids are now scanned only for someone who has bid, and purchases only for someone whom the sale has met, once it has sold a lot.
- **A batch** is one message, one confirmation and one turn. A page's read waits up to 100 ms for it, and only if its broadcaster has sent another in that time. Gateways send none, since a program may read in a loop.
  An answer that is long, or needs a past sale's pack, is read again by itself.
- **Staying on the stream** was not timed. It costs a page whose own broadcaster is overloaded the chance of a quicker gateway.

| Not built | Why |
|---|---|
| A filter of known bidders at each broadcaster | It helps only those who have not registered, as in the load tool, and a real crowd registers |
| Telling pages when to poll | It needs a new message and new pages, and saves only a fifth of the reads |
| Reads at followers | Three times the room, but a second path for confirmed reads |

## What is left

- A query is still decoded twice and encoded once more on the owner, and a registered bidder costs more than the rig's strangers do.
- A visible page that must register and has not, or that awaits approval, polls every 3 s. About 200,000 of those fill an owner. They then delay only their own sale's reads.
