# Under overload, errors, failovers and prices come late

**Found by** `bench/outages --unbounded-retries`, once it asserted anything, and by the drills. **Mended for errors and prices** by
[flow control](../flow-control.md), which also lists what remains. **Still open** on a starved machine. The rest of this page describes 0.4.0.

**How it shows.** Two gateways of two cores each are sent 6,667 new requests a second through outages of 13 s, and every failed bid is retried on its own timer.
That made 4.1 million errors in 140 s, and the slowest took 7.7 s, while the tool itself stalled for 2.7 s. No bid went unanswered. On starved machines a failover
has also taken up to 1.8 s, and prices several seconds to reach screens.

**Cause.** A lane's 2.3 s begin when it reads a request. What waits in a socket, because the lane or the machine has no time to read it, is not counted, and even
a refusal takes time.

Two more runs with one outage, on a machine with three times more work than cores, showed where the time goes. In the one that was sampled, each 2 s:

| Where a request or its answer waited | Before the outage | From 8 s into it |
|---|---|---|
| Connections not yet accepted | 0 | 3,400 to 7,500, and a full queue drops more |
| Bytes unread at the gateways | Under 9 KB | 3 to 8 MB |
| Bytes unread at the tool | Under 100 KB | 1 to 14 MB |

So the tool is late too, but it is not only the tool: a bystander in its own process, a fifth of whose bids took a new connection, waited up to 38 s.

**What was tried.** [Turns were bounded](strangers-made-turns-long.md) for strangers' streams, and [retries are held](../long-outages.md) for only 0.25 s in an outage.
No bound on time can hold once requests come faster than they can be read. Refusing sooner does not help, since it brings each retry round sooner, and a stream that is closed
unread comes back as a new connection. The bundled clients keep one retry in flight, and do not bring this about.

**Tests.** In `testing/known-issues/`, `errors_late_under_overload.py` and `prices_late_under_overload.py` keep 2,000 streams of one lane full of retries, and time a bystander.
`failover_late_under_overload.py` makes the ledgers share a core with 40 busy programs. Each passes without its crowd. The first used to run `bench/outages`,
which passed with one outage and ran out of time with two. The first two have since held, and have been replaced by `TurnstileTest` and `ScreenTest`,
which run on clocks of their own.
