# Broadcasters on separate machines

## The questions

Each was written before its machines were borrowed. [The throttled rig](throttled-rig.md) cannot answer them: its tunnel costs the same wherever a packet goes, it has one serving machine, and its quota is only a model of a host's.

1. **On the same small machines, how do 0.6.0's gateway, today's gateway, the broadcaster and a bare loop compare, and on what does the broadcaster's machine spend its time?** Four broadcasters and a gateway, with pages on eight machines, are enough.
2. **What do 300,000 pages wait, on 24 two-core machines for both roles together?** The slowest machine sets the p99 and every close waits for all, so only the full size tells. The same machines answer for 15,000 first bids, and for a broadcaster that dies at the peak.

All runs used `bench/fleet` and `gavel load`, with TLS and no archive. A round trip took about 2 ms. The network is a tunnel on each machine's own cores, and the hosts hold a two-core machine to about 1.45.
Each storm is a new cluster's first unless the text says otherwise. No run on four machines broke a promise or had an error.

## Four broadcasters

Every serving machine had 12,500 pages and a 24th of the storm's bids, beside eight sales. The pages were on eight four-core machines. Gateways ran on all five serving machines, and broadcasters on four, beside one gateway.

| ms | Bid-to-screen p50 | p99 | Receipt p99 | Close lateness p99 |
|---|---|---|---|---|
| The bare loop, in order of arrival | 108, 105, 107 | 245, 247, 270 | | |
| The same in order of address | 87, 82, 79 | 206, 219, 202 | | |
| 0.6.0's gateway | 296 | 770 | 88 | 47 |
| Today's gateway | 268, 236 | 657, 664 | 95, 64 | 36, 18 |
| The first broadcaster that took bids | 244 | 566 | **607** | **1,019** |
| Its second storm, while profiled | 269 | 741 | 612 | 1,023 |
| With bidders read first, no objects for watches, and runs by address | 223 | 560 | 55 | 231 |
| Its second storm, while profiled | 206 | 674 | 58 | 17 |
| And with no polls while prices move | 238 | 652 | 53 | 22 |

The load tool's pages are today's, so they read less from 0.6.0 than its own pages would. The last row and the later runs of gateways were not steered.

- **Order of address** gains the bare loop a fifth: 73,000 to 92,000 writes a second, against 61,000 to 64,000. The broadcaster's runs of 32 were not timed by themselves, and show no gain in these rows.
- **The first broadcaster left bids unread** for up to 700 ms, in one queue with every other stream's input, though it answered within 64 ms of reading. Closes wait for those bids.
- **The broadcaster is about a tenth better than today's gateway here, and 2.3 to 3.2 times the floor.** The prototype's 0.9 to 1.2 had no ledger, reads or bids, and wrote to one machine.

### Where the time goes

A broadcaster wrote about 30,000 states a second, so a lap took 420 ms. Its machine was at its quota. This is one profile of a whole machine for the 3 s of a second storm, at `ec5da2bc`, with call stacks.

| Core-seconds, of 4.3 | |
|---|---|
| The tunnel | 1.55 |
| `send` | 0.57 |
| The sweep's own code, with sealing | 0.29 |
| Reading clients: 250 handshakes 0.13, their joins 0.11, token checks 0.08, reads 0.09, bids 0.05 | 0.52 |
| The ledgers' answers | 0.24 |
| First states and answers | 0.09 |
| The quick compiler | 0.07 |
| The rest of the lane, other threads, interrupts, and what the sampling missed | about 1 |

**My wrong guess was that the code for a write was the gap.** It is about 3 µs of some 45. Two other things are:

1. **Fixed work takes as much of the lane as the sweep does.** Most of it belongs to the flaky pages, one in 101, which each dial twice in a storm. It runs in the quick compiler's code, on cold caches.
2. **The tunnel costs 16 to 20 µs a write,** against 12 for the bare loop in order of address. It is cheaper when packets queue for it, and the pacer keeps that queue short.

