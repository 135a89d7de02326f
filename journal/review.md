# Reading the code against the promises

Once everything ran, the main code outside consensus was read through, looking for ways to lose data, answer wrongly,
stop nodes or leak. These are the findings.

## Replicas could disagree about a lot's clock

A read folds an outage into a sale and its lots in memory, and writes nothing. Sales and lots were evicted separately.
A sale that was read again from the store worked out its shift from a cached lot that had already been shifted, and got
another answer. Only the owner serves reads, so it would have parted from its followers. It takes a shard with over
1,024 sales in use after a failover.

The differential test missed it, because its two machines cache either everything or nothing. A machine that keeps
lots but no sales fails on its second read. A cached lot now belongs to one copy of its sale. Evicting a sale's lots
with it would also do, but needs a second index.

The random-input test then failed once, for another reason. A sale with no running clock skipped to the *last* restore,
but to the *first* if it had been read in between, so the time of its pause depended on reads. It now takes the first.

## Short requests with long answers

Every queue had a limit on what goes in, and none on what comes out.

- A clerk's command of under 100 bytes is answered with the lot's whole catalogue entry, up to about 270 KB, and the
  answer is stored under its key. By arithmetic, 512 in one entry write 138 MB, and a node stops at 256 MB unwritten.
  The entries are committed, so every replica would meet them again at each start. Once an entry's answers reach 1 MiB,
  its remaining commands, bids apart, now get `outcome_unknown`. The crash itself was not reproduced; the test checks
  the bound.
- Anyone may ask for a page of lots of up to 512 KB, and an owner answered all confirmed reads in one turn. Long
  answers now get 512 KB for each round of confirmation, so bids and heartbeats pass between them. Short reads still
  queue behind them.

## A move that never ended

A node that reports but cannot catch up held the only move slot of a cluster under eight nodes, so a dead node's
replicas were never rebuilt. A fixed deadline would instead cancel a large shard's slow copy for ever. So a move gets
two minutes, doubled each time that shard stalls. After that it frees its slot and goes to another node if there is
one, and the stalled node gets no replicas for five minutes. Both cases are tests.

## Bids cut off by a rolling restart

A stopping gateway ignored whatever followed its close frame, and no timing of that frame avoids a bid already on the
wire. It now sends bidders `reconnect` and serves them for one more second; the load tool opens its next stream before
leaving the old one. `gavel restart` also went on as soon as a ledger node had caught up, and so handed shards to a
process that was still warming up. It now waits, which makes it slower.

`gavel load steady`, 12 sales, 500 bids a second, 3 ledgers and 2 gateways, one run each. The machine was shared, with a
load average of 40 to 115, so the times cannot be compared across rows.

| | Restart took | Attempts with no answer, then retried | Receipt p99 without, with a restart |
|---|---|---|---|
| Before | 46 s | 1,034 of 30,000 | 108 ms, 387 ms |
| After; the bids ended before the gateways' turn | 72 s | 0 of 30,000 | 14 ms, 11 ms |
| After | about 90 s | 30 of 42,500 | not run, 17 ms |

The last 30 were all HTTP requests that failed within a millisecond while their gateway was down; no balancer stood in
front. No bid on a stream was cut off. Part of the gain is the load tool's: it now also honours `Connection: close`,
and leaves a gateway that closed an idle connection. A client that ignores `reconnect` is cut off as before.

## Smaller ones

- `/v1/cluster` gave any house's staff each shard's counts of sales and lots, which for a shard with one sale describe
  that sale. They are now given only for shards that hold no other house's sales.
- `gavel vouch` did not say that the lost node's folder must be emptied.
- The witness was named after the data folder's path alone, so a node that came back to a folder it had left trusted
  the old disk. [witness.md](witness.md) has the fix.
- A replica far behind applied its whole backlog in one turn, which could have overrun the database's buffer at every
  start. It now waits for the database, and lets appends go until it has caught up. This was not reproduced.
- A bidder outbid while away gets no notice. The page already shows it, from the first state and from the bidder's own
  list, and a test now holds it to the first of these.

## Seen and left alone

- The directory records a sale's house when it is placed. If that request is then refused as invalid and another house
  creates the id, the sale works but is missing from its house's list, and counts as the first house's in the status.
- An invoice is not paged, so one buyer with tens of thousands of lots could exceed a link's 40 MiB message.
- HTTP reads have no rate limit for each client.
