# 0.5.0 on separate machines

## The questions

Each was written before its machines were borrowed. One machine cannot answer any of them: loopback has no queue, delivers a packet inside `send`, and its 32 cores
hold two gateways with their pages.

1. **What does a two-core gateway wait for on a real network?** Is the default of two lanes better there than one, and how far is the pacer from a bare write loop on the same machines? Four gateways are enough.
2. **Does an evening slow down when three others run beside it, and some machines are sick?** That needs about 100 machines in four cells.
3. **What is the bid-to-screen p99 of 300,000 pages on 24 two-core gateways,** beside the floor and 0.4.0, and how soon are they current when one gateway or eight die?
4. **Does a cluster of ten cells form, steer and keep its leases on hundreds of machines,** where a first packet to a new peer can be seconds late? That delay begins at 257 machines, so 260 of the smallest, under a light load, will show it while there is still time to mend it.
5. **Do ten evenings hold at full size,** with 3 million pages, a million of them on one lot, and 2% of the cluster's machines sick throughout? Is that within 1.5 times one evening on like machines? It needs about 550 machines.

All runs used `bench/fleet`, on small virtual machines whose network is a tunnel that runs on their own cores. A round trip took about 2 ms. The hosts throttle a machine at
about three quarters of its cores, so a "two-core" gateway had 1.5. Clocks were set before each new cluster, and offsets were measured for each storm.

## What a gateway waits for

Four two-core gateways had 12,500 pages each, over TLS, and a gateway's share of the evening's bids. The bare loop wrote 92,000 to 105,000 times a second, for a p99 of 151 to 214 ms
with a queue of 3 or 6 ms. Unpaced it took 6.3 s. **Gavel wrote about 40,000 times a second, for a p99 of 417 to 813 ms.** On loopback it had been under twice its floor.

The first guess was the pacer, since the sweep was held for as long as it ran. That was mostly wrong. A profile of the whole machine showed it full:

| µs of the machine for each write | Bare loop | Gavel |
|---|---|---|
| The tunnel, acknowledgements included | 8.9 | 9.5 |
| `send` | 5.7 | 6.0 |
| The program's own code, bids included | 0.3 | 3.9 |
| TLS | | 1.8 |
| The optimising compiler, in a first storm | | 2.9 |
| Taken by the host, which charges for wake-ups | about 3 | about 6 |

That is one profile of 2 s each, of the fastest gateway. The slowest had a further tenth in G1's concurrent marking, and it set the p99.

**The collector never stopped marking.** The heap is kept near the live data, so that a storm meets no fresh pages. With 12,500 pages that is 170 MB of 260, which is always over
G1's threshold of 45%. Each cycle took a second, evicted the sweep's cache lines and turned on its barriers, and the next began at once. Loopback hid it, because marking found an idle core.

Machines differ, so each setting ran on every gateway in turn, in a new cluster's first storm. These are thousands of writes in the storm:

| Setting | Four gateways | Mean |
|---|---|---|
| As it was | 104, 110, 95, 107 | 104 |
| A heap of 1.5 GB, so no marking | 115, 136, 135, 173 | 140 |
| That, and 12 pings of 64 writes queued, for 6 of 32 | 155, 157, 165, 183 | 165 |
| That heap, and 6 pings of 128 writes | 136, 206, 192, 111 | 161 |
| The small heap with a threshold of 80%, and 12 pings of 64 | 142, 169, 135, 147 | 148 |
| **That, with batches of 64 writes for 16, and slices of 1 ms for 0.4** | 145, 195, 226, 181 | 187 |
| Batches of 160, slices of 2 ms, 8 pings | 152, 178, 120, 164 | 154 |
| One lane, batches of 64, 8 pings | 110, 191, 134, 157 | 148 |

The threshold won over the large heap, since it needs no more memory. Four runs of such spread prove little, so the sweep's settings were compared again on 40 gateways, side by side in one storm of
500,000 pages and 33,000 bids, and rotated for a second. All had the threshold. Gateways that were too busy to serve their metrics are missing, which flatters every row.

| Mean thousands of writes | Two cores (8 to 11 gateways) | Four cores (4 gateways) |
|---|---|---|
| 6 pings of 32, batches of 16 | 97 | 220 |
| 6 pings of 64, batches of 64, slices of 1 ms | 111 | 248 |
| 12 pings, otherwise the same | 124 | 265 |
| 6 pings, one lane | 109 | 163 |

