# A bid as a flat record

**Problem.** 0.4.0 decided about as many bids as a Lua script on Valkey, on more CPU, and the gateway's one lane filled first. Its profile was flat: Protobuf was 31% of
the owner, and Protobuf, Jackson and Netty each about 20% of a gateway whose clients pipeline. Each bid had its own objects, request and reply at every hop, and a retry cost all three
replicas as much as a new bid.

**Roofline.** A lone bid costs its gateway one read and one write, 7 to 13 µs by the kernel's unit costs. With 32 in a write, about 110 bytes are parsed and 280 written, which is 0.5 to 1 µs.
A Java prototype of the whole path, with no validation, elections or limits, took 14 to 18 µs and 1.1 µs at the gateway, and 4.3 µs at the owner at 40,000 bids a second.

Four changes were made: the record, retries that are not logged, fast paths at the gateway, and [group commit](group-commit.md).
[Architecture](../docs/architecture.md#the-path-of-one-bid) describes the result.

**Method.** Unless a figure says otherwise, it comes from an otherwise idle 32-core EPYC VM, with three clusters side by side. Each had three two-core ledgers and a two-core gateway, and
the driver of `bench/bids`, without TLS or watchers. Each cell lists three runs of 3 s, after 9 s of other load. CPU is that of all threads, in µs for each bid. Over HTTP the driver
chose an idle connection, as browsers do.

## The record

A lane encodes a bid once, in about 100 bytes. A turn's records for a shard go as one message, the owner logs those bytes, and each replica reads them into one reused `BidRequest`.
The answer is a flat outcome, which leaves out all that the lane already knows. The codecs are generated by SBE from `bids.xml`.

| Question | Choice | Why not the other |
|---|---|---|
| What does the log hold? | Each record is one of the entry's commands, and starts with a zero, as no Protobuf message can | A block of bids beside the commands would need a second rule for their order, and for bids that are logged again near an end |
| What does the owner queue? | A view of each bid. It checks its ownership, the route, the lease and the account once for a message | Credit, deadlines and held bids are all counted in bids. Queueing whole messages would have meant rewriting them, to save part of the 0.6 µs that admitting a bid took in a profile |
| Numbers for sale, lot and bidder? | No, their ids | Numbers need a table that both ends agree on across failovers and restores. The reader reuses the last String when an id repeats |
| When may a lane send records? | Under a token whose holder has named format 4 | A flag for the shard would outlive a step to format 4 that was lost with its owner, and the next owner may run 0.4.0 |
| Which Agrona? | 1.23 | Version 2 needs `--add-opens` in every JVM, tests included |

Before format 4, the lane turns the record into the old command as it sends it. That one call is the whole of the old path at the gateway.

| Both on the quick compiler | Ledgers, 6,667/s | Gateway, 6,667/s | Ledgers, 30,000/s, 32 a write | Gateway, the same | Its p99, ms |
|---|---|---|---|---|---|
| Before | 413, 412, 406 | 129, 124, 131 | 67, 66, 79 | 33, 33, 30 | 273, 526, 241 |
| Records | 414, 395, 399 | 122, 131, 128 | 81, 81, 78 | 30, 31, 29 | 40, 45, 24 |

**The wrong guess** was that this would save much by itself. It took the full lane off its limit, and no more: the ledgers, fed sooner, made smaller entries and spent more. At an evening's rate the cost is
syncs, packets and wake-ups, and under a pipelined load it was how a bid was stored. The record's worth is that the other changes can work on it.

## Retries

The owner looks each key up as it builds an entry, and leaves out the bids whose answers it has. It gives those answers when that entry commits. A commit proves what a read's round of heartbeats would,
that no recovery has replaced this owner. It needs no second queue, and under load no further message. So a retry keeps its place, its credit and its deadline. A batch of nothing but retries
still logs an empty entry. A shard that awaits its books looks nothing up.

The price is that the owner reads each new bid twice, which was about 4% of the ledgers' CPU in a profile of 40 sales. A retry that overtakes the commit of its first copy is still logged.

It was timed with a switch, alternately, with one core for each ledger on a busy machine, so these are hints. A third of the bids were retries, and group commit was on.

| One lot, 15,000/s | Owner | A follower | All three |
|---|---|---|---|
| Every retry logged | 29, 31, 32 | 24, 24, 24 | 76, 79, 81 |
| Known answers left out | 35, 35, 33 | 22, 22, 20 | 79, 79, 73 |

The guess was 30% on followers. They gained about a tenth, the owner lost about as much, and the sum did not move. Probably the append-only store had meanwhile made a retry cheap, and most of the cost is for each entry.
It is kept because a retry no longer adds to the log, and so to every replica's disk, the archive and a replay. Capacity with and without it was not measured. If the owner becomes the limit, look here first.

## Fast paths at the gateway

An [earlier entry](bid-json.md) chose one JSON reader, so that validity has one definition. It still has. `BidParser` and `PlainPosts` accept only a valid bid in plain ASCII, and hand everything else,
errors included, to the general parsers. `BidRenderer` writes only the receipt and `too_low`. Each is fuzzed against its general twin.

- **On the stream,** plain bids are taken from the socket's buffer between frames, before Netty's decoder.
- **Over HTTP,** a handler before Netty's codec takes a bid that arrives alone on an idle connection, and writes its answer. It must know that the codec holds no part of another request, or a body could pass for a bid.
  The codec cannot be asked, so each read's last byte is fed to it alone: if a request ends with that byte, it holds nothing. A head that comes ahead of its body is kept for one read.
- **The connection remembers its token,** so that its hash is ready. It is still looked up for each bid, so expiry and revocation act exactly as before.
- **A retry is rendered afresh,** so the rendering is frozen, and a test pins its bytes. An outcome states the length of its fixed part, so a later format can add a field that asks for another rendering.

| Gateway's CPU, optimising compiler | Stream, 6,667/s | Stream, 15,000/s | 30,000/s, 32 a write | HTTP, 6,667/s |
|---|---|---|---|---|
| General parsers | 85, 90, 90 | 52, 53, 51 | 13.9, 13.6, 14.1 | 109, 112, 116 |
| Fast paths | 82, 80, 82 | 45, 46, 44 | 9.5, 8.7, 10.0 | 80, 80, 85 |

A bid over HTTP now costs what one on the stream does. The cost of a lone bid halves as its rate doubles, so most of it is waking the lane and its peer, and not work on the bid.

## What remains

- The pipelined gateway is eight times the prototype's, and its profile is flat. On the quick compiler, rendering is 11%, reading 8%, encoding 6%, the heap of open bids 6%, the bidder's rate 5% and reading the clock 4%.
- Pipelined HTTP requests take the general path. A driver that pipelines once answers are late therefore sees a collapse: on one shared core, 16,000 bids a second had a p99 of 1.9 s.
- The cost of many shards is in the entries on [quiet shards](quiet-shards.md) and [group commit](group-commit.md#many-sales-groups-in-step).
- Capacity after these changes is in [the entry on the cost of a bid](cost-of-a-bid.md). A first attempt was no measure: the host withheld several cores' worth of time, and both systems often missed their first rate.
