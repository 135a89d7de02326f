# Bid-to-screen beside nchan and NATS

## The problem

The targets were half the bid-to-screen p99 of the best other server, and 1.2 times a bare write loop, on one core with
12,500 watchers. The outside figures, 309-524 ms for nchan and 491-847 ms for NATS, came from throwaway prototypes
measured before the build, which added the publisher's merging interval to a p99 of delivery. That overstates, since the
two worst cases seldom fall on one change. nchan's best turned out to be 245-364 ms.

## How to be fair

| Choice | Why |
|---|---|
| One C client watches every server | `gavel load` has watchers, but a difference between two clients would pass for one between servers. It still sends the bids and checks the run, with 100 watchers of its own |
| The peers replay the changes of that round's storm | Then every server has the same pairs of change and watcher, and messages of one size |
| The peers' publisher merges, at the best rate of each round | They deliver every message, so they cannot be sent 330 changes a second. Nobody could choose the rate so well in advance: one step above its best, nchan's p99 rose by 37% to 132% |
| The gateway takes a 24th of the bids | That is its share of the full storm. All 20,000 on the one core are reported too |
| The peers are spared the bid | Their clock starts at the same moment, with no token, rules, replication or sync |

A peer that merges at its lap time keeps a change waiting up to one interval and then one lap. A sweep that always writes
the newest state takes one lap. So half of the peers' time is about what the design can win, and only with writes as
cheap as theirs.

## Every run

On an otherwise idle 32-core AMD EPYC VM whose host has other tenants, Linux 6.18, with Debian's nginx 1.22.1, nchan 1.3.6
and nats-server 2.9.10. conda-forge had no newer NATS on offer. Bid-to-screen p99 in ms; peers' rates in brackets.

| Seed | Gavel, its share | Gavel, all bids | Floor | nchan | NATS |
|---|---|---|---|---|---|
| 126502672 | 253 | 313 | 133 | 262 (7/s) | 515 (6/s) |
| 920010048 | 187 | 510 | 144 | 364 (5/s) | 582 (3/s) |
| 857971058 | 146 | 689 | 110 | 245 (7/s) | 566 (5/s) |
| 182481637, on the disk's core (below) | 316 | 446 | 107 | 296 (6/s) | 432 (4/s) |
| Two profiled runs, on that core | 274, 322 | | 112, 110 | | |

| The first three rows | Gavel, its share | Gavel, all bids | nchan | NATS |
|---|---|---|---|---|
| Receipt p99, ms | 7.4, 6.6, 6.6 | 13.3, 17.1, 23.1 | | |
| KB for each further connection | 3.5, 2.0, 1.8 | 1.8, 1.8, 2.0 | 10.2 each time | 26.9, 26.3, 26.5 |
| Resident after the storm, MB | 167, 150, 150 | 164 each time | 140 each time | 587, 404, 564 |

No run had a violation or an unanswered bid. NATS ran with `GOGC=400`, which trades memory for time.

**Neither target is met.** With its share of the bids the gateway was first in every round, but at 0.97, 0.51 and 0.60
times nchan, and 1.9, 1.3 and 1.3 times the floor. With all the bids on its core it lost to nchan in every round. A further
connection costs a fifth to a third of nchan's, but the JVM's fixed cost makes the whole process larger at this size.

## After the sweep was made cheaper

Commit 41df0d0, on a machine whose writes cost about a third less, under Linux 7.3. [write-cost.md](write-cost.md) has the changes.

| Seed | Gavel, its share | Gavel, all bids | Floor | nchan | NATS |
|---|---|---|---|---|---|
| 193652180 | 116 | 149 | 82 | 202 (9/s) | 346 (5/s) |
| 62979033 | 115 | 170 | 96 | 210 (8/s) | 285 (7/s) |
| 787345094 | 107 | 140 | 89 | 194 (9/s) | 353 (5/s) |

The gateway is at 0.57, 0.55 and 0.55 times nchan, and 1.4, 1.2 and 1.2 times the floor. It now beats nchan with all the bids on
its core too. Half of nchan would be 1.1 to 1.2 times the floor. Two later single runs under a profiler took 153 and 187 ms.

## Wrong guess: the last core is the quiet one

The first run put the server on the last core, and the gateway lost to nchan. `perf` on that core showed a disk worker,
`iowrite16` and page write-back in a process that has no disk. All of this VM's disk interrupts go to its last core, so
the gateway was paying for three ledgers' syncs, which the peers do not have. The server now runs on the third core.

The same profile of a first storm, at about 60,000 writes a second, was 78% kernel, 13% Java, 4% the compiler, 3% that
worker and under 1% the collector. Making Java free would therefore not have reached the floor.

## What is not explained

The gateway's figure moves more between rounds than the floor's does. While it is measured, the ledgers and the load keep
other cores busy, and the others are measured on a quiet machine; virtual cores may share a real core or a cache. Running
the floor beside a storm would show how much that costs, and has not been done. Nor has the run with all the bids been
profiled.
