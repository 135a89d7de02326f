# The time that pages count down by

**Problem.** A separately run test delayed all that one gateway heard from the ledgers by 200 ms, which is too little to cost its lease.
Its pongs were 205 to 223 ms behind, and bids sent with 150 ms left on that clock got `closed`. A gateway took the time in a heartbeat as the time of its arrival.
Its dates for bids were right all along, because `NodeClock` bounds a node's clock by round trips. The page and the date thus used two different clocks.

A gateway can measure a round trip, but not how that divides between the two ways. So it knows the time only within a span, and must choose which way to be wrong.

| Option | With a round trip of 220 ms | |
|---|---|---|
| The heartbeat's time, as before | Up to 220 ms behind | The bid is refused, or the end moves by 2 s for it |
| Add half the round trip, as NTP does | Up to 110 ms behind or ahead | Not built. A bid whose span is over 100 ms is dated at the span's end, so its page is always 110 ms behind its date. With 150 ms left it would be outside promise 7 |
| The span's end, for every use | Up to 220 ms ahead | Not built. `Made-At` must never be late, or a bid accepts a premium that rose after it was made |
| **The span's end for countdowns, and its start for dates** | Each errs on its safe side | Chosen |

**Decision.** Pongs, beats and updates give the latest that the owner's time can be, by the bound that dates bids. `Server-Time` and `GET /v1/gateways` give the earliest, as before.
A page may then show a lot's end early, by the quickest journey from its gateway to the owner that the link has seen. That is the time which its bid needs for the same journey.
A link that was once quick keeps its tight bounds, so a later delay puts the clock neither behind nor ahead.

`CountdownTest` divides 220 ms in four ways, from the link's start and from later. The bid is sent with 150 ms left:

| | Refused | Counted after the end moved | Counted, with the end unmoved |
|---|---|---|---|
| Before | 2 | 4 | 2 |
| Now | 0 | 0 | 8 |

On real processes, the test that found it then gave clocks 1 ms behind at both gateways, and all three bids counted. That was one run.

## What the first version missed

- **A new link has no upper bound** until a watermark has been echoed, and echoes went with the next heartbeat. A guest's first watcher could have its state and its pong sooner, and keep that time for a minute.
  A node now echoes a link's first watermark at once. Before that, the clock was still 226 ms behind one round trip after the link opened, in four cases of four.
- **The clock falls only after 2 s,** since a heartbeat that has waited makes its node look slow. One slow first round trip would have kept it ahead for as long. A fall that comes of a smaller allowance is now taken at once.
- **A node whose machine was suspended** looks like one whose heartbeat took as long. The allowance is therefore at most 1.5 s, after which a lane gives an owner up anyway.

## A test that had passed by its seed

The earlier echo shifted the simulator's events, and one case of `AbsenceTest` failed. It cuts the link between two ledgers, and then opened a new sale.
If one of the two owns the directory and the other owns every shard, the directory hears no owner, and refuses new sales until the cut ends.
That happened on 8 of 100 seeds before this change, and on 7 after. The test is about shards that resume, so it now opens its sale before the cut, and runs nine seeds. The refusal is unchanged.
