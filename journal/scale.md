# Scaling out

The first half of this file is from one machine. [The runs on separate machines](#on-separate-machines) came later.

**The plan** was a series on separate virtual machines: the storm on 24 two-core gateways, a lost zone, 3, 12 and 48 ledger
nodes, a million watchers, and 1,000 small nodes. **None of it ran.** Machines were asked for at least five times in an hour,
once as few as six, and none could be started. What follows used one 32-vCPU machine, which was free of
other work for eleven minutes. So most figures are single runs, and a million watchers were not tried: 300,000 already
fill that machine. The figures are in [Earlier runs](earlier-runs.md#from-the-page-on-sizing).

## What "uneven traffic" can mean

A sale lives in one shard. If one crowd is spread over 640 sales as 1, 1/2, 1/3 and so on, the first sale gets 14% of the
bids, and no number of nodes gives more than seven times one shard. The benchmark therefore adds whole evenings of 40
uneven sales, each with its own checker. That is the kinder reading.

The `evening` scenario closes lots all through the run, so most of its bids come early. `steady` was added to hold the rate
nearly level.

## Every scale-out run

Three ledger nodes share one core, and a gateway and its bidders another. Times are in ms, for the worst unit. The runs of 3
and 12 nodes shared the machine with the changes below, on separate cores. No run had a violation or an unanswered bid.

| Nodes | Offered a second | Answered | Receipt p50 | p99 | Errors | Median busy: ledger cores, gateway cores |
|---|---|---|---|---|---|---|
| 3 | 3,000 | 2,932 | 49 | 258 | 0 | 97%, 98% |
| 3 | 6,000 | 5,950 | 19 | 87 | 0 | 97%, 90% |
| 3 | 12,000 | 11,170 | 305 | 888 | 0 | 88%, 99% |
| 3 | 24,000 | 18,619 | 1,039 | 2,038 | 0 | 98%, 100% |
| 12 | 12,000 | 10,127 | 95 | 4,383 | 16,226 | 99%, 99% |
| 12 | 24,000 | 22,799 | 98 | 316 | 0 | 100%, 99% |
| 12 | 48,000 | 41,324 | 182 | 1,405 | 0 | 100%, 100% |
| 12 | 96,000 | 57,300 | 1,393 | 4,045 | 5,191 | 95%, 100% |
| 48 | 48,000 | 40,990 | 113 | 2,189 | 0 | 99%, 97% |
| 48 | 96,000 | 85,066 | 320 | 2,322 | 0 | 100%, 99% |
| 48 | 384,000 | 120,368 | 3,490 | 10,404 | 601,641 | 89%, 100% |
| 48, under a load average of 129 | 16,000 | 10,256 | 376 | 3,359 | 8 | 95%, 99% |

The aim was 70% of linear. Twelve nodes reach 77% and 48 reach 40%, both measured in overload, where retries take a share.

- **A wrong guess:** that CPU use would name the bottleneck. Batches form by themselves, so a starved core is full at 3,000
  bids a second and at 18,000 alike. Only in overload do the sides part, and then the gateways' cores are the full ones.
  They also run the load tool.
- **The likely cause of the 40%** is that a gateway spreads the same bids over 16 times as many links, so its batches
  shrink toward one bid a write. The 48 nodes also share a disk, and use every vCPU of a shared host. None of this was
  profiled.
- **Unexplained:** the 2 s tail at 48 nodes even at low rates, and the errors in the first run of 12 nodes. In that run the
  bidders may not all have connected in time.

## Changes under load

| Run | Receipt p99 before, during, ms | Longest gap, ms | Errors |
|---|---|---|---|
| Doubling | 34, 261 | 61 | 0 |
| Doubling, load average about 80 | 49, 307 | 59 | 0 |
| Replacing a wiped node | 35, 77 | 58 | 0 |
| The same, load average about 130 | 302, 423 | 79 | 0 |
| Rolling restart | 23, 45 | 98 | 0 |
| Zone killed | 12, 157 | 496 | 273 lost connections |
| The same, a fifth of the bids, load average about 130 | 467, 676 | 245 | 0 |
| Zone frozen | 21, 5,648 | 3,866 | 4,933 lost connections |
| The same, a fifth of the bids, load average about 95 | 573, 5,632 | 4,067 | 1,295 lost connections |

The aim was a p99 that at most doubles. The restart just meets it, replacing just misses, and doubling misses by far. Three
new JVMs start and rehearse on the seven cores that serve the bids, which separate machines would avoid; whether that is
the whole cause is unknown. The "before" runs are each cluster's first, which flatters the ratio.

A frozen zone misses the 2 s wanted. The median bid is untouched, but a bidder on a frozen
gateway waits out the client's 5 s. Keys make it safe to send a second copy elsewhere after a second. The clients do not.
The longest gap there is mostly the quiet between the storm's end and those late retries, so it does not time the failover.
The clients have [since changed](frozen-gateways.md).

After the kill, the last watcher took 10.7 s to be current. With no balancer a watcher picks gateways at random and backs off
after each dead one, which probably explains it.

## 1,000 nodes in the simulator

The directory had met 999 nodes only over an ideal log. The cluster simulator now takes a size, and runs whole ledger nodes
with one shard each and two gateways.

| Nodes | Seed | Faults | Bids | Lots booked | Real time | Broken promises |
|---|---|---|---|---|---|---|
| 120 | 0 | 37 | 3,156 | 218 | 24 s | 0 |
| 1,000 | 0 | 132 | 27,823 | 1,998 | 182 s | 0 |
| 1,000 | 1 | 128 | 28,308 | 1,967 | 145 s | 0 |

The first try at 1,000 ran out of 12 GB, because the roll-back fault copies every disk at every fault. Large runs now leave
that fault out. The run of 120 still had it.

## 20 million timers

Loading them took 22 minutes on a busy machine. Restarts took 4.3-6.3 s, against 5.9-6.7 s with 2 million, all under a load
average of 59 to 86. The noise is larger than any difference, and memory was the same.

## On separate machines

Machines could be had on a later try: 171, then 1,000, then 346. [Earlier runs](earlier-runs.md#from-the-page-on-sizing) has the tables. This
is what they leave out.

**The first thing that they showed** was that the sweep [overflowed the network](pacing.md), which no run on loopback could
have. Unpaced, the storm took 2 to 5 s there, and paced it takes 0.3 to 0.5 s.

**Scale-out** went from 77% and 40% of linear to 91% and 81%. So the 40% was mostly the shared machine, though the
[owner's changes](busy-owner.md) came in between. Two cautions. "Linear" is 16 times what three nodes answered when offered
40,000 a second; their p99 was then over a second and the load tool was 0.2 s late, so they were near their ceiling but
not shown to be at it. And throughput flatters: at 4,000 a second a unit, the worst p99 was 70, 88 and 212 ms for 3, 12 and
48 nodes. The guess is still that batches shrink as a gateway's bids spread over more links. The median ledger node sent
1,000 packets a second in the small cluster and 6,000 in the large one.

**A million watchers.** The aim was 300 ms with 200,000 bids. With 80 gateways a lap alone is too long. Halving the watchers
on a gateway gave 189 ms in the ordinary storm, so 160 looked safe, and the first run agreed at 225 ms. The next two, on the
same cluster, took 681 and 346 ms, nearly all of it before the receipt. Each run's sale lands on another shard, and so
perhaps on a slower machine or a colder thread; which was not recorded. One run in three is a miss. The next step is to
take work off the owner's thread, not to add gateways.

**1,000 nodes.** The first storm was lost to the test itself: the machines took three minutes to receive the files, and its
start time had passed. The second therefore ran 35 s after the ledger nodes started, with its sales created while shards
were still being made, which the manual advises against. No promise was broken. The directory kept its first owner through
the joining. 829 of the machines had one core; the other 171, which ran simulated bidders and the receiver, had up to eight.

**The rolling restart** first cut off 69 bids, and left some watchers unconnected at the end. That script stopped a gateway
every 10 s, though one takes about 20 s to drain and return, so up to three were down at once. One at a time, as the manual
says, cut off one bid in 280,000.

**A wrong guess about spikes.** Ten minutes of steady load had receipts of 300 to 600 ms about every 80 s, and compaction and
the ledgers' collector were the suspects. The spikes came in pairs, one for each machine of bidders, and the load tool's own
longest stall was 583 ms: its young generation, sized for a 3 s storm, was full of the record. Long runs now use ZGC. A second run, with
larger ledger machines and a quarter of the watchers, had two spikes left, of 264 and 143 ms. The load tool's longest stall in
it was 128 ms, so they are not shown to be its own.

**Not explained.** Three-core gateways, which have two lanes, with two-core ledger nodes: p99 of 2,249, 803 and 672 ms when
few bids win, with 83,876, 78 and 4,254 packets dropped, but 225 ms and no drops when nearly all win. Two things changed at
once, and it was not followed up.

## The storm of silent watchers, in 0.2.0

The storm ran on 24 two-core gateways with `--plain-http`, three four-core ledger nodes, and 24 two-core machines of simulated
bidders, over 2 million pending timers:

    gavel load hot-lot --watchers 300000 --sales 40 ...

Few bids win in `hot-lot`, and nearly all in `all-accepted`. Set A ran 0.2.0, with a round trip of about 3 ms. Set B ran an
earlier build on other machines, with 1 to 2 ms. No bare write loop ran on set A, so the machines' share of the difference is
not known.

| | A, `hot-lot` | A, `all-accepted` | B, `hot-lot` | B, `all-accepted` |
|---|---|---|---|---|
| Accepted | 692, 615, 684 | 12,930 | 759, 774 | 13,212 |
| Refused | 12,700, 12,750, 12,651 | 411 | 12,549, 12,628 | 129 |
| Repeated | 6,478, 6,503, 6,524 | 6,659 | 6,574, 6,469 | 6,659 |
| Bid-to-screen p50, ms | 172, 185, 175 | 160 | 95, 95 | 95 |
| **Bid-to-screen p99, ms** | **453, 599, 698** | **575** | **229, 231** | **231** |
| Receipt p99, ms | 59, 101, 77 | 301 | 34, 33 | 39 |
| Outbid notice p99, ms | 59, 72, 47 | | 29, 33 | |
| Close lateness p99, ms | 55, 68, 45 | 33 | 17, 11 | 13 |

Each set's first run is a new cluster's first storm. In set B the slowest gateways set the p99: they sent about 60,000 packets a second, and
the median one 80,000. The hosts freeze a busy machine for up to 15% of the time, which
[lengthens the receipts' tail](pacing.md#receipts-on-throttled-machines).

![Latency through set B's second hot-lot run](storm.svg)
