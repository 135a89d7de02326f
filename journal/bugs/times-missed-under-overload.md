# Under overload, errors, failovers and prices come late

**Found by** `bench/outages --unbounded-retries`, once it asserted anything, and by the drills. **Still open.**

**How it shows.** Two gateways of two cores each are sent 6,667 new requests a second through outages of 13 s, and every failed bid is retried on its own timer.
That made 4.1 million errors in 140 s, and the slowest took 7.7 s, while the tool itself stalled for 2.7 s. No bid went unanswered. On starved machines a failover
has also taken up to 1.8 s, and prices several seconds to reach screens.

**Cause.** A lane's 2.3 s begin when it reads a request. What waits in a socket, because the lane or the machine has no time to read it, is not counted, and even
a refusal takes time.

**What was tried.** [Turns were bounded](strangers-made-turns-long.md) for strangers' streams, and [retries are held](../long-outages.md) for only 0.25 s in an outage.
No bound on time can hold once requests come faster than they can be read. The bundled clients keep one retry in flight, and do not bring this about.

**Test.** `known-issues/errors_late_under_overload.py`. The late failovers and prices have the drills' aims, but no test that is sure to show them.