The load tool was not the limit. A watchers' machine used about one core of four, its tunnel included, and no worker stalled for over 43 ms, except once for 173.

### Longer bursts are a trade

Each variant ran on one machine, beside the others in one storm, and they changed places. These are thousands of writes from 2.5 s before the storm until its end.

| Writes sent together, slice, pings queued | Runs |
|---|---|
| **64, 1 ms, 4** | 107, 100, 128 |
| 256, 3 ms, 12 | 148, 133, 123 |
| 1,024, 8 ms, 32 | 145, 154, 191, 148, 162 |
| 64, 1 ms, 32 | 131, 125 |
| 64, 8 ms, 32 | 120, 225 |
| 1,024, 8 ms, 4 | 141, 120 |

The 225 is one machine whose host was quiet for a minute, which shows how little one run says. Then all four machines took one setting:

| ms | Bid-to-screen p99 | Receipt p99 | Close lateness p99 |
|---|---|---|---|
| **64, 1 ms, 4** | 652 | 53 | 22 |
| 512, 4 ms, 4 | 618, 538 | 80, 71 | 97, 25 |
| 512, 4 ms, 12 | 471 | 112 | 78 |
| 1,024, 8 ms, 32 | 415 | 130 | 197 |

Receipts and watermarks wait in the same queue as prices. The longest bursts would miss the aims of 80 ms for receipts and closes, and still miss 350 ms for prices, so the settings stay.
[0.5.0 made the same trade and took it back](separate-machines.md#the-longer-queue-was-a-mistake). The patch is in [experiments/long-bursts](../experiments/long-bursts).

### Compilers and lanes

| Thousands of writes | First storm | Then with guests | Then with first bids |
|---|---|---|---|
| Default | 94 | 119 | 119 |
| The quick compiler at a twentieth of its thresholds | 123 | 144 | 123 |
| The optimising compiler too | 114 | 164 | 159 |
| Two lanes | 103 | 147 | 137 |

Each row is one machine, and the machines differ by as much, so I was wrong to conclude from it that the optimising compiler is free. At a fifth of its thresholds it ran through three first storms, took 0.6 of a core, and left 64, 70 and 61 thousand writes.
Steering gave the broadcaster with two lanes 16,200 pages and the others 11,500, so the first of these storms took 825 ms. The guests waited 442 ms. With 2,727 first bids, prices took 449 ms, receipts 73 and closes 14.
A prepared cache [came later](broadcasters-first-storm.md).

## 300,000 pages

24 two-core machines ran 22 broadcasters and two gateways, beside three four-core ledger nodes and 40 sales. The pages were on 24 four-core machines, and the bidders on four of eight. Two of those 28 were replaced before the first storm,
because their hosts took much of their time. No serving machine was. These are all the storms, in order. None broke a promise or left a bid unanswered. Both trials together cost 141 core-hours.

| ms | Bid-to-screen p50 | p99 | Receipt p99 | Close lateness p99 | Pages on a machine | Thousands of writes: least, median |
|---|---|---|---|---|---|---|
| The first steering, `4b53c358` | 247 | 823 | 177 | 67 | 5,400 to 16,500 | 88, 116 |
| The same, with pages that do not ask where to go, but are still moved | 264 | 784 | 126 | 202 | 8,600 to 16,200 | 70, 118 |
| 15,000 first bids | 245 | 872 | 194 | 299 | 9,900 to 16,300 | 58, 130 |
| One broadcaster is killed | 426 | 2,096 | 356 | 1,332 | | |
| Gateways on all 24 | 299 | 880 | 128 | 207 | 11,000 to 12,900 | 73, 98 |
| Mended steering and [prepared broadcasters](broadcasters-first-storm.md), with three settings mixed | 193 | 624 | 84 | 265 | 11,300 to 14,400 | 73, 160 |
| **All with the chosen setting** | 177 | **620** | 90 | 170 | 9,400 to 14,100 | 89, 163 |
| **Again** | 203 | **788** | 157 | 412 | 6,800 to 15,000 | 62, 162 |
| **Again** | 187 | **487** | 72 | 107 | 10,900 to 15,000 | 103, 164 |
| 15,000 first bids | 190 | 519 | **95** | 95 | 9,900 to 14,100 | 124, 156 |
| One broadcaster is killed | 280 | 1,834 | 194 | 1,317 | | |

The last six ran `4b5153c2` with the prepared broadcaster before that was merged, and system properties chose the setting that then became the default. That setting sends 256 writes together and lets 8 pings queue,
which is a milder form of the trade above. Houses' shares of a broadcaster's input came later, and were not in any run.

**The first steering did harm.** A broadcaster's measure of its speed was slowed by arrivals, and moves are arrivals. It moved 160,000 pages before one storm, on speeds of 4,700 to 15,300 that had a correlation of 0.43 with the writes that followed.
[The mended one](steering-to-broadcasters.md) moved 9,800 in the last of its three.

**A killed broadcaster's** 14,500 pages were current again after 1.6 s at the median and 3.5 s at p99. The earlier run had 1.9 and 3.5. The survivors admit them in mid-storm, which is why everyone's prices were later.
Most of them then reported themselves unfit, and 12 lots were given time back. The process was killed, so its pages got resets. A machine that goes silent was not tried.

**Not traced.** In the first storm of first bids, and in the run of 788 ms, 3,100 and 9,600 pages lost their streams 10 to 40 s before the bids, and were current again in 6 s at p99. In the former, one broadcaster's leases were revoked for lag at that time.
Each of the three main runs had one bid whose connection was lost, and which was answered on a retry.

### The bare loop's p99 is no floor at this size

| Order, and the queue allowed | p50, ms | p99 | The median reader's p99 | Thousands of writes a second |
|---|---|---|---|---|
| Arrival, 6 ms | 126 | 717 | | 57 |
| Address, 3 and 6 ms | 146, 114 | 850, 590 | | 49, 69 |
| Address, 6 and 12 ms, after the first storms | 110, 113 | 1,427, 1,128 | 450, 516 | 70, 77 |
| Address, 6, 6 and 12 ms, after the last | 107, 107, 99 | 718, 860, 705 | 391, 405, 366 | 67, 73, 80 |

Gavel's p99 is no worse than that, but **I do not count it as a win.** In each later run two or three of the 24 readers' machines were far behind the rest, and the loop waits up to 50 ms for a late echo, so one slow reader holds up every writer.
The medians are the fair comparison: **177 to 203 ms against 99 to 113, or about 1.8 times.** Hosts took up to 2 of a watchers' machine's four cores in Gavel's storms too, so some of its tail may be the clients'. No worker stalled for over 66 ms in the three main runs.

### Against the aims

| | Aim | Worst of three | |
|---|---|---|---|
| Bid-to-screen p99 | 350 ms | 788 | **Missed** |
| Against the bare loop | 1.5 times | About 1.8 by the medians | **Missed** |
| Receipt p99, close lateness p99 | 80 ms each | 157, 412 | **Missed** |
| Receipt p99 of first bids | 150 ms | 95, in one run | Met |

The median broadcaster now shows about 43,000 states a second, so its lap of 13,700 pages takes 320 ms. That alone leaves no room under 350. The p99 then follows the worst host:

| Bid-to-screen p99, ms | 487 | 620 | 788 |
|---|---|---|---|
| Cores that its host took from the machine with the longest lap | 0.49 | 0.92 | 0.94 |
| That machine's pages, and thousands of writes | 14,800, 138 | 13,900, 89 | 14,800, 78 |

The median host took 0.29. Steering had given those machines a full share. On these machines the aim needs fewer pages on each, and a host that takes half of one still sets the tail. Two gateways were about full with the retries over HTTP, at 1.2 cores each.