No gateway dropped a packet. A second lane gains nothing measurable on two such cores, and half as much again on four, so the default stays. [An earlier trial](pacing.md#the-queue-is-not-first-in-first-out)
had chosen the shorter queue for the sake of receipts, which cannot be told apart by gateway here. Going by writes alone, 12 pings were taken. [That was wrong](#the-longer-queue-was-a-mistake).

**The sweep's compiled code was thrown away as the storm began,** on all ten gateways whose logs were read. On one it was back only after 1.7 s of the 3. Branches were already compiled whether taken or not,
but three other bets remained: a lambda that had never been linked, a `catch` that had never been entered, and a guess at a type. One watcher that hung up was enough to enter the `catch`.
The sweep now links nothing new and throws nothing, and two flags forbid the other bets. This was not timed by itself on separate machines.

## Four evenings: the first try collapsed

97 machines formed four cells of three ledgers and ten gateways in 9 s. One evening of 100,000 pages and 20,000 bids then took 527 ms, with no error. Four at once, **with no fault at all**, did this:

| Evening | Its hot sale's cell | Bid-to-screen p50, p99 | Bids with no answer after 20 s |
|---|---|---|---|
| 1 | 4 | No figures: its clients had not all connected | |
| 2 | 2 | 23 s, 53 s | 3,111 |
| 3 | 1 | 0.4 s, 22 s | 162 |
| 4 | 2 | 23 s, 56 s | 4,396 |

The three that could be checked broke no promise about bids, closes or settlements. There were two causes, and no test on one machine had shown either.

- **Steering did not spill.** Cell 2's ten gateways were offered 200,000 pages while cell 3's had 75 streams each.
- **A busy gateway looked dead.** While it admitted a crowd, at about 450 pages a second, its connected pages heard nothing for 3 s. They dialled other gateways, which gave those more to admit. In one cell
  of 40 gateways, 34,000 of 500,000 pages were cut off 22 s before the first bid, and recovered. In the next run 179,000 were, leases were revoked for lag, and bid-to-screen p99 was 29 s.

A cell now [borrows gateways much sooner](large-clusters.md), and [beats keep time on a busy lane](admitting-a-crowd.md).

## Four evenings again

Another 97 machines ran the same load with both fixes, and with 12 pings queued. Each row is one new cluster's first storm, and lists its evenings. None had a violation or an unanswered bid.

| | Bid-to-screen p99, ms | Receipt p99, ms | Close lateness p99, ms | Errors | Pages cut off |
|---|---|---|---|---|---|
| One evening, in a cluster of one cell | 687 | 217 | 649 | 0 | 0 |
| Four, with no fault | 1,009, 765, 996, 881 | 495, 206, 495, 268 | 687 to 711 | 3 | 0 |
| One gateway flaps and one keeps crashing, and no client uses them | 1,106, 6,550, 1,058, 6,320 | 312, 2,320, 311, 2,048 | 2,140 to 2,234 | 523 | 4 |
| One gateway flaps and a ledger stutters, and clients may use any gateway | 1,023, 716, 4,858, 714 | 359, 195, 348, 207 | 964 to 1,014 | 24 | 0 |

With no fault, every gateway had 8,800 to 12,000 streams, and the worst evening took 1.47 times as long as one alone.
**The two runs with sick machines do not count as timings,** because in each some pages were still connecting when the bids began, after 60 and 65 s. That probably explains the figures of several seconds.
Whether the sick machines slowed the arrival was not traced. So the second question is answered only for a healthy cluster.

All four evenings' closes were late by the same amount. Cells that lend each other gateways share their delays too, and one cause was that [every page answered a close at once](a-closes-echo.md). That has been fixed since, but not run here.

## 300,000 pages

The storm had 300,000 pages over TLS on 24 two-core gateways, three four-core ledger nodes, 40 sales, no archive and default settings. The builds and a bare C write loop took turns on the same machines,
and each run was a new cluster's first storm. `bench/fleet` ran them, with this load:

    gavel load hot-lot --watchers 300000 --sales 40 ...    # as in load.md, "On many machines"

| ms | Two lanes, shortly before 0.5.0 | 0.4.0 and its pages | The bare loop |
|---|---|---|---|
| Bid-to-screen p50 | 304, 322, 360 | 372, 360, 362 | 77, 73, 72, 75 |
| **Bid-to-screen p99** | **875, 898, 944** | 2,341, 1,776, 1,666 | 328, 193, 195, 217 |
| Receipt p50 | 72, 69, 90 | 63, 48, 47 | |
| Receipt p99 | 190, 173, 196 | 1,041, 838, 866 | |
| Close lateness p99, of all 196 lots | 320, 267, 318 | 3,265, 454, 451 | |

The bare loop has no TLS and no bids. It and 0.4.0 write to one machine each, which costs the tunnel less than steered pages on all 24 do.

These runs are one each, with faults at the peak. No bid went unanswered.

| | Pages cut off | Current again, p50 and p99 | Receipt p99 | Close lateness p99 |
|---|---|---|---|---|
| One gateway is killed | 13,887 | 1.1 s, 8.5 s | 1.0 s | 3.3 s |
| Eight are, which leaves the other 16 at their limit of connections | 108,512 | 13 s; over 1% were not back after 50 s | 22 s | 3.9 s |

[Ten evenings](ten-evenings.md) has the later runs, and answers the fifth question.

### The longer queue was a mistake

The first of these storms had a median receipt slower than 0.4.0's, and one gateway, whose host took half of its time, overflowed its interface and dropped 6,000 packets a second. A close waits for the worst lane of 48.

| New clusters, ms | Bid-to-screen p99 | Receipt p50 | Receipt p99 | Close lateness p99 |
|---|---|---|---|---|
| 12 pings queued | 929, 852, 885 | 78, 110, 71 | 486, 265, 234 | 2,040, 672, 441 |
| The same, in a second storm | 681 | 78 | 197 | 345 |
| The same, with each gateway's pages on one machine | 782 | 55 | 166 | 314 |
| **4 pings** | 863, 875, 898, 944 | 72, 72, 69, 90 | 164, 190, 173, 196 | 228, 320, 267, 318 |
| 4 pings and one lane | 842 | 48 | 107 | 118 |

The longer queue bought about a tenth more writes, and gave it all back in waiting. So the queue is 4 pings of 64 writes, near where it began.
One lane was better still for receipts and closes, in its one run. Two stay the default, because they gain wherever a gateway really has two cores. A gateway [now has one beside a tunnel](weak-gateways.md#one-lane-beside-a-tunnel).

### Against the aims

| | Aim | Reached | |
|---|---|---|---|
| Bid-to-screen p99 | 1.5 times the bare loop | About 4.4 times, and half of 0.4.0's | **Missed** |
| Receipt p99, close lateness p99 | 50 ms each | 173 to 196, and 267 to 320 ms | **Missed** |
| One of 24 gateways dies | Current in 1.5 s | 1.1 s at the median, 8.5 s at p99 | **Missed** |
| Eight die | 6 s, none refused | 13 s at the median, and 74,522 dials refused | **Missed** |

The machines are full. A gateway wrote 30,000 times a second to the bare loop's 95,000, because the tunnel took 0.75 of a core and the host 0.5, and what was left also had to encrypt, take bids, shake hands and compile.
The hosts freeze a full machine, and each receipt and watermark waits out those freezes. Such a gateway admits about 450 pages a second when it has nothing else to do. After eight deaths the other 16 had
304,000 places for about as many connections, which [the sizing guide](../docs/sizing.md) warns against.

Not tried: compiling the sweep and the bid's path with the optimising compiler before the first storm, which the second storm's 681 ms suggests is worth a fifth; and a gateway that parks a lane while it is throttled.

## Ten cells on 260 machines

This was a rehearsal: 30 two-core ledgers, 130 one-core gateways, and ten light evenings of 1,000 bids each. 52,000 of the 178,000 pages watched one lot. It cost 45 core-hours.

| | Bid-to-screen p99 of the ten, ms | Receipt p99, ms | Close lateness p99, ms | Errors | Violations |
|---|---|---|---|---|---|
| No fault | 302 to 675 | 73 to 192 | 17 to 159 | 17 | 0 |
| Then two gateways flap, one keeps crashing and a ledger stutters | 287 to 796, and one of 3,052 | 114 to 230 | 85 to 358 | 10 | 0 |

The cluster formed in 13 s. I had expected late first packets to cost healthy gateways their leases, but the status named only the two that flapped. Every page had connected within 40 s in both runs, so sick machines did not slow the arrival.

Two faults were the load tool's. The slowest evenings were those in which a worker had stalled, by 0.3 to 0.6 s and once by 2.4 s. The likely cause is that a long wait for the start fills a worker's young generation, so it now collects again shortly before.
Every error was a lost connection, whose bid was answered on a retry. The bidders had opened spare connections about 75 s before the storm, which is when a gateway closes an idle one. I did not confirm that cause.

## What the script got wrong

Two mistakes cost about nine minutes of borrowed machines. A machine that began its next command early joined the last command's barrier, and the script waited for a gateway on probation to become ready.
The rehearsal had run one command only, and had crashed only a gateway of 0.4.0, which has no probation.
