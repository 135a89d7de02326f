# Where the time goes

## The questions

They were written before the machines were borrowed. Only the full size has a slowest of 22 machines, and closes that wait for all of them.

1. In the full storm, how long does each phase take on half, 90% and all of the machines, and what do they do meanwhile?
2. What is the least that these machines could need, once one slow reader no longer holds up the bare loop?
3. Does anything that a machine can see before a storm foretell that it will be last?
4. Why did 1 to 3% of pages lose their streams before the bids, in 2 of 11 earlier runs?

The storm is 20,000 bids on one lot in 3 s, before 300,000 pages over TLS, beside 40 sales. It ran on 22 broadcasters and two gateways of two cores, and three ledger nodes of four.
The pages were on 24 four-core machines and the bidders on four of eight. A round trip took about 3 ms, and the network is a tunnel on each machine's own cores. [`bench/fleet`](../bench/fleet.d/README.md) writes these tables for every storm.

## The limit

**A bare C loop on the same 24 machines made 1.78 and 1.84 million writes a second,** without TLS or bids. With ideal shares, a lap of 300,000 pages would take 170 ms. A bid's own way is six hops and a sync of 0.6 ms, or 10 ms.
So prices need 95 ms at the median and 180 at p99, and a receipt 10. A close needs 7 ms to reach a first screen, and a lap more for all. With equal shares the loop itself had a p50 of 99 and 100 ms, and a p99 of 263 and 291.
For arrivals the only floor is [a prototype](broadcaster.md) that let in 12,500 pages in 11 s on such a machine.

The loop needed three mends before its p99 meant anything.

