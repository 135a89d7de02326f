# Seams in the gateway

**Problem.** The storm needs a process that only shows prices, and it must keep today's rules on versions, `stale`, pacing and memory. Those rules lay in one package of 40 files,
mixed with Netty, tokens and bids. `Screen` held a client's watches, its protocol and its standings, and drove its socket. `Streams` had some 20 fields that every class reached into. No test could run
the fan-out without a gateway. A bid was placed in three places and scanned by three readers, and admission was spread over three packages that formed a cycle.

The aim was to part these with no change of behaviour and no loss of speed. [Architecture](../docs/architecture.md#the-gateway) lists the packages.

## The fan-out

`Fanout` takes states from an `Upstream`, and writes to `Outlet`s through one `WriteBuffer`. The first and second have six and five methods, and the third three. With `Watch::new` it shows public states and nothing else.

The hard part was the standings. They must be worked out inside the write, ahead of the state, and a sweep is bound by cache misses. These options were weighed by counting the objects that a write touches. Only the last was built.

| Where standings live | Why not, or why |
|---|---|
| A listener on each screen, called for each state | Nearly every page is signed in, so each write would fetch one more object only to learn that it has no news |
| A listener behind a filter in the fan-out | The filter needs the leader, the bidder, `turn`, `adjustments` and `taken_back_from`, which is the whole rule, written a second time |
| A subclass of `Screen` | It is free, but `Feed` would keep the leader and the watch its standing, so all three would need subclasses |
| **A subclass of `Watch`** | The watch is fetched anyway. It carries the hash of its bidder's name and a pointer to the `Standings`, which adds 9 bytes to about 100, and a write touches the objects that it did before |

Frames are made inside the fan-out, WebSocket header included, since encoding a state once is its point. It still renders an error's title from Netty's table of statuses, by way of `json`.

Flat arrays for an audience are not here. They would replace `Watch.Parked` and subclass `Recipient`, which is all that the sweep and the pacer know of a client.

### The seeded test

`FanoutTest` runs 150 readers on a simulated clock. Some read at once, some take 5 to 900 ms a write, and some never read. States come late, twice and out of order, receipts run ahead of them, and the owner goes away.
It passed at its first run, which proves little, so eight bugs were planted by hand. It caught each:

| Planted | Caught as |
|---|---|
| No floor after a receipt; no wait for a confirmation; an older state taken as newer | A version went back |
| No wake-up after an audience's rest; none when a socket drains | A reader never became current |
| Onlookers not woken by `stale` | A lot looked current in an outage |
| Ended watches kept by a reader that never reads; a feed's memory not given back | A bound was passed |

It does not cover watches of a sale's current lot, or eviction. The stream's tests do, through sockets.

## One entry and one parser for bids

`BidEntry.place` checks the right and the rate, names the bidder and routes the bid. What differs stays with the caller: HTTP counts a request, and a stream has a share of its lane's time.

`BidMember` names the members and their bounds. `BidParser` reads them in two ways, since only a JSON library's tree can say what is wrong with any input, and [it costs several times as much](bid-json.md).
The quick refusal had a third, laxer scanner. It now uses the plain one, which notes where each value lies and makes no strings until asked.

**The wrong guess** was that this would cost a refusal nothing. The old scanner skipped members that it did not know, and a page's bid has three of them, which are now checked.
Each cell is the time of the new code as a share of 0.6.0's, in three runs with the optimising compiler. Both ran in turn in one JVM, on a busy machine. A refusal took 280 to 550 ns.

| Each row adds to the one before | Refusing a short bid | A page's bid | Reading a short bid | A page's bid |
|---|---|---|---|---|
| The old plain scanner, driven by `BidMember` (separate JVMs, two runs, so only a hint) | 1.2, 1.2 | 1.8, 1.8 | 1.3, 1.3 | 1.4, 1.5 |
| Its position in locals, names matched without a first scan, numbers in one pass | 0.93, 0.90, 0.92 | 1.07, 1.02, 1.03 | 0.95, 0.89, 0.89 | 0.91, 0.90, 0.89 |
| At most one space between tokens | 0.96, 0.95, 0.93 | 1.08, 1.04, 1.07 | 0.97, 0.89, 0.86 | 1.00, 0.88, 0.88 |
| **Names and words compared eight bytes at a time** | 0.87, 0.88, 0.86 | 0.99, 0.97, 0.95 | 0.81, 0.91, 0.84 | 0.82, 0.85, 0.76 |

The third row gained nothing, and stays because it is shorter. With the quick compiler alone, the last row was 0.98, 1.01, 0.69 and 0.62.

Three things that a client can see did change:

- An overloaded lane answers an invalid bid with 400, where it said 503 until it had time to look.
- A bid with two faults may be told of the other one first.
- A plain bid may now have `null` for an optional member, as the old refusal allowed. One with two spaces in a row goes the slow way. Neither changes an answer.

## What was deleted

Programs before 0.5.0 cannot link, so the gateway's branches for them were dead. Two deletions needed care:

- **The Java client's `explicit` had a second use.** The client joins the sale of its first watch. If that id is malformed the join is refused, and only `explicit` kept the stream's standings coming.
  It now joins with the first well-formed id. Gateways still take `explicit`, which is documented.
- **A refusal by the directory was read as an empty house** when a new sale waited for its house's records, because 0.4.0 did not know the question. Any answer but OK now gives `outcome_unknown`.

A gateway no longer turns a ledger's "unknown kind of query" into 503 `upgrading`. A release that adds a kind must check the shard's format where that query enters.

## The Date header

It is formatted once a second, so an answer costs one reading of the clock and 37 bytes. It gives the machine's own time: `server-time` is the one to count down by.
