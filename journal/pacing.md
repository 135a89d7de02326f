# A sweep needs its own congestion window

## The problem

The first storm on separate machines had a bid-to-screen p99 of 2.0 to 3.4 s, on two gateways with 12,500 watchers each.
On loopback the same load takes 0.2 s. The machines were two-core virtual ones, joined by a tunnel that runs on their own
cores.

The timeline began at a p99 of 185 ms and grew for a second, which is the shape of a queue. The gateway's interface had
dropped 259,597 packets and sent 1,101,853, and TCP had retransmitted 220,585. Two lanes wrote about 140,000 times a
second into a path that carried 90,000, behind a queue of 2,000 packets.

TCP does not help. Each connection sends one packet a lap, so none has a window to shrink. A lost packet waits for the
next lap or for a 200 ms timer, and the timers double. Bids and receipts cross the same queue, so receipt p99 was 1.1 to
2.6 s. Loopback hides all of this, because `send` delivers the packet before it returns. Any capped virtual interface
should behave like the tunnel, though only the tunnel was measured.

## Options

All on those two gateways, first storm of a new process, one run a line. "Far" adds 40 ms, and up to 10 ms of jitter, to
whatever the watchers and bidders send.

| Sweep | Watchers | Bid-to-screen p50, p99 | Receipt p99 | Dropped in 3 s |
|---|---|---|---|---|
| Unpaced | near | 125, 1,985; 348, 3,332; 371, 3,402 | 1,062-2,630 | a fifth |
| Unpaced | far | 229, 3,971 | 2,343 | 117,889 |
| Wait while 3, 6 or 12 sampled writes are unacknowledged past their round trip | near | 107, 242; 106, 284; 91, 211 | 54-70 | 0 |
| The same, 8 | far | 222, 2,345 | 1,287 | 158,708 |
| A Vegas window over those samples, three ways of forgiving delayed ACKs | far | p99 1,313-4,833 in 8 runs | 645-2,392 | 44,033-153,384 |
| **A Vegas window over WebSocket pings** | far | 159, 284 | 119 | 0 |
| The same, with slack of a third of the round trip and not a quarter | far | 180, 496 | 392 | 2,109 |

Not built:

- **A fixed rate.** The gateways of one cluster carried between 23,000 and 105,000 packets a second.
- **Probing through the links to the ledgers.** They share the queue and have a steady round trip, but the owner would
  answer a ping for every 100 or so writes in the whole cluster.
- **The socket's own queue length.** The tunnel's device releases a packet from its socket when it queues it.

## Why acknowledgements lost

`TCP_INFO` is free of extra packets, and worked at once with near watchers. Its flaw is that a late ACK has two meanings.
It may be in our queue, and then the sweep must wait. Or the client is delaying it, for 40 ms on Linux and longer
elsewhere, and then waiting would cut the sweep to a crawl. Nearly every simulated watcher delayed its first one.

So the pacer had to give up waiting at some point, and each rule for that fed on itself. Counting silent samples took lost
packets for delayed ACKs, opened the window, and lost more. Counting only whole stalls held for 1.5 s, until one freeze of
the machine opened it for good. Doubling an allowance at each stall was already at its ceiling after the subscriptions.
The last is in [experiments/ack-pacing](../experiments/ack-pacing).

A pong has one meaning: RFC 6455 has clients send it at once, and browsers do so without the page. It also passes through
a load balancer, and needs no Linux structure. A client that has never answered is never waited for, so the worst that
such clients get is the unpaced sweep. The price is 3% more reads, and five pings to time each sampled socket.

## What the window needed

| Piece | Without it |
|---|---|
| A round trip for each sampled socket | One near client would make every far one look overdue. Reasoned, not run |
| A window that remembers the path | With 40 ms of feedback delay the queue overflowed before the first sample was late |
| A floor of 20,000 writes a second | Jitter that keeps packets in order acts as a constant delay, which Vegas reads as a queue. The gateways fell to 25,000-63,000 packets a second. In those runs some watchers also connected late, so the floor's own effect is not isolated |
| Spreading the window over the round trip | In `PacerTest`, at 100 ms, the first window alone overflowed the queue |

