# Measuring bid-to-screen

All runs here were on a 32-core VM that other builds kept at a load average of 35 to 55. They compare
options with each other, and say nothing about the product's speed.

## The problem

The figure is defined over every bid that changed the lot and every watcher. With 300,000 watchers and
13,000 changes that is 4 billion pairs, and the gateways deliver millions of messages a second to a tool
that shares their machine. Sampling would have been easy, but a sample of watchers cannot check promise 2
for the others.

## Counting moves, not pairs

A watcher who goes from version a to version b at time t has just received every change in (a, b]. So a
worker records only (t, a, b) and how many watchers did the same in that tick. The report adds up the
ends of those ranges for each tick, and sweeps them once. The result is exact to the tick, which is
rounded up, and a property test compares it with the pair-by-pair definition.

The wrong guess was that nearly all watchers of one gateway would make the same move in a tick, so that
comparing with the last four rows would merge them. One worker's trace of 12,500 watchers under
`all-accepted` was 216 to 263 KB, nearly all of it moves: with four lanes sweeping side by side there
are many different versions to leave. Equal moves are now merged in full when the trace is written, and
stored as differences. Traces of 12,500 watchers under `hot-lot` were then 64 to 74 KB; that is another
scenario, so it is not a like-for-like gain. Runs with more than 32 workers also use a coarser tick.

## The read path

Measured as a worker's CPU time for each message, over the 3 s of bids, with 12,500 watchers on one
gateway. Two runs each.

| Worker | User µs | Kernel µs | Bid-to-screen p99 that it reported |
|---|---|---|---|
| Compares bytes with messages already parsed; C1 only | 1.34, 1.38 | 2.86, 3.30 | 235, 260 ms |
| The same with the default tiered compiler | 2.98, 3.06 | 2.65, 2.68 | 284, 269 ms |
| Parses every message; C1 only | 6.63, 11.07 | 1.01, 1.46 | 4,151, 5,829 ms |

A worker that parses everything falls seconds behind, and would have blamed the server. The tiered
figure is for the whole process, so it includes compiler threads; a 3-second storm is over before they
pay for themselves. To repeat the second row, set `_JAVA_OPTIONS` to
`-XX:TieredStopAtLevel=4 -XX:CompileThresholdScaling=1`; for the third, make `Messages.read` call `parse` at once.

Sockets are plain NIO with a small WebSocket reader, and are polled with short naps. Netty's client would
have been less code. It was not tried: the guess is that its pipeline adds cache misses on each of
12,500 cold connections. Throwaway prototypes measured before the build were read by polling too, because
on loopback the sender pays for waking a blocked reader. Bidders and watchers never share a process.

Workers do not bind extra source addresses. A gateway admits 19,000 connections, and one address has
28,000 ports for each destination.

## What counts

Times run from when a bid was due, so a tool that falls behind makes the figures worse and never better.
`send_lag` and `worker_stall` say how far it did. In one run on the crowded machine the receipt p99 was
615 ms, and the send lag's was 255 ms.

The definition leaves the last mile out, yet the links are flaky on purpose. With 1% of watchers not
reading for 1.5 s, a single p99 would mostly measure that setting. So slow and flaky watchers have their
own figures, a lost request is timed from its retry, and one further figure includes everything. Nothing
that the server causes is set apart.

## Making every bid win

Rising amounts are not enough. The rules accept only a bid above the price, so any bid that a higher one
overtakes is refused. Spacing maximums widely forgives one overtaking and no more. No choice of amounts
is accepted in every order, and only a single connection keeps order. So bidders take turns against one
huge maximum, with a lull between turns.

| Load | Turn | Accepted of first bids |
|---|---|---|
| 20,000 requests in 3 s, 4 gateways | 20 ms | 8,789 of 13,341 |
| 3,000 in 3 s, 1 gateway, six runs | 50 ms | 1,991 to 2,002 of 2,002 |
| 210,000 in 3 s, 4 gateways | 50 ms | 77,086 |
| | 10 ms, in one write | 125,627 |
| | 4 ms, in one write | 118,500 |
| | 1 ms, in one write | 47,237 |

At high rates a long turn is more than one lane can take, and a short one is overtaken whenever a lane is
descheduled for longer than a turn. `accepted_per_s` therefore measures the evenness of the gateways'
latency as well as their throughput. `--turn` is an option for that reason.

## Clocks

On one machine all workers read the same clock. Between machines, each pong bounds the offset on both
sides, and the bounds of 100 pongs are intersected. That is never wider than taking the quickest round
trip, and it copes with a server time that is rounded to a millisecond.