| The loop, in order of address | p50, ms | The median reader's p99 | The slowest reader's |
|---|---|---|---|
| Every writer waits for any late echo ([earlier machines](broadcasters-on-separate-machines.md#the-bare-loops-p99-is-no-floor-at-this-size)) | 99 to 107 | 366 to 405 | |
| It waits only if two readers are late, and writers begin with different readers | 123, 118 | 354, 392 | 5,663, 4,980 |
| And it passes over a reader that is 100 ms behind | 99, 100 | **263, 291** | 2,515, 1,314 |

The rows ran at different times. The slowest reader's host took half of its cores, so it could not read that fast whatever the writers did. Every reader hears every writer, so the median one's p99 includes the slowest writer and is the floor.

## The first table

This is the first storm on these machines, at `39767959`. A machine has finished a phase at its own p99. The three phases of a bid count accepted bids only.

| ms | The limit | Half of the broadcasters | 90% | The last | Request p50 | p99 |
|---|---|---|---|---|---|---|
| Pages arrive | 11,000 | 46,700 | 46,800 | 47,000 | | |
| Tap to the owner's stamp | 3 | 25 | 40 | 51 | 13 | 40 |
| Stamp, commit, receipt | 7 | 66 | 101 | 164 | 38 | 101 |
| **Tap to receipt** | 10 | 86 | 108 | 168 | 52 | **112** |
| Stamp, commit, a broadcaster's first screen | 7 | 71 | 86 | 120 | 34 | 77 |
| From that to each screen: the lap | 170 | 482 | 698 | 782 | 187 | 549 |
| **Tap to screen** | 180 | 536 | 765 | 835 | 235 | **607** |
| The hot lot's end, watermarks, the close's stamp | 0 | | | | 6 | |
| Its end to a broadcaster's first screen | 7 | 26 | 29 | 31 | 26 | 31 |
| **Its end to each screen** | 177 | 333 | 413 | 426 | 143 | **399** |

The other sales' lots close in mid-storm, and their first screens were 159 ms late at p99. The arrivals go at the load tool's pace, which lets 2,400 join at a time and first fetches each a token.

| % of the cores during the bids | Computing | Its system calls | The tunnel and interrupts | Disk | Stolen by the host | Idle |
|---|---|---|---|---|---|---|
| The first 90% of broadcasters | 18 | 13 | 38 | 0 | 15 | 15 |
| The last two | 18 | 12 | 35 | 0 | 21 | 14 |
| Ledger nodes | 39 | 5 | 14 | 3 | 4 | 35 |
| Gateways | 30 | 6 | 23 | 0 | 8 | 33 |

A broadcaster's lane ran for 61% of the time and waited for a core for 26%. It was held for pongs, which means for its own tunnel, for 0.5 to 1.4 s in all. The owner's thread ran for 68% and waited for a core for 22%.
Over half of a ledger node's computing was its optimising compiler. A stamp became a receipt in 13 and 21 ms at the two gateways, so about 20 ms of a broadcaster's 38 is its own queue.

**The machines were busy, so each needs less to do.** They showed 0.79 million states a second, which is 44% of the bare loop's writes. The median broadcaster alone took three times the limit, and the tail adds an eighth to the p99.

| Broadcaster | Screen p99, ms | Thousands of packets a second | Bids | Cores stolen | Why |
|---|---|---|---|---|---|
| The first | 334 | 96 | 753 | 0.27 | |
| The median | 537 | 58 | 641 | 0.33 | |
| 19th | 610 | 55 | 4,229 | 0.42 | More work: the bidders came first, when the sale was on few broadcasters |
| 20th, 21st | 765, 779 | 57, 51 | 528, 1,195 | 0.30, 0.27 | Slower machines |
| The last | 835 | 48 | 264 | 0.58 | Its host took more |

All had 14,000 pages. **My wrong guess was that stolen time explains the usual tail.** Nearly every machine loses 0.2 to 0.35 of a core, which is its quota, and at equal losses they differ twofold.
Over 151 broadcasters' storms, stolen time before or in a storm explained nothing once their measured speeds were known, and each 1,000 bids cost 3%. A host that takes a whole core is rarer and far worse, and came in two storms of twelve.
[Sharing by speed](sharing-by-speed.md) has what followed.

### Every storm on those machines

None broke a promise or left a bid unanswered. Those without a number ran on the cluster of the row before. Together they cost 108 core-hours.

| ms | Screen p50 | p99 | Receipt p99 | Close p99 | The last were last because |
|---|---|---|---|---|---|
| 1. The storm above | 235 | 607 | 113 | 159 | |
| 2. With three broadcasters profiled | 252 | 871 | 546 | 274 | The profiler slowed two of them |
| 3. One is killed at the peak | 317 | 1,989 | 321 | 1,326 | Its 13,900 pages were current after 3.8 s at p99, and 16 lots were given time |
| 4. Twice the bids | 225 | 566 | 141 | 176 | A slower machine |
| Sudden bursts | 203 | 753 | 247 | 525 | Two hosts took a core each |
| The crowd moves from lot to lot | 249 | **1,226** | 356 | **1,977** | All were slow, with a median of 942, and one close waited 1.6 s |
| 40 warm lots on every page | 671 | **2,277** | 421 | **4,395** | All were slow, with a median of 2,150. One lost its leases, and 44 lots were given time |
| Guests | 215 | 624 | 91 | 178 | A machine of the load tool |
| 5. Other shares | 239 | 719 | 190 | 93 | A machine of the load tool |
| 6. The storm again | 213 | 527 | 89 | 59 | A slower machine |
| 7. Other shares | 239 | 916 | 135 | 126 | A machine of the load tool |
| 8. Other shares, and longer drills | 253 | 1,567 | 829 | 2,210 | Two hosts took about a core each |

### The lost streams

Pages lost their streams in four storms without a kill, always because they had heard nothing for 3 s.

| Pages | When | Where | What the machine did |
|---|---|---|---|
| 7,585 | 33 s before the bids | All broadcasters, but one machine of the load tool | Its host took 3.0 to 3.85 of its four cores for 12 s |
| 5 | In the storm | Another such machine | Its host took two cores throughout |
| 2,297 | In the storm | One broadcaster | Its host took 1.2 of its two cores, from 5 s before |
| 331 | With warm lots | Chiefly one broadcaster | It lagged, and lost its leases |

The first row matches the earlier losses of 3,100 and 9,600 pages in size and time, so those were probably the load tool's too. That cannot be proved, since they kept no such record.
One slow machine of 24 holds 4% of the pages, and so sets the p99. The table therefore gives each of the tool's workers' p99: in storm 5, nine in ten had 637 ms or less, and the last 2,490.

## The second table

This is `7fe5c3e4` on other machines of the same sizes. It has [sharing by speed](sharing-by-speed.md), and the changes to laps, closes and redials that the first table led to.
Before each storm, the four of 28 watchers' machines with the most stolen time were rested. No server was. The bare loop made 1.80 and 1.82 million writes a second, so the limits are as before.

| Three new clusters' first storms, ms | Runs | The aim | The bare loop | The limit |
|---|---|---|---|---|
| Screen p50 | 193, 208, 226 | | 96, 104 | 95 |
| **Screen p99** | **542, 666, 598** | 350, and 1.5 times the loop | 253, 287 | 180 |
| Receipt p99 | 84, 131, 119 | 80 | | 10 |
| Close p99, over all sales | 117, 180, 137 | 80 | | 7 |
| Millions of states a second | 0.93, 0.91, 0.81 | | 1.8 | |

**Every aim is missed.** The worst p99 is 2.6 times the loop's better one, and 3.7 times the limit. The first machines had 527 and 607 in their two plain storms, so no gain in it is shown. The phases are those of the worst run.

| ms | The limit | Half of the broadcasters | 90% | The last | Request p50 | p99 |
|---|---|---|---|---|---|---|
| Pages arrive, at the tool's pace | 11,000 | 59,700 | 60,000 | 60,400 | | |
| Tap to the owner's stamp | 3 | 27 | 34 | 36 | 12 | 31 |
| Stamp, commit, receipt | 7 | 66 | 105 | 140 | 34 | 105 |
| **Tap to receipt** | 10 | 78 | 119 | 151 | 47 | **114** |
| Stamp, commit, a broadcaster's first screen | 7 | 63 | 74 | 127 | 31 | 76 |
| From that to each screen: the lap | 170 | 402 | 473 | 946 | 161 | 596 |
| **Tap to screen** | 180 | 450 | 524 | 1,018 | 208 | **666** |
| The hot lot's end, watermarks, the close's stamp | 0 | | | | 6 | |
| Its end to a broadcaster's first screen | 7 | 21 | 24 | 32 | 21 | 32 |
| **Its end to each screen** | 177 | 299 | 352 | 475 | 135 | **375** |

| % of the cores during the bids | Computing | Its system calls | The tunnel and interrupts | Disk | Stolen by the host | Idle |
|---|---|---|---|---|---|---|
| The first 90% of broadcasters | 17 | 13 | 41 | 0 | 14 | 15 |
| The last two | 18 | 12 | 30 | 0 | 31 | 9 |
| Ledger nodes | 42 | 5 | 13 | 2 | 6 | 31 |
| Gateways | 29 | 6 | 24 | 0 | 3 | 38 |

| Storm | Half, 90%, the last | Why the last was last |
|---|---|---|
| 1 | 399, 572, 793 | It had measured fast and had 15,800 pages. Its host began to take 0.7 of a core a second before the bids |
| 2 | 450, 524, 1,018 | Its host took 0.8 throughout. It was measured too late, and still had 13,500 pages |
| 3 | 508, 711, 782 | An ordinary machine that measured fast. Two starved ones had been relieved, and were not last |

### Harder cases

Each is one run on a new cluster. None broke a promise or left a bid unanswered. These machines cost 76 core-hours.

| ms | Screen p50 | p99 | Receipt p99 | Close p99 | Current again: p50, p99, last | Lots given time |
|---|---|---|---|---|---|---|
| 15,000 first bids | 223 | 591 | 145 | 258 | | 0 |
| 40 warm lots on every page | 298 | 2,286 | 224 | 188 | | 0 |
| The crowd moves from lot to lot | 300 | 1,233 | 336 | 989 | | 4 |
| One broadcaster is killed, with 14,700 pages | 319 | 1,269 | 222 | 309 | 843, 1,647, 1,889 | 5 |
| One is frozen, with 14,100 | 214 | 3,168 | 136 | 85 | 3,738, 4,440, 4,661 | 4 |
| Seven are killed, with 62,500 of 200,000, half-way through 16 s of bids | 194 | 13,926 | 1,817 | 1,105 | 9,298, **20,038, 50,823** | 66 |

[Warm lots](many-warm-lots.md) gained most. One machine of the load tool set their p99 and lost 129 streams, and nine in ten of its workers had 828 ms or less, where they had 2,290.
Moving from lot to lot gained nothing in prices: the median broadcaster had 1,176 ms.
[A killed machine's](a-machine-dies.md) pages are back in under half the time, though not within the aim of 1.5 s. Only the dead lost leases.
**When a third died, the pages dialled six times each,** 369,000 times in all, so the survivors' time probably went on handshakes that were given up. That was not profiled. The aim was 99% in 8 s and all in 15.

## What stands in the way

1. **The tunnel and the quota, for prices.** The median broadcaster alone has a p99 of 400 to 510 ms, so no sharing can reach 350. Gavel's own code has 17% of its machine, against 54% for sending and 14% that the host withholds.
   If that code cost nothing, and sending took its place, the median machine would come to 300 to 390 ms. [Other ways of sending](ways-to-send.md) gained under a tenth. On these machines the aim needs about half as many broadcasters again, by arithmetic.
2. **Hosts that turn without warning, for the tail.** The p99 of all pages is 1.2 to 1.5 times the median broadcaster's. In storm 1 the last one's stolen time went from nothing to over half a core within two seconds of the bids, and [moving pages then costs more than it saves](sharing-by-speed.md#the-options).
3. **The broadcaster's queue, for receipts and closes.** The hot lot closes after its storm, and is on a first screen in 14 to 21 ms. Lots that close during it take 117 to 180 at p99, with the same ledgers.
   A cold owner adds to that: each ledger node's compiler took about 0.9 of a core, and the busiest thread waited for a core for a fifth of the time.

## The third table: ten evenings

This is the first of [two runs of 3 million pages](ten-evenings.md#the-full-size), at `4e46dc1a`. The bare loop did not run on these machines. At its earlier 75,000 writes a second, a lap of the mean broadcaster's 14,100 pages takes 190 ms.
At the prototype's rate, 215 of them could admit a million in 4 s. Each cell gives an evening of 222,000 pages whose p99 was near the middle, and then the crowd of a million.

| ms | The limit | Half of the broadcasters | 90% | The last | Request p50 | p99 |
|---|---|---|---|---|---|---|
| Pages arrive, due over 50 s and 20 s | 50,000; 20,000 | 47,000; 32,400 | 50,000; 35,500 | 50,400; 36,700 | | |
| Tap to the owner's stamp | 3 | 32; 27 | 53; 55 | 99; 80 | 20; 17 | 68; 56 |
| Stamp, commit, receipt | 7 | 136; 112 | 209; 182 | 590; 521 | 105; 92 | 460; 398 |
| **Tap to receipt,** for accepted bids | 10 | 154; 127 | 231; 220 | 603; 526 | 129; 115 | **495; 415** |
| Stamp, commit, a broadcaster's first screen | 7, and 13 for the owner's round of 215 | 319; 198 | 652; 325 | 1,278; 834 | 161; 114 | 658; 325 |
| From that to each screen: the lap | 190 | 314; 3,455 | 868; 6,468 | 1,968; 9,413 | 209; 246 | 1,225; 4,248 |
| **Tap to screen** | 215 | 613; 3,570 | 1,149; 6,615 | 2,249; 9,552 | 362; 379 | **1,438; 4,374** |
| The hot lot's end, watermarks, the close's stamp | 0 | | | | 84; 90 | |
| Its end to a broadcaster's first screen | 20 | 124; 149 | 242; 201 | 1,064; 704 | 124; 149 | 632; 483 |
| **Its end to each screen** | 210 | 209; 6,660 | 356; 9,601 | 1,273; 14,205 | 225; 315 | **620; 7,033** |

The crowd's laps are long on every broadcaster, because all of them write to the same four starved readers. Its medians are like the other evening's, and under twice the limit.

| % of the cores during the bids | Computing | Its system calls | The tunnel and interrupts | Disk | Stolen by the host | Idle |
|---|---|---|---|---|---|---|
| The first 90% of broadcasters | 19 | 12 | 39 | 0 | 16 | 14 |
| The last tenth | 20 | 10 | 33 | 0 | 25 | 13 |
| Ledger nodes | 41 | 4 | 14 | 1 | 8 | 31 |
| Gateways, of four cores | 16 | 3 | 10 | 0 | 12 | 59 |

A broadcaster spends its time as it does for one evening, and the pool sent 11.6 million packets a second, where the bare loop would make 16 million writes.
**What grew is the way from the stamp to a broadcaster,** from 31 ms at the median to over 110, and the receipt with it, from 34 to about 100. Bids through gateways took 98 ms too, so much of that is at the owner.
The crowd's owner ran for 74% of the time and waited for a core for 17%, beside a compiler that took 0.85 of a core. It sent 42,000 packets a second. That was not profiled, so whether relays would now pay is open.