## One lane on two cores

21 gateways, 262,500 watchers, 20,000 bids, on the same machines:

| Lanes | Bid-to-screen p99 | Receipt p99 |
|---|---|---|
| Two, queue of 8 pings each | 859, 1,354, 427 | 106, 199, 74 |
| Two, 14 each | 2,886, with 64,651 dropped | 355 |
| One, 16 | 506, with 3,271 dropped | 69 |
| **One, 12** | 401, 379 | 56, 50 |
| The tag `baseline` | 5,120, with 1,074,354 dropped | 1,317 |

Both settings moved about as many packets. The likely cause of the difference is that the tunnel takes most of one core at
a higher priority, so one of two lanes starves. Gateways now default to one lane fewer than their cores.

## What it costs on loopback

Loopback has no queue to protect. The pinned storm of 300,000 watchers ran on one 32-vCPU machine, alternated with a build
in which no socket is sampled, so that nothing is pinged or held. The host was at times short of CPU for both.

| Bid-to-screen p99, ms | A cluster's first storm | Its second |
|---|---|---|
| Paced | 422, 470, 450 | 372, 397, 397 |
| Unpaced | 465, 407, 415 | 359, 357, 377 |

The medians differ by 8 and 11%, and the ranges overlap. With 30,000 watchers and cores to spare, the paced build had
131 to 135 ms in five storms and 168 in one, against 139 to 164 for the last release before it.

## What is left

The slowest gateway sets the p99. In those runs the median one carried 62,000 packets a second and the slowest 30,000,
which is a lap of 415 ms. The host also froze each busy two-core machine for 15 to 20 ms in every 100, as a CPU quota
does, and that alone is most of the 25 ms that a receipt is allowed.

Beside nchan on such a gateway, the paced sweep won three rounds of four, at 0.59 to 0.79 of its time, and lost one at 1.07.
A peer that merges changes to four or five a second paces itself by luck of the rate, and its best rate was chosen with
hindsight.

## Fewer pings

A pong costs the client a write and the gateway a read through a cold pipeline, so one ping in 32 writes was the 8 to 11% above.
A pong that leaves nothing in flight now lets the next seven sampled sockets go unpinged. On a path that never queues that is
one ping in 256 writes, and on a full one nothing changes, except that a burst can be 256 writes deeper.

## A small audience was not paced at all

Sweeps of under 256 sockets had no pings, on the reasoning that they could not fill a queue. That is true of one sweep. But a lot
that changes 300 times a second starts the next at once, so a few hundred watchers were lapped as fast as the lane could
write. Nor could pings have helped: 400 watchers have 12 probes with one ping each, and the window is 12.

A lot's audience now rests between sweeps, for 50 µs a watcher up to 16 ms, which is a screen's frame. While a ping is overdue
and no later one has been answered, the rest goes on, up to 100 ms. A long lap never notices, since its queue is refilled
before it runs dry. Holding the sweep at an overdue probe was considered and dropped, because it would hold up other lots too.

Four gateways of two to four cores on separate machines, 1,400 watchers and 6,667 bids a second for 8 s, alternately:

| | Before | With the rest, and the smaller window below |
|---|---|---|
| Bid-to-screen p99, ms | 3,807, 5,681 | 103, 125 |
| Receipt p99, ms | 3,346, 3,555 | 92, 109 |
| Requests that lost their connection | 360, 4,468 | 0, 0 |

