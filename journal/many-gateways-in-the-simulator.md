# Many gateways in the simulator, and sick ones

**Problem.** The simulator had two lanes, even with 1,000 ledger nodes, and each of its gateway faults struck once. In 0.4.0 every lane links
to every ledger node and every close waits for every lane, and no seed could show what that costs. A separately run test on real processes did:
one gateway with no clients, frozen for 2 s in 3, stopped every lot from closing.

## Choices

**Lanes share a process.** Each is a production `Router`, and a gateway's lanes freeze and die together. They start microseconds apart, because
a router takes its id from the clock. Scripted tests keep two gateways of one lane.

**Most seeds stay small.** A seed has 1 to 8 gateways of 1 to 3 lanes, and five lanes on average. With few gateways, each fault strikes a large share of the bids.

**Liveness has a run of its own.** A seed's storm lasts 12 s at most and its faults overlap, so no bound on lateness holds in it. Seeds check that a
sickness is safe. `SickEvening` has one sickness and nothing else, and checks the time that clients see.

**The sick gateway keeps its clients.** A balancer would take them away, but then the check would measure the balancer.

## Closing beside a sick gateway, before leases

From `simulate sick` at 4c7df743, with one seed: five minutes, 507 timed lots, and one of four two-lane gateways sick. It has no clients unless
the row says so. The rows of lag and loss were run again after the model's mistake below was mended. Times are in milliseconds.
Lateness is counted from the final end, and is negative because the owner's clock is 10 ms or so fast.

| Sickness | Closed | Late p50 / p99 | Furthest move | Hammers | Hammer p50 / p99 | Aims missed |
|---|---|---|---|---|---|---|
| None | 507 | -9 / -1 | 0 | 545 | 7 / 30 | |
| Frozen 0.3 s in 1 | 507 | -8 / 209 | 0 | 506 | 8 / 267 | |
| Frozen 1.2 s in 1.5 | 507 | 487 / 1,241 | 0 | 201 | 958 / 984 | Closes, hammers |
| Frozen 1.7 s in 1.9 | 0 | | 299,975 | 158 | 1,358 / 1,384 | All |
| Frozen 2 s in 3 | 0 | | 298,750 | 201 | 23 / 2,084 | All |
| Frozen throughout | 507 | -8 / -1 | 1,725 | 540 | 7 / 31 | Spacing |
| Busy core | 507 | -8 / 10 | 0 | 529 | 18 / 100 | |
| Starved | 507 | 558 / 2,164 | 16,000 | 181 | 800 / 4,976 | All |
| Crash loop | 507 | -8 / -2 | 3,326 | 149 | 2,904 / 3,254 | Hammers, spacing |
| Cannot start | 0 | | 299,950 | 60 | 4,459 / 5,460 | All |
| Refuses, with clients | 448 | -9 / -2 | 62,370 | 545 | 7 / 31 | Closes, ends, spacing |
| Lags 0.5 s | 507 | 417 / 595 | 0 | 300 | 458 / 505 | Closes, hammers |
| Lags 3 s | 507 | 3,013 / 3,115 | 0 | 58 | 4,860 / 5,104 | Closes, hammers |
| Lags 3 s, with clients | 225 | 3,012 / 3,119 | 177,344 | 36 | 5,063 / 22,269 | All |
| 5% loss | 507 | -7 / 514 | 3,109 | 497 | 9 / 573 | Closes, hammers, spacing |
| 20% loss | 507 | 129 / 1,081 | 5,534 | 339 | 208 / 2,775 | Closes, hammers, spacing |
| 40% loss | 507 | 521 / 1,909 | 15,698 | 170 | 860 / 5,370 | All |
| Link down 2 s in 3 | 0 | | 298,750 | 201 | 32 / 2,108 | All |
| Cut outbound | 507 | -9 / -1 | 1,725 | 540 | 7 / 28 | Spacing |
| Cut inbound | 507 | -9 / -3 | 1,728 | 540 | 7 / 28 | Spacing |
| Cut from one ledger node of three | 507 | -9 / -2 | 0 | 544 | 8 / 31 | |
| Cut from two | 507 | -8 / -1 | 0 | 545 | 8 / 31 | |

Real processes had agreed. There too nothing closed under the two longer freezes, the flapping link or the failing start, and lags of 0.5 and 3 s
made closes 438 ms and 3.0 s late. The model of loss is harsher than Linux, where 5% gave at most 164 ms in 39 closes: it has only TCP's timeout,
and no fast retransmit. Handshakes are neither delayed nor lost.

Two things were new. A single short gap already spoils a sale's spacing. And a gateway can miss the 300 ms aim without ever being silent for 1.5 s.

## Links and messages, before cells

From `simulate traffic`. Each figure is the median node's, and messages are those sent and received in a second.

| Ledgers, gateways, lanes | A ledger's links | Its messages, idle / loaded | A gateway's links | Its messages, idle / loaded |
|---|---|---|---|---|
| 6, 12, 2 | 29 | 576 / 809 | 12 | 180 / 228 |
| 22, 28, 2 | 63 | 1,096 / 1,474 | 44 | 660 / 819 |
| 48, 96, 2 | 200 | 3,136 / 3,292 | 96 | 1,440 / 1,793 |
| 110, 140, 2 | 286 | 4,411 / 6,040 | 220 | 3,300 / 4,039 |
| 22, 28, 1 | 35 | 676 / 818 | 22 | 330 / 415 |
| 440, 560, 1 | 568 | 8,648 / not finished | 440 | 6,600 / not finished |

From 50 nodes to 1,000, a ledger node's links grow 16 times and its idle messages 13 times. A gateway's grow 20 times. Each link
carries 15 idle messages a second: five each of beats, watermarks and echoes. The largest run was stopped after about 20 minutes.

## What a seed costs

These are single runs on three cores of a busy machine, so they are only hints.

| | Seeds | CPU seconds for each |
|---|---|---|
| Two lanes, with the profiler on | 150; 600 | 0.64; 0.36 |
| Drawn gateways | 600; 1,000; 1,500 | 0.39; 0.29; 0.25 |

A short run mostly pays for the JIT, which compiled for 40 s during 150 seeds. Once warm, the profile is flat and mostly the product's own:
replicas' turns take 34%, the directory's agent 11%, and what lanes receive 5%. Nothing in the simulator was worth tuning, and nothing was tuned.

## What it found

- [A lane that is not heard](bugs/lane-that-is-not-heard.md) lost bids.
- [Gateways kept an id that was lost](bugs/id-lost-with-first-founder.md), and the fix for that exposed [owners that resign to dead nodes](bugs/owners-resign-to-dead-nodes.md).

**The model's own mistake.** At first a link whose packet was held up for 6 s stayed open, though a real one closes after 2.5 s of silence. That
made 20% loss lose a bid. With keep-alives held up too, ten evenings at 20% lost none.

## Running the measurements

A *sick* gateway keeps failing without being gone. It may freeze in spells, lag, lose packets or crash in a loop, and `Sickness` lists all the kinds.
After 15 s beside one, 99% of closes and hammers should be at most 300 ms late. A close whose own bidders are there counts from when that gateway has vouched for the end, or from 1.3 s after the end if that is sooner. No end should move by over 10.5 s, and lots should keep their spacing.

| After `simulate` | What it does |
|---|---|
| `sick [SICKNESS..]` | Runs five simulated minutes with one gateway of four sick, and names the aims that are missed |
| `evenings FIRST COUNT [SICKNESS..]` | Runs one minute of that on each of many seeds |
| `traffic LEDGERS GATEWAYS [LANES [CELLS]]` | Counts each kind of node's links, messages and bytes, idle and under load |
| `large LEDGERS GATEWAYS [LANES [CELLS]]` | Times closes while one machine in 50 stays sick |

For 1,000 nodes, set `JAVA_OPTS=-Xmx16g` and allow ten minutes or more.
The next command checks the promises under faults on a large cluster. The gate runs it with 24 ledger nodes.

```sh
mvn -pl testing/simulator -am test -Dtest='SimulationTest#aLarge*' -Dsurefire.failIfNoSpecifiedTests=false \
  -Dgavel.simulator.nodes=1000
```