So a small audience had been ten times worse off than a large one, and no benchmark had looked. It may be what the
[outside check](independent-check.md) met as five-second silences in run 15, when sockets were retransmitting. The silences
of run 27 had another cause, [the accept queue](long-outages.md#a-gateway-accepted-one-connection-a-turn). With both fixed there were none.

## The queue is not first in, first out

A gateway with more cores was slower than one with two. With three lanes, receipt p99 was 128 to 294 ms in six runs, and thousands of
packets were dropped. A build that printed the pacer's state showed why. In one quarter of a second it believed that 24 pings were in
flight, but 2,450 pongs a second with a mean round trip of 53 ms makes 130. Pongs overtook each other: the path keeps each connection in
order, but not all of them, so one quick pong cleared pings that were still queued. A network card with several queues would do the same.
The backlog built only when the path was driven to its limit.

Counting every ping until its own pong would cure that, but would take the jitter of phones for a queue. Aiming at a shorter
queue was tried first, and was enough. One gateway with 12,500 watchers and 2,500 bids; each run's bid-to-screen p99 and receipt p99, in ms:

| Cores, lanes | 12 pings a gateway, and at least 6 a lane | **6 a gateway** | 3 or 4 |
|---|---|---|---|
| 2, 1 | 232, 87; 251, 40; 229, 50; 287, 137 | 224, 40; 228, 88; 234, 40; 238, 39 | 225, 29; 322, 26; 248, 28; 304, 32 |
| 3, 2 | 208, 115; 302, 149 | 187, 33 | 275, 45 |
| 4, 3 | 250, 128; 311, 226; 395, 291 | 169, 30; 194, 68; 187, 35 | |

The first tuning had compared 12 only with larger windows. Two lanes on two cores were not tried again.

## Receipts on throttled machines

With the window of 6, the full storm on 24 two-core gateways had a bid-to-screen p99 of 229, 231 and 231 ms, where it had been 323
to 470. The machines were also a newer model, and the slowest gateway sent 57,000 packets a second where it had sent 26,000 to
44,000, so much of that is not ours. Receipt p99 was 34, 33 and 39 ms against an aim of 25, with a median of 11.

The hosts took up to 15% of a busy machine's time, in freezes. The guess was that a gateway which kept just under its quota would
never be frozen, and would send as much. Three gateways with 12,500 watchers and 833 bids each, in turn, twice:

| Sweep | Packets a second | Bid-to-screen p99, ms | Receipt p99, ms |
|---|---|---|---|
| **As it is** | 66,000 to 92,000 | 202, 218 | 30, 33 |
| A window of 3 | 51,000 to 71,000 | 236, 673 | 22, 32 |
| At most 67,000 writes a second | 51,000 to 64,000 | 242, 259 | 27, 38 |
| That, and a window of 4 | 32,000 to 67,000 | 241, 1,053 | 24, 26 |

The guess was wrong. Some machines were frozen nearly as much at 55,000 packets a second with a quarter of their time idle, and the
watchers' machines, which also send the bids, were frozen too. The settings that sometimes reached 25 ms each had a run in which
watchers waited three to five times as long, for a reason that was not found. Nothing was changed.

## The same storm on other machines

Version 0.2.0 ran the full storm on a new set of machines, with a round trip of about 3 ms in place of 1 to 2. No run had an error or a violation.

| Scenario | Seed | Bid-to-screen p50, p99, slowest, ms | Receipt p50, p99, ms |
|---|---|---|---|
| `hot-lot` | 105135683 | 172, 453, 735 | 26, 59 |
| `hot-lot` | 771364526 | 185, 599, 1,433 | 41, 101 |
| `hot-lot` | 921970732 | 175, 698, 1,250 | 25, 77 |
| `all-accepted` | 764720485 | 160, 575, 1,040 | 22, 301 |

The median nearly doubled, so most gateways were slower, not only the worst. The workers' longest pass was 55 ms. Neither the bare
write loop nor the earlier build ran on these machines, which was a mistake: the runs cannot tell slower machines from a slower
build, or from a window that suits a shorter round trip. What they do show is that 230 ms is not a figure to count on.
